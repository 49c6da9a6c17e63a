/** The ids that every module shares. */
@NullMarked
package dev.ebb.cluster;

import org.jspecify.annotations.NullMarked;
