package dev.ebb.worker.ownership;

import dev.ebb.state.StoredState;
import org.jspecify.annotations.Nullable;

/**
 * A checkpoint's name in the ownership record, and what it keeps of the store.
 *
 * @param name null for the empty state
 */
public record Checkpoint(@Nullable String name, StoredState state) {}
