package dev.ebb.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.ClusterSeed;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.RecoveryOverride;
import dev.ebb.coordinator.Coordinator;
import dev.ebb.coordinator.CoordinatorConfig;
import dev.ebb.coordinator.CoordinatorEnvironment;
import dev.ebb.coordinator.OperatorRequest;
import dev.ebb.coordinator.consensus.Consensus;
import dev.ebb.coordinator.provision.StandbyPoolProvisioner;
import dev.ebb.simulation.Fuzzer;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AdminFuzzTest {
  private final Fuzzer fuzzer = new Fuzzer();
  private final Simulation simulation = new Simulation(1);

  @Test
  void coordinatorSurvivesMutatedMessages() {
    Machine machine = simulation.addMachine("coordinator");
    EventLoop loop = machine.getLoop();
    Network network = machine.getNetwork();
    var deployment =
        Deployment.ofChains(
            "test", List.of(new Deployment.ChainDescriptor(List.of("stage"), 2, true, List.of())));
    var environment =
        new CoordinatorEnvironment(
            loop,
            network,
            simulation.getObjectStore(),
            new StandbyPoolProvisioner(loop, Duration.ZERO, /* coordinators= */ Set::of));
    Coordinator coordinator =
        simulation.await(
            Coordinator.start(
                environment,
                new InMemoryConsensus(loop),
                () -> new ClusterSeed(deployment),
                new CoordinatorConfig(1, 4, Duration.ofMillis(300))));
    AdminService.listen(loop, network, coordinator);
    simulation.runFor(Duration.ofSeconds(1));

    fuzzer.fuzzCodec(
        AdminMessage.PROTOCOL.codec(),
        List.of(
            new AdminMessage.GetStatus(false),
            new AdminMessage.Submit(new OperatorRequest.Scale(3)),
            new AdminMessage.Submit(
                new OperatorRequest.ResumeTask("task-0-1", RecoveryOverride.LOSS)),
            new AdminMessage.Submit(new OperatorRequest.AcceptLoss("node-1-0000000000000001")),
            new AdminMessage.Waiting(List.of("reason")),
            new AdminMessage.Reply(200, "{}")),
        message ->
            simulation.await(
                LeaderRelay.send(loop, network, List.of(network.getAddress()), message)));

    assertThat(simulation.await(coordinator.getStatus()).isLeader()).isTrue();
  }

  /** A group of one member, which commits every entry at once. */
  private static final class InMemoryConsensus implements Consensus {
    private final EventLoop loop;
    private Replica replica;

    InMemoryConsensus(EventLoop loop) {
      this.loop = loop;
    }

    @Override
    public CompletableFuture<Void> start(Replica newReplica) {
      replica = newReplica;
      return CompletableFuture.runAsync(
          () -> replica.onLeadershipChanged(new Leadership(new NodeId(1), 1, true)), loop);
    }

    @Override
    public CompletableFuture<byte[]> propose(byte[] entry) {
      return CompletableFuture.supplyAsync(() -> replica.apply(entry), loop);
    }

    @Override
    public SortedMap<NodeId, Address> getMembers() {
      return new TreeMap<>(Map.of(new NodeId(1), new Address("coordinator", 1)));
    }

    @Override
    public void close() {}
  }
}
