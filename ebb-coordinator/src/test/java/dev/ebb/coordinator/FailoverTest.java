package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.metadata.Command;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FailoverTest {
  private final TestCluster cluster = new TestCluster(1, 3, true);

  @BeforeEach
  void startWorkers() {
    IntStream.of(3, 4, 5).forEach(cluster::startNode);
    cluster.waitForWorkers(3);
    cluster.runForMillis(25_000); // The warm-up allowance ends.
  }

  @Test
  void crashReassignsOnlyTheCrashedWorkersTasks() {
    List<Route> survivingRoutes = cluster.getNode(3).listOwnRoutes();
    cluster.stopNode(5);
    cluster.runForMillis(1000);
    assertThat(countTasks(3) + countTasks(4)).isEqualTo(TestCluster.TASK_COUNT);
    assertThat(cluster.getNode(3).listOwnRoutes()).containsAll(survivingRoutes);
  }

  @Test
  void endedProcessIsReplacedWithoutATimeoutAndAResetIsTolerated() {
    cluster.getMachine(4).resetConnections();
    cluster.runForMillis(1000);
    assertThat(cluster.getNode(4).isFenced).isFalse();

    cluster.getMachine(5).kill();
    cluster.runForMillis(100);
    assertThat(countTasks(3) + countTasks(4)).isEqualTo(TestCluster.TASK_COUNT);
  }

  @Test
  void probeThatFailsWithoutARefusalFencesNobody() {
    var _ = cluster.getMachine(cluster.getStatus().leaderId()).failLookups();
    for (int round = 0; round < 8; round++) {
      IntStream.of(3, 4, 5).forEach(id -> cluster.getMachine(id).resetConnections());
      cluster.runForMillis(1000);
    }

    assertThat(IntStream.of(3, 4, 5)).noneMatch(id -> cluster.getNode(id).isFenced);
  }

  @Test
  void rejoinGivesTheTasksBackToTheSameNode() {
    List<TaskId> tasks = listTasks(5);
    cluster.restartNode(5);
    cluster.runForMillis(1000);
    assertThat(listTasks(5)).isEqualTo(tasks);
    cluster.runForMillis(10_000);
    assertThat(listTasks(5)).isEqualTo(tasks);
  }

  @Test
  void shortPauseIsToleratedAndLongPauseIsFenced() {
    FakeNode node = cluster.getNode(4);
    pauseNode(4, 2000);
    assertThat(node.isFenced).isFalse();
    pauseNode(4, 4000);
    assertThat(node.isFenced).isTrue();
    assertThat(countTasks(3) + countTasks(5)).isEqualTo(TestCluster.TASK_COUNT);
  }

  @Test
  void newWorkerMayStallWhileItWarmsUp() {
    cluster.restartNode(4);
    cluster.runForMillis(1000);
    pauseNode(4, 5000);
    assertThat(cluster.getNode(4).isFenced).isFalse();
  }

  @Test
  void leadersOwnPauseFencesNobody() {
    pauseNode(0, 20_000);
    cluster.runForMillis(5000);
    assertThat(cluster.getStatus().nodes()).allMatch(node -> node.state().equals("active"));
  }

  @Test
  void nodesLeaveASilentLeaderAndRepeatTheirRequests() {
    FakeNode node = cluster.getNode(3);
    Route route = node.listOwnRoutes().getFirst();
    double workerSeconds = cluster.getStatus().workerSeconds();
    cluster.getMachine(0).pause();
    var outcome =
        node.client.submit(new Command.RetainTask(route.task(), route.epoch(), node.incarnation));
    var routeAtOutcome = outcome.thenApply(_ -> node.client.getRoute(route.task()));
    cluster.runForMillis(1200);
    cluster.electLeader(1);
    cluster.runForMillis(5000);

    assertThat(outcome.resultNow().isAccepted()).isTrue();
    assertThat(routeAtOutcome.resultNow().epoch()).isEqualTo(route.epoch() + 1);
    ClusterStatus status = cluster.getStatus();
    assertThat(status.isReady()).isTrue();
    assertThat(status.nodes())
        .filteredOn(member -> member.state().equals("fenced"))
        .extracting(ClusterStatus.Node::id)
        .containsExactly(0);
    assertThat(status.workerSeconds() - workerSeconds).isBetween(18.5, 18.7);
  }

  @Test
  void nodeNeverReturnsToADeposedLeadersOlderState() {
    FakeNode node = cluster.getNode(3);
    Route route = node.listOwnRoutes().getFirst();
    cluster.consensus.isolateMember(new NodeId(0));
    cluster.getMachine(0).pause();
    cluster.electLeader(1);
    cluster.simulation.await(
        node.client.submit(new Command.RetainTask(route.task(), route.epoch(), node.incarnation)));
    cluster.getMachine(0).resume();
    cluster.stopNode(1);

    var ownership = node.client.describeTask(route.task());
    cluster.runForMillis(5000);
    assertThat(ownership).isNotDone();
    cluster.electLeader(2);
    assertThat(cluster.simulation.await(ownership).epoch()).isEqualTo(route.epoch() + 1);
  }

  @Test
  void restartedClusterWaitsForItsWorkersAndKeepsThePlacement() {
    var placement = IntStream.of(3, 4, 5).mapToObj(this::listTasks).toList();
    double workerSeconds = cluster.getStatus().workerSeconds();
    IntStream.range(0, 6).forEach(cluster::stopNode);
    cluster.runForMillis(60_000);
    IntStream.range(0, 4).forEach(cluster::startNode);
    cluster.runForMillis(6000);
    assertThat(countTasks(3)).isZero();
    assertThat(cluster.getStatus().waits()).contains("1 of 3 workers have joined");

    IntStream.of(4, 5).forEach(cluster::startNode);
    assertThat(cluster.waitForWorkers(3).workerSeconds()).isLessThan(workerSeconds + 45);
    cluster.runForMillis(10_000);
    assertThat(IntStream.of(3, 4, 5).mapToObj(this::listTasks).toList()).isEqualTo(placement);
  }

  @Test
  @ExpectedToFail(
      value = "a seal waits for every replica if all have restarted",
      withExceptions = AssertionError.class)
  void restartedProcessesRunAllTasksWithoutAnAbsentWorker() {
    List<TaskId> tasks = listTasks(4);
    IntStream.range(0, 6).forEach(cluster::killProcess);

    restartWithoutLastWorker();

    assertThat(countTasks(3) + countTasks(4)).isEqualTo(TestCluster.TASK_COUNT);
    assertThat(listTasks(4)).containsAll(tasks);
  }

  @Test
  void restartedClusterWaitsOnlyWhileWorkersKeepJoining() {
    List<TaskId> tasks = listTasks(4);
    IntStream.range(0, 6).forEach(cluster::stopNode);

    restartWithoutLastWorker();

    assertThat(cluster.getStatus().waits())
        .noneMatch(reason -> reason.contains("workers have joined"))
        .anyMatch(reason -> reason.contains("node-5 does not respond"));

    // Only the log waits now, since the absent node may have its only current copy.
    cluster.startNode(5);
    cluster.runForMillis(1000);
    assertThat(countTasks(3) + countTasks(4) + countTasks(5)).isEqualTo(TestCluster.TASK_COUNT);
    assertThat(listTasks(4)).containsAll(tasks);
  }

  private void restartWithoutLastWorker() {
    IntStream.range(0, 3).forEach(cluster::startNode);
    cluster.runForMillis(8000);
    cluster.startNode(3);
    cluster.runForMillis(4000);
    cluster.startNode(4);
    cluster.runForMillis(4000);
    assertThat(cluster.getStatus().waits()).contains("2 of 3 workers have joined");
    cluster.runForMillis(4000);
  }

  @Test
  void followerReportsTheLeaderAndRefusesToScale() {
    Coordinator follower = cluster.getCoordinator(1);
    ClusterStatus status = cluster.simulation.await(follower.getStatus());
    assertThat(status.isLeader()).isFalse();
    assertThat(status.leaderId()).isZero();
    assertThatThrownBy(
            () -> cluster.simulation.await(follower.submit(new OperatorRequest.Scale(2))))
        .hasCauseInstanceOf(NotLeaderException.class);
  }

  @Test
  void followerDoesNotWaitForAnotherNodesDrain() {
    var drain = new OperatorRequest.Drain(new NodeId(5), false);
    cluster.simulation.await(cluster.getCoordinator(0).submit(drain));
    cluster.runForMillis(20);

    ClusterStatus status = cluster.simulation.await(cluster.getCoordinator(1).getStatus());

    assertThat(status.nodes()).anyMatch(node -> node.state().equals("draining"));
    assertThat(status.waits()).isEmpty();
  }

  private void pauseNode(int id, long millis) {
    cluster.getMachine(id).pause();
    cluster.runForMillis(millis);
    cluster.getMachine(id).resume();
    cluster.runForMillis(1000);
  }

  private List<TaskId> listTasks(int id) {
    return cluster.getNode(id).listOwnRoutes().stream().map(Route::task).toList();
  }

  private int countTasks(int id) {
    return listTasks(id).size();
  }
}
