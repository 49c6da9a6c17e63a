/**
 * Keeps a copy of each task on another worker, which takes the task over in a migration or a
 * failover. {@code spec/standby.pml} models the protocol.
 */
@NullMarked
package dev.ebb.worker.standby;

import org.jspecify.annotations.NullMarked;
