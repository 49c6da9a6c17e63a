package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Pipeline;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.coordinator.Coordinator;
import dev.ebb.coordinator.CoordinatorConfig;
import dev.ebb.coordinator.consensus.SingleNodeConsensus;
import dev.ebb.coordinator.provision.StandbyPoolProvisioner;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.deploy.StageGraph;
import dev.ebb.worker.deploy.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Predicate;

/** One coordinator and a standby pool of workers, running the production classes. */
final class SimulatedCluster {
  static final int SHARD_COUNT = 6;
  static final int MIN_WORKERS = 3;
  static final int MAX_WORKERS = 6;

  private final Simulation simulation;
  private final Machine coordinatorMachine;
  private final Deployment deployment;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private Coordinator coordinator;

  SimulatedCluster(long seed, Pipeline pipeline, boolean isChainingEnabled) {
    simulation = new Simulation(seed);
    var topology = Topology.of(new StageGraph(pipeline, isChainingEnabled), SHARD_COUNT);
    deployment =
        new Deployment(
            "test", "", Map.of(), Map.of(), isChainingEnabled, topology.describeChains());
    coordinatorMachine = simulation.addMachine("coordinator");
    startCoordinator();
    for (int id = 1; id <= MAX_WORKERS; id++) {
      nodes.add(
          new SimulatedNode(
              simulation, new NodeId(id), coordinatorMachine.getNetwork().getAddress(), topology));
    }
    nodes.forEach(SimulatedNode::start);
    scale(MIN_WORKERS);
    waitUntil(ClusterStatus::isReady);
  }

  Simulation getSimulation() {
    return simulation;
  }

  List<SimulatedNode> getNodes() {
    return nodes;
  }

  Machine getCoordinatorMachine() {
    return coordinatorMachine;
  }

  SimulatedNode getNode(NodeId id) {
    return nodes.get(id.value() - 1);
  }

  /** Returns a node that owns tasks. */
  SimulatedNode chooseBusyNode() {
    waitUntil(status -> status.nodes().stream().anyMatch(node -> node.tasks() > 0));
    List<ClusterStatus.Node> busy =
        getStatus().nodes().stream().filter(node -> node.tasks() > 0).toList();
    return getNode(new NodeId(busy.get(simulation.getRandom().nextInt(busy.size())).id()));
  }

  ClusterStatus getStatus() {
    return simulation.await(coordinator.getStatus());
  }

  void scale(int workerCount) {
    waitUntil(status -> status.isLeader() && status.plan() != null);
    simulation.await(coordinator.scale(OptionalInt.of(workerCount)));
  }

  void waitUntil(Predicate<ClusterStatus> condition) {
    for (int attempt = 0; !condition.test(getStatus()); attempt++) {
      assertThat(attempt)
          .as("the status did not change as expected: %s", getStatus())
          .isLessThan(1200);
      simulation.runFor(Duration.ofMillis(100));
    }
  }

  void restartCoordinator(Duration downtime) {
    coordinatorMachine.crash();
    simulation.runFor(downtime);
    startCoordinator();
  }

  /** Cuts the power of every machine at once, and starts them again. */
  void restartAll() {
    nodes.forEach(SimulatedNode::crash);
    restartCoordinator(Duration.ofSeconds(1));
    nodes.forEach(SimulatedNode::start);
  }

  private void startCoordinator() {
    EventLoop loop = coordinatorMachine.getLoop();
    coordinator =
        simulation.await(
            Coordinator.start(
                loop,
                coordinatorMachine.getNetwork(),
                new SingleNodeConsensus(
                    loop, new NodeId(0), coordinatorMachine.getDisk("consensus")),
                () -> deployment,
                new StandbyPoolProvisioner(loop, Duration.ofMillis(200)),
                new CoordinatorConfig(MIN_WORKERS, MAX_WORKERS, Duration.ofMillis(300))));
  }
}
