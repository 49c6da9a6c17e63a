/**
 * Carries connections between any two workers over the few links of a grid, so that many of them
 * share one network message. It knows nothing about tasks, and relays keep no state per connection.
 */
@NullMarked
package dev.ebb.worker.relay;

import org.jspecify.annotations.NullMarked;
