/** Where the latency of sampled records went, and what stalled the workers meanwhile. */
@NullMarked
package dev.ebb.cluster.trace;

import org.jspecify.annotations.NullMarked;
