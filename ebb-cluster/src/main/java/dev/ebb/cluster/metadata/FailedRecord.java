package dev.ebb.cluster.metadata;

/**
 * A record on which user code has neither returned nor thrown an exception.
 *
 * @param fingerprint a hash of the stage, the key and the content; the record has no position,
 *     since it may not have been logged
 * @param reason the text for its dead letter
 */
public record FailedRecord(long fingerprint, String reason) {}
