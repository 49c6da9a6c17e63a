package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.CoordinatorClient;
import dev.ebb.cluster.control.CoordinatorList;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.coordinator.provision.StandbyPoolProvisioner;
import dev.ebb.simulation.Machine;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CoordinatorChangesTest {
  private final TestCluster cluster = new TestCluster(1, 2, false);

  @BeforeEach
  void waitForStart() {
    cluster.waitForWorkers(2);
  }

  @Test
  void refusesARemovalThatLeavesNoRunningMajority() {
    cluster.stopNode(2);
    cluster.runForMillis(10_000);

    assertThatThrownBy(() -> changeCoordinator(1, true)).hasStackTraceContaining("no majority");
    changeCoordinator(2, true);
    assertThat(cluster.simulation.await(cluster.getCoordinator(0).listCoordinators()))
        .map(CoordinatorStatus::state)
        .containsExactly("leader", "follower");
  }

  @Test
  void countsARunningCoordinatorWhoseRaftLogHasFailedAsDown() {
    cluster.consensus.failedLogs.add(new NodeId(2));

    assertThatThrownBy(() -> changeCoordinator(1, true)).hasStackTraceContaining("no majority");
    assertThat(cluster.simulation.await(cluster.getCoordinator(0).listCoordinators()))
        .map(CoordinatorStatus::state)
        .containsExactly("leader", "follower", "down");
  }

  @Test
  void handsOverToACoordinatorWhoseRaftLogWorks() {
    cluster.consensus.transfersLeadership = true;
    cluster.consensus.failedLogs.add(new NodeId(1));

    cluster.simulation.await(cluster.getCoordinator(0).handOverLeadership());

    assertThat(cluster.consensus.getLeader()).isEqualTo(new NodeId(2));
  }

  @Test
  void standbyPoolWaitsOnlyForThePresentCoordinators() {
    var coordinators = new HashSet<>(Set.of(new NodeId(9)));
    var pool =
        new StandbyPoolProvisioner(
            cluster.getMachine(0).getLoop(), Duration.ZERO, () -> coordinators);
    var pooled = new TestCluster(2, 2, true);
    List.of(3, 4, 5).forEach(pooled::startNode);
    pooled.waitForWorkers(2);
    Collection<Member> members = pooled.getNode(5).client.getMembers();
    assertThat(pool.selectNode(Set.of(), members)).isEmpty();

    coordinators.clear();

    assertThat(pool.selectNode(Set.of(), members)).isPresent();
  }

  @Test
  void refusesToAddANodeWithoutTheRole() {
    assertThatThrownBy(() -> changeCoordinator(3, false))
        .hasStackTraceContaining("--roles coordinator");
  }

  @Test
  void findsALeaderThatIsNotInTheConfiguredList() {
    cluster.electLeader(2);
    var coordinators = new CoordinatorList(cluster.listAddresses().headMap(new NodeId(1)));
    Machine machine = cluster.getMachine(10);

    cluster.simulation.await(
        CoordinatorClient.fetchView(machine.getLoop(), machine.getNetwork(), coordinators));

    assertThat(coordinators.getAddresses()).isEqualTo(cluster.listAddresses());
  }

  @Test
  void processThatFollowsTheLeaderGetsItsCoordinatorsAndTime() {
    var coordinators = new CoordinatorList(cluster.listAddresses());
    Machine machine = cluster.getMachine(10);
    machine.shiftClock(Duration.ofHours(-2));
    CoordinatorClient.followLeader(machine.getLoop(), machine.getNetwork(), coordinators);
    cluster.runForMillis(1000);

    changeCoordinator(2, true);
    cluster.runForMillis(1000);

    assertThat(coordinators.getAddresses()).containsOnlyKeys(new NodeId(0), new NodeId(1));
    assertThat(machine.getLoop().getWallTimeMs())
        .isCloseTo(cluster.getMachine(0).getLoop().getWallTimeMs(), within(100L));
  }

  private void changeCoordinator(int id, boolean isRemoved) {
    cluster.simulation.await(
        cluster.getCoordinator(0).changeCoordinator(new NodeId(id), isRemoved));
  }
}
