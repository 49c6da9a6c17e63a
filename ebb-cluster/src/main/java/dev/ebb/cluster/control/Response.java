package dev.ebb.cluster.control;

import dev.ebb.cluster.Outcome;
import dev.ebb.cluster.catalog.CatalogAnswer;
import dev.ebb.cluster.metadata.LogMetadata;
import dev.ebb.cluster.metadata.Ownership;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The leader's answer to one request of a {@link ControlMessage} session. */
public sealed interface Response {
  long requestId();

  record CommandResponse(long requestId, Outcome outcome) implements Response {}

  record TaskResponse(long requestId, Ownership ownership) implements Response {}

  record CatalogResponse(long requestId, CatalogAnswer answer) implements Response {}

  record LogResponse(long requestId, @Nullable LogMetadata log) implements Response {}

  record RetentionTimesResponse(long requestId, List<Long> timesMs) implements Response {}
}
