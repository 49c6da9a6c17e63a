package dev.ebb.cluster.metadata;

import org.jspecify.annotations.Nullable;

/**
 * A record on which user code has neither returned nor thrown an exception.
 *
 * @param position a hash of the input that led to the call and of the path from it, which is the
 *     same when a producer or a sender retries that input
 * @param call the stage and the key; null only in what an earlier release stored
 * @param reason the text for its dead letter
 * @param isReplayed whether an earlier owner had completed the block
 * @param isKeyed whether the record is known to have passed a {@code keyBy}
 */
public record FailedRecord(
    long position, @Nullable String call, String reason, boolean isReplayed, boolean isKeyed) {}
