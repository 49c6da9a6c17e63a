package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.NodeDescriptor;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OperatorServiceTest {
  @Test
  void refusesAFeatureLevelThatAnAbsentCoordinatorDoesNotSupport() {
    var state = new ClusterState();
    var absent = new Incarnation(new NodeId(3), 1);
    var descriptor =
        new NodeDescriptor(
            absent,
            true,
            new Address("host", 1),
            null,
            "",
            1,
            "",
            0,
            0,
            false,
            null,
            /* maxFeatureLevel= */ 4,
            /* networkIdentity= */ "",
            /* processNonce= */ 0);
    state.apply(new Command.Join(descriptor, 0, false));
    state.apply(new Command.SetStatus(absent, Member.Status.FENCED));
    Set<NodeId> coordinators = Set.of(absent.node());
    var loop = new Simulation(1).addMachine("leader").getLoop();
    var proposer =
        new Proposer(loop, new FakeConsensusGroup().createMember(new NodeId(1), loop), state);
    var service =
        new OperatorService(
            state,
            proposer,
            new Reports(),
            /* logMaintenance= */ null,
            () -> coordinators,
            new CoordinatorConfig(1, 1, Duration.ofSeconds(1)));
    var result = new CompletableFuture<Void>();

    service.submit(new OperatorRequest.RaiseFeatureLevel(5), result);

    assertThat(result).isCompletedExceptionally();
    assertThat(result.exceptionNow()).hasMessageContaining("[node-3] do not support");
    assertThat(
            StatusBuilder.buildStatus(state, state.getUsage(), coordinators, null, List.of(), null)
                .featureLevel()
                .maxByNode())
        .isEqualTo(Map.of(3, 4));
  }
}
