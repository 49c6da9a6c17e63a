package dev.ebb.simulated;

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

  private final Scenario scenario;
  private final SimulatedCluster cluster;

  FailingRecordScenario(Simulation simulation, ClusterConfig config) {

    scenario = new Scenario(simulation, config, new FailingRecordWorkload(this::blockWorker));
    cluster = scenario.getCluster();
  }

  void runAndVerify() {
    for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
      for (String cause : List.of("record timeout", "OutOfMemoryError")) {
        node.getMachine()
            .handleFailuresContaining(
                cause, () -> scenario.getFaults().crashNode(node, Duration.ofSeconds(1)));
      }
    }
    cluster.getLoop().schedulePeriodically(Duration.ofSeconds(2), this::resumeStoppedTasks);
    for (Schedules.Kind kind :
        List.of(
            Schedules.Kind.RANDOM_FAULTS,
            Schedules.Kind.FAULT_DURING_MIGRATION,
            Schedules.Kind.POWER_LOSS,
            Schedules.Kind.FAULTS_DURING_RECOVERY)) {
      scenario.runSchedule(kind);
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
