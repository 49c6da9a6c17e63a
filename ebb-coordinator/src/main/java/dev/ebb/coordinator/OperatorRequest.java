package dev.ebb.coordinator;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.catalog.ConnectorChange;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.RecoveryOverride;
import org.jspecify.annotations.Nullable;

/** What an operator can ask the leader to do. */
public sealed interface OperatorRequest {
  /** Fixes the number of workers, or leaves it to the planner if {@code workerCount} is null. */
  record Scale(@Nullable Integer workerCount) implements OperatorRequest {}

  /**
   * Resumes a task that is stopped or cannot finish its recovery.
   *
   * @param task the task's name, as the status shows it
   */
  record ResumeTask(String task, RecoveryOverride waiver) implements OperatorRequest {}

  /**
   * Seals a log with the copies that are left, and lets its tasks skip what cannot be read.
   *
   * @param log the name of the log's writer, as the status shows it
   */
  record AcceptLoss(String log) implements OperatorRequest {}

  /**
   * Moves a node's tasks and log replicas away, or makes it active again if {@code isCancelled}.
   */
  record Drain(NodeId node, boolean isCancelled) implements OperatorRequest {}

  /** Starts to roll out the pipeline's next version, whose content must be in the object store. */
  record Deploy(Deployment deployment, boolean mayChangeKeys) implements OperatorRequest {}

  /** Resumes a stopped task, and turns the record that stopped it into a dead letter. */
  record SkipRecord(String task) implements OperatorRequest {}

  record ChangeConnector(String name, ConnectorChange change) implements OperatorRequest {}

  /** Ends a rolling upgrade, after which no node of an earlier release can run. */
  record RaiseFeatureLevel(int level) implements OperatorRequest {}

  record ConfigureTopic(CatalogChange.ConfigureTopic change) implements OperatorRequest {}
}
