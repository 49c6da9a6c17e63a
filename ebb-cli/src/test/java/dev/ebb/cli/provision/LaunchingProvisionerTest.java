package dev.ebb.cli.provision;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.NodeId;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LaunchingProvisionerTest {
  private static final NodeId FIRST_NODE = new NodeId(1);

  private final Simulation simulation = new Simulation(1);
  private final Set<NodeId> coordinators = new HashSet<>();
  private final List<String> calls = new ArrayList<>();

  @Test
  void checksTheLeadershipBetweenIdentifyingAndStoppingAWorker() {
    LaunchingProvisioner provisioner = createProvisioner(new RecordingLauncher());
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
  void avoidsIdOfWorkerThatWasJustReleased() {
    LaunchingProvisioner provisioner = createProvisioner(new RecordingLauncher());
    simulation.await(provisioner.startWorker(FIRST_NODE));
    releaseFirstNode(provisioner);

    simulation.runFor(Duration.ofSeconds(70));
    assertThat(provisioner.selectNode(Set.of(), List.of())).contains(new NodeId(2));
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(provisioner.selectNode(Set.of(), List.of())).contains(FIRST_NODE);
  }

  /** The ids would otherwise grow with every election. */
  @Test
  void reusesIdWhoseReleaseANewLeaderRepeats() {
    LaunchingProvisioner provisioner = createProvisioner(new RecordingLauncher());

    releaseFirstNode(provisioner);

    assertThat(provisioner.selectNode(Set.of(), List.of())).contains(FIRST_NODE);
  }

  @Test
  void reusesIdAtOnceIfItNamesAMachine() {
    LaunchingProvisioner provisioner =
        createProvisioner(new CommandLauncher("true", "true", Duration.ofMinutes(1)));
    simulation.await(provisioner.startWorker(FIRST_NODE));

    releaseFirstNode(provisioner);

    assertThat(provisioner.selectNode(Set.of(), List.of())).contains(FIRST_NODE);
  }

  @Test
  void startsTheIdOfARemovedCoordinator() {
    coordinators.add(FIRST_NODE);
    LaunchingProvisioner provisioner = createProvisioner(new RecordingLauncher());
    simulation.await(provisioner.startWorker(FIRST_NODE));
    assertThat(calls).isEmpty();

    coordinators.clear();
    simulation.await(provisioner.startWorker(FIRST_NODE));

    assertThat(calls).containsExactly("start");
  }

  private LaunchingProvisioner createProvisioner(WorkerLauncher launcher) {
    return new LaunchingProvisioner(
        simulation.addMachine("leader").getLoop(),
        launcher,
        () -> coordinators,
        Duration.ZERO,
        Duration.ZERO);
  }

  private void releaseFirstNode(LaunchingProvisioner provisioner) {
    simulation.await(
        provisioner.releaseWorker(FIRST_NODE, () -> CompletableFuture.completedFuture(null)));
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
