/** The values that user code fetches from other services, kept so that replays repeat them. */
@NullMarked
package dev.ebb.worker.external;

import org.jspecify.annotations.NullMarked;
