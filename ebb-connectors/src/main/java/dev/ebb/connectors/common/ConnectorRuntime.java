package dev.ebb.connectors.common;

import dev.ebb.cluster.catalog.Connector;
import dev.ebb.cluster.catalog.ConnectorChange;
import dev.ebb.cluster.control.ConnectorReport.Problem;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One revision of a connector on one worker. Calls are on the worker's loop. */
public interface ConnectorRuntime {
  /** The messages of {@code problems} may still have credentials. */
  record Progress(
      long lagRecords, long copiedRecords, long skippedRecords, List<Problem> problems) {}

  /** Returns whether the owner of partition 0 must call {@link #prepareConnector}. */
  boolean needsPreparation(Connector connector);

  /** Returns the change that lets the workers copy. It blocks, so call it off the loop. */
  ConnectorChange prepareConnector(Connector connector) throws IOException, InterruptedException;

  /**
   * Copies the partitions of {@code topic} that this worker owns, once the connector is prepared.
   */
  void assignPartitions(
      Connector connector, TopicDescriptor topic, Map<Integer, Integer> epochsByPartition);

  /** Call it once a second. */
  Progress takeProgress();

  /** Completes once the worker makes no further call to the other system. */
  CompletableFuture<Void> stopCopying();
}
