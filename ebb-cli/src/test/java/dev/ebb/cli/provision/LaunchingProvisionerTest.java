package dev.ebb.cli.provision;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.NodeId;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LaunchingProvisionerTest {
  private final List<String> calls = new ArrayList<>();

  @Test
  void checksTheLeadershipBetweenIdentifyingAndStoppingAWorker() {
    var simulation = new Simulation(1);
    var provisioner =
        new LaunchingProvisioner(
            simulation.addMachine("leader").getLoop(),
            new RecordingLauncher(),
            Set.of(),
            Duration.ZERO,
            Duration.ZERO);
    var confirmation = new CompletableFuture<Void>();
    final CompletableFuture<Void> release =
        provisioner.releaseWorker(
            new NodeId(4),
            () -> {
              calls.add("check");
              return confirmation;
            });

    simulation.runFor(Duration.ofMinutes(1));
    assertThat(calls).containsExactly("prepare", "check");

    confirmation.complete(null);
    simulation.await(release);
    assertThat(calls).containsExactly("prepare", "check", "stop");
  }

  @Test
  @ExpectedToFail(
      value = "a reused node id inherits librdkafka's reconnect backoff",
      withExceptions = AssertionError.class)
  void avoidsIdOfWorkerThatWasJustReleased() {
    var simulation = new Simulation(1);
    var provisioner =
        new LaunchingProvisioner(
            simulation.addMachine("leader").getLoop(),
            new RecordingLauncher(),
            Set.of(),
            Duration.ZERO,
            Duration.ZERO);
    NodeId node = provisioner.selectNode(Set.of(), List.of()).orElseThrow();
    simulation.await(provisioner.startWorker(node));
    simulation.await(
        provisioner.releaseWorker(node, () -> CompletableFuture.completedFuture(null)));

    assertThat(provisioner.selectNode(Set.of(), List.of()).orElseThrow()).isNotEqualTo(node);
  }

  private final class RecordingLauncher implements WorkerLauncher {
    @Override
    public void startWorker(NodeId node) {
      calls.add("start");
    }

    @Override
    public Call prepareStop(NodeId node) {
      calls.add("prepare");
      return () -> calls.add("stop");
    }
  }
}
