package dev.ebb.connectors.sink;

import dev.ebb.api.sink.Sink;
import dev.ebb.cluster.catalog.CatalogClient;
import dev.ebb.cluster.catalog.Connector;
import dev.ebb.cluster.catalog.ConnectorDefinition;
import dev.ebb.cluster.catalog.SinkGroups;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.topic.OutputReader;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * What the lanes of one sink share.
 *
 * @param writerIds supplies a new id for each writer
 * @param isOnOtherLiveWorker tells whether the writer with an id may yet release its partitions
 */
record SinkServices(
    EventLoop loop,
    OutputReader outputs,
    CatalogClient catalog,
    String clusterId,
    Connector connector,
    Sink sink,
    BlockingCalls calls,
    Supplier<String> writerIds,
    Predicate<String> isOnOtherLiveWorker) {
  /** Calls the sink off the loop. */
  interface BlockingCalls {
    <T> CompletableFuture<T> startCall(Callable<T> call);
  }

  ConnectorDefinition getDefinition() {
    return connector.definition();
  }

  String getGroupId() {
    return SinkGroups.getGroupId(clusterId, getDefinition());
  }
}
