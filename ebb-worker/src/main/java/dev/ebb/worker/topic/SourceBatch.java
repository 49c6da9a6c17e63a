package dev.ebb.worker.topic;

import dev.ebb.api.codec.Bytes;
import dev.ebb.runtime.eventtime.SourceReport;

/** What a connector sends for one source. */
public record SourceBatch(SourceReport report, Bytes records) implements SourcePayload {}
