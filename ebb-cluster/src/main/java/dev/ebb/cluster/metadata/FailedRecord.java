package dev.ebb.cluster.metadata;

import org.jspecify.annotations.Nullable;

/**
 * A record on which user code has neither returned nor thrown an exception.
 *
 * @param fingerprint a hash of the stage, the key and the content; the record has no position,
 *     since it may not have been logged
 * @param startedCall the stage and the key if the hash was computed after the call began, which may
 *     have mutated the record; null if it was computed before
 * @param reason the text for its dead letter
 */
public record FailedRecord(long fingerprint, @Nullable String startedCall, String reason) {}
