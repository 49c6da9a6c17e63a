package dev.ebb.coordinator;

import dev.ebb.cluster.control.TaskProgress;
import dev.ebb.coordinator.diagnosis.Diagnosis;
import dev.ebb.coordinator.latency.LateWindow;
import dev.ebb.planner.Explanation;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as one coordinator sees it. Only the leader has measurements and a plan.
 *
 * @param leaderId null during an election
 * @param isLeader whether the coordinator that answered is the leader
 * @param isReady whether every task is running or migrating
 * @param workers the workers that are allocated now, from their request until their release
 * @param fixedWorkerCount the operator's worker count, or null if the planner chooses it
 * @param inputRate the records admitted per second
 * @param latencyP99Ms of the latest second's outputs, since their ingress; null without outputs
 * @param lateWindows the latest ones since this leader's election, oldest first
 * @param throttledBatches the batches that were throttled since this leader's election
 * @param discardedRecords the records with {@code acks=0} that could not be stored since then
 * @param deadLetters the dead letters that the reporting tasks have written
 * @param outputs by topic
 * @param watermarksMs by stage
 * @param traffic by the name of a protocol between nodes
 * @param diagnosis empty unless the leader answers
 * @param waits why tasks, seals, releases or this coordinator's votes are waiting
 */
public record ClusterStatus(
    @Nullable Integer leaderId,
    boolean isLeader,
    boolean isReady,
    Pipeline pipeline,
    FeatureLevels featureLevel,
    int workers,
    double workerSeconds,
    @Nullable Integer fixedWorkerCount,
    Migrations migrations,
    List<Node> nodes,
    double inputRate,
    @Nullable Integer latencyP99Ms,
    List<LateWindow> lateWindows,
    long throttledBatches,
    long discardedRecords,
    long stateBytes,
    long deadLetters,
    Tasks tasks,
    List<Source> sources,
    List<ConnectorStatus> connectors,
    Map<String, Output> outputs,
    Map<String, Long> watermarksMs,
    Map<String, Traffic> traffic,
    Diagnosis diagnosis,
    List<String> waits,
    @Nullable PlanSummary plan) {

  /**
   * The pipeline's version, and the progress of a deploy.
   *
   * @param version 0 until the cluster has a pipeline
   * @param isLoading whether the workers are loading the next version
   * @param outdatedTasks the tasks that have no checkpoint of {@code version} yet
   * @param failure why the latest deploy did not take effect, or null
   */
  public record Pipeline(
      String name,
      int version,
      String jarHash,
      boolean isLoading,
      int outdatedTasks,
      @Nullable String failure) {}

  /**
   * The progress of a rolling upgrade.
   *
   * @param maxByNode the highest level that the release of each node supports
   */
  public record FeatureLevels(int current, Map<Integer, Integer> maxByNode) {}

  /** The live migrations in the cluster's history. */
  public record Migrations(long completed, int maxPauseMs, int inProgress) {}

  /**
   * One member. Nodes that were released and have stopped are left out.
   *
   * @param workerPid the process that runs user code: a child of {@code pid} on a coordinator
   * @param roles "coordinator", "worker" or both
   * @param state "standby", "starting", "active", "unreachable", "draining", "drained" or "fenced"
   * @param load the fraction of the time that the worker's loop was busy
   */
  public record Node(
      int id,
      long pid,
      @Nullable Long workerPid,
      List<String> roles,
      String state,
      int tasks,
      String dataDirectory,
      String address,
      boolean isLeader,
      double load) {}

  /**
   * The upstream topic {@code name}, which a connector copies into the input {@code topic}.
   *
   * @param state "current", "behind" or "stopped"
   * @param lagRecords as of the connector's last report
   * @param lagMs the time since the cluster last had all its records, or null if it never had
   */
  public record Source(
      String topic,
      String name,
      String state,
      int partitions,
      long lagRecords,
      @Nullable Long lagMs,
      List<TaskProgress.Source> stoppedPartitions) {
    /** Returns a connector of this source that needs no restart, although it copies nothing. */
    Optional<ConnectorStatus> findActiveConnector(List<ConnectorStatus> connectors) {
      return connectors.stream()
          .filter(each -> each.topic().equals(topic) && each.target().equals(name))
          .filter(each -> List.of("starting", "retrying").contains(each.state()))
          .findFirst();
    }
  }

  /** The records written to an output topic, in all and per second. */
  public record Output(long records, double rate) {
    Output add(Output other) {
      return new Output(records + other.records, rate + other.rate);
    }
  }

  /** The bytes on the workers' connections, since this leader's election and per second. */
  public record Traffic(long bytes, long crossZoneBytes, double rate, double crossZoneRate) {}

  /**
   * The number of tasks in each phase.
   *
   * @param withStandby the tasks that another worker is ready to take over
   */
  public record Tasks(
      int total,
      int unassigned,
      int recovering,
      int running,
      int migrating,
      int stopped,
      int withStandby) {
    /** Returns whether the sums over tasks, such as {@code stateBytes}, leave out no task. */
    public boolean hasCompleteTotals() {
      return running + migrating == total;
    }
  }

  /**
   * The planner's latest decision.
   *
   * @param reasonAgeMs the time since the reason has changed. That of a scaling stays until the
   *     next.
   */
  public record PlanSummary(
      int workerCount,
      String reason,
      long reasonAgeMs,
      double flushIntervalMs,
      @Nullable Explanation explanation) {}
}
