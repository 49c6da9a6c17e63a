package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.CoordinatorClient;
import dev.ebb.cluster.control.CoordinatorList;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.ClusterSeed;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.coordinator.consensus.SingleNodeConsensus;
import dev.ebb.coordinator.provision.StandbyPoolProvisioner;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SingleCoordinatorTest {
  private final Simulation simulation = new Simulation(1);
  private final Machine machine = simulation.addMachine("coordinator");

  @Test
  void keepsItsStateAcrossACrash() {
    Deployment deployment = Fixtures.createDeployment(4);
    Machine worker = simulation.addMachine("worker");
    var fetched =
        CoordinatorClient.fetchView(
            worker.getLoop(),
            worker.getNetwork(),
            new CoordinatorList(Map.of(new NodeId(0), machine.getNetwork().getAddress())));
    simulation.runFor(Duration.ofSeconds(5));
    Coordinator first = startCoordinator(() -> deployment);
    assertThat(simulation.await(fetched).deployment()).isEqualTo(deployment);
    simulation.await(first.submit(new OperatorRequest.Scale(3)));

    machine.crash();
    Coordinator second =
        startCoordinator(
            () -> {
              throw new AssertionError("the cluster already has a deployment");
            });
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(simulation.await(second.getDeployment())).contains(deployment);
    assertThat(simulation.await(second.getStatus()).fixedWorkerCount()).isEqualTo(3);
  }

  @Test
  void commitsSeveralLargeCommandsThatArriveTogether() {
    Deployment first = Fixtures.createDeployment(4);
    Coordinator coordinator = startCoordinator(() -> first);
    simulation.runFor(Duration.ofSeconds(2));
    Map<String, String> parameters = Map.of("table", "x".repeat(Deployment.MAX_BYTES - 1000));
    var layout = new Layout(2, first.chains(), List.of(), List.of());
    var request =
        new OperatorRequest.Deploy(
            new Deployment("test", "", parameters, Map.of(), true, null, layout), false);

    Stream.generate(() -> coordinator.submit(request)).limit(4).toList().forEach(simulation::await);
    assertThat(simulation.await(coordinator.getStatus()).pipeline().isLoading()).isTrue();
  }

  private Coordinator startCoordinator(Supplier<Deployment> deployment) {
    EventLoop loop = machine.getLoop();
    var environment =
        new CoordinatorEnvironment(
            loop,
            machine.getNetwork(),
            simulation.getObjectStore(),
            new StandbyPoolProvisioner(loop, Duration.ZERO, /* coordinators= */ Set::of));
    return simulation.await(
        Coordinator.start(
            environment,
            new SingleNodeConsensus(
                loop,
                new NodeId(0),
                machine.getNetwork().getAddress(),
                machine.getDisk("consensus")),
            () -> new ClusterSeed(deployment.get()),
            new CoordinatorConfig(1, 4, Duration.ofMillis(300))));
  }
}
