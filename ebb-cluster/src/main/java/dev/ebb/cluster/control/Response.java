package dev.ebb.cluster.control;

import dev.ebb.cluster.metadata.LogMetadata;
import org.jspecify.annotations.Nullable;
import dev.ebb.cluster.metadata.Outcome;
import dev.ebb.cluster.metadata.Ownership;

/** The leader's answer to one request of a {@link ControlMessage} session. */
public sealed interface Response {
  long requestId();

  record CommandResponse(long requestId, Outcome outcome) implements Response {}

  record TaskResponse(long requestId, Ownership ownership) implements Response {}

  record LogResponse(long requestId, @Nullable LogMetadata log) implements Response {}
}
