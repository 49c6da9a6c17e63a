package dev.ebb.worker.context;

/** A period, in monotonic time, in which Kafka clients could not reach this worker. */
public record ClientOutage(long startMs, long endMs) {}
