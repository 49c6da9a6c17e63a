package dev.ebb.simulated;

import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.cluster.metadata.RecoveryOverride;
import dev.ebb.coordinator.OperatorRequest;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.fault.Schedules;
import dev.ebb.simulated.workload.FailingRecordWorkload;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.List;

/** Records that block or crash their workers among other faults, and an operator who skips them. */
final class FailingRecordScenario {

  private static final Duration OPERATOR_INTERVAL = Duration.ofSeconds(2);

  private final Scenario scenario;
  private final SimulatedCluster cluster;

  FailingRecordScenario(Simulation simulation, ClusterConfig config) {

    scenario = new Scenario(simulation, config, new FailingRecordWorkload(this::blockWorker));
    cluster = scenario.getCluster();
  }

  void runAndVerify() {
    runAndVerify(OPERATOR_INTERVAL);
  }

  /** With a long {@code operatorInterval}, the faults meet stopped tasks that have spilled. */
  void runAndVerify(Duration operatorInterval) {
    for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
      for (String cause : List.of("record timeout", "OutOfMemoryError")) {
        node.getMachine()
            .handleFailuresContaining(
                cause, () -> scenario.getFaults().crashNode(node, Duration.ofSeconds(1)));
      }
    }
    Cancellable operator =
        cluster.getLoop().schedulePeriodically(operatorInterval, this::resumeStoppedTasks);
    for (Schedules.Kind kind :
        List.of(
            Schedules.Kind.RANDOM_FAULTS,
            Schedules.Kind.FAULT_DURING_MIGRATION,
            Schedules.Kind.POWER_LOSS,
            Schedules.Kind.FAULTS_DURING_RECOVERY)) {
      scenario.runSchedule(kind);
    }
    if (!operatorInterval.equals(OPERATOR_INTERVAL)) {
      operator.cancel();
      cluster.getLoop().schedulePeriodically(OPERATOR_INTERVAL, this::resumeStoppedTasks);
    }
    scenario.verifyCompletion();
  }

  private void blockWorker(Duration duration) {
    cluster.blockRunningWorker(duration);
  }

  /**
   * Blocked calls nest on one thread, so a slow call can exceed the timeout under an endless one.
   */
  private void resumeStoppedTasks() {
    for (Ownership record : cluster.readMetadata().getOwnerships().getRecords()) {
      if (record.faults().isCrashLimitReached()) {
        String task = record.task().toString();
        cluster.trySubmit(
            record.faults().lastError().contains("key '" + FailingRecordWorkload.SLOW_KEY + "'")
                ? new OperatorRequest.ResumeTask(task, RecoveryOverride.NONE)
                : new OperatorRequest.SkipRecord(task));
      }
    }
  }
}
