package dev.ebb.connectors.sink;

import dev.ebb.api.sink.Sink;
import dev.ebb.api.sink.WritePolicy;
import dev.ebb.cluster.catalog.CatalogClient;
import dev.ebb.cluster.catalog.Connector;
import dev.ebb.cluster.catalog.ConnectorDefinition;
import dev.ebb.cluster.catalog.SinkGroups;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.topic.OutputReader;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a lane, or the preparation, needs of its sink and its worker.
 *
 * @param policy null unless the sink chooses its writes
 * @param writerIds supplies a new id for each writer
 * @param isInOtherLiveLane tells whether the writer with an id may yet release its partitions
 * @param laneCount supplies the number of the sink's lanes on this worker
 */
record SinkServices(
    EventLoop loop,
    OutputReader outputs,
    CatalogClient catalog,
    String clusterId,
    Connector connector,
    Sink sink,
    @Nullable WritePolicy policy,
    BlockingCalls calls,
    Supplier<String> writerIds,
    Predicate<String> isInOtherLiveLane,
    IntSupplier laneCount) {
  /** Calls the sink off the loop. */
  interface BlockingCalls {
    <T> CompletableFuture<T> startCall(Callable<T> call);
  }

  ConnectorDefinition getDefinition() {
    return connector.definition();
  }

  boolean allowsDuplicates() {
    return getDefinition().options().allowsDuplicates();
  }

  String getGroupId() {
    return SinkGroups.getGroupId(clusterId, getDefinition());
  }
}
