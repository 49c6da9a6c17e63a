package dev.ebb.runtime.call;

/**
 * The logged decision to turn a call's record into a dead letter.
 *
 * @param callNumber counts the calls of the site within the block
 */
public record SkippedCall(int siteId, long callNumber, String reason) {}
