package dev.ebb.coordinator.state;

import static dev.ebb.cluster.metadata.LogRange.OPEN;
import static dev.ebb.coordinator.Fixtures.createDeployment;
import static dev.ebb.coordinator.Fixtures.createDescriptor;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.Outcome;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.catalog.Renumbering;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Command.AllocateWorker;
import dev.ebb.cluster.metadata.Command.AssignTask;
import dev.ebb.cluster.metadata.Command.ChangeLog;
import dev.ebb.cluster.metadata.Command.CommitCheckpoint;
import dev.ebb.cluster.metadata.Command.Deploy;
import dev.ebb.cluster.metadata.Command.Join;
import dev.ebb.cluster.metadata.Command.ReleaseWorker;
import dev.ebb.cluster.metadata.Command.RetainTask;
import dev.ebb.cluster.metadata.Command.SetStatus;
import dev.ebb.cluster.metadata.Command.TransferTask;
import dev.ebb.cluster.metadata.LogCommand;
import dev.ebb.cluster.metadata.LogRange;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.Member.Status;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.cluster.metadata.RecoveryOverride;
import dev.ebb.cluster.metadata.RecoveryStep;
import dev.ebb.cluster.metadata.Segment;
import dev.ebb.cluster.metadata.TaskFaults;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterStateTest {
  private static final TaskId TASK = new TaskId(0, 0);
  private static final Incarnation A = new Incarnation(new NodeId(1), 10);
  private static final Incarnation B = new Incarnation(new NodeId(2), 20);
  private static final Incarnation C = new Incarnation(new NodeId(3), 30);

  private ClusterState state = new ClusterState();

  @BeforeEach
  void assignTaskToA() {
    assertAccepted(new Deploy("first", createDeployment(2)));
    List.of(A, B, C).forEach(worker -> assertAccepted(createJoin(worker, false)));
    assertAccepted(new AssignTask(TASK, 0, A));
  }

  @Test
  void rejectsAnotherDeployment() {
    assertAccepted(new Deploy("second", createDeployment(2)));
    assertThat(state.getClusterId()).isEqualTo("first");
    assertRejected(new Deploy("second", createDeployment(3)));
    assertThat(getRecord().owner()).isEqualTo(A);
  }

  @Test
  void rejoinFencesThePreviousIncarnationForGood() {
    var restarted = new Incarnation(A.node(), 11);
    Join delayed = createJoin(new Incarnation(A.node(), 12), false);
    Join join = createJoin(restarted, false);
    assertAccepted(join);
    assertAccepted(join);
    assertRejected(delayed);
    assertRejected(createJoin(A, false));
    assertRejected(new SetStatus(A, Status.ACTIVE));
    assertRejected(new RetainTask(TASK, 1, A));
    assertRejected(new CommitCheckpoint(TASK, 1, A, null, "first", 0, 1));
    assertRejected(new ChangeLog(new LogCommand.RegisterSegment(A, 0, List.of(B))));
    assertThat(state.getMembership().getStatus(restarted)).isEqualTo(Status.ACTIVE);
  }

  @Test
  void assignmentWaitsForTheSealAndOpensAtTheStartOfTheNewLog() {
    addSegment(A, 0, 0, 40);
    addSegment(B, 0, 0, 7);
    assertRejected(new AssignTask(TASK, 1, B));
    assertAccepted(new SetStatus(A, Status.FENCED));
    assertRejected(new AssignTask(TASK, 1, B));
    assertAccepted(new ChangeLog(new LogCommand.SealLog(A, 40, List.of())));
    assertAccepted(new AssignTask(TASK, 1, B));
    assertAccepted(new AssignTask(TASK, 1, B));
    assertRejected(new AssignTask(TASK, 1, C));
    assertThat(getRecord().ranges())
        .containsExactly(new LogRange(A, 0, 40), new LogRange(B, 7, OPEN));

    assertAccepted(new CommitCheckpoint(TASK, 2, B, null, "first", 9, 1));
    assertThat(state.getLog(A)).isNull();
  }

  @Test
  void onlyOneOfTransferAndRetainWins() {
    assertAccepted(new RetainTask(TASK, 1, A));
    assertAccepted(new RetainTask(TASK, 1, A));
    assertRejected(new TransferTask(TASK, 1, B, 5, 3));
    assertAccepted(new TransferTask(TASK, 2, B, 5, 3));
    assertAccepted(new TransferTask(TASK, 2, B, 5, 3));
    assertRejected(new RetainTask(TASK, 2, A));
    assertRejected(new RetainTask(TASK, 3, A));
    assertThat(getRecord())
        .isEqualTo(
            new Ownership(
                TASK,
                3,
                B,
                null,
                List.of(new LogRange(A, 0, 5), new LogRange(B, 3, OPEN)),
                TaskFaults.NONE));
    assertThat(state.getOwnerships().getTransferCount()).isEqualTo(1);
  }

  @Test
  void crashFencesTheOwnerAndCountsOnce() {
    var crash = new Command.RecordCrash(TASK, A, "OutOfMemoryError");
    assertAccepted(crash);
    assertAccepted(crash);
    assertThat(state.getMembership().isFenced(A)).isTrue();
    assertThat(getRecord().faults())
        .isEqualTo(new TaskFaults(1, "OutOfMemoryError", RecoveryOverride.NONE));
  }

  @Test
  void waiverLastsUntilTheNextCheckpoint() {
    assertAccepted(new Command.AcceptLoss(A));
    assertThat(getRecord().faults().waiver()).isEqualTo(RecoveryOverride.NONE);

    assertAccepted(new TransferTask(TASK, 1, B, 5, 0));
    assertAccepted(new Command.AcceptLoss(A));
    assertAccepted(new Command.ResumeTask(TASK, RecoveryOverride.DIVERGENCE));
    state = ClusterState.fromSnapshot(state.createSnapshot());
    assertThat(getRecord().faults().waiver()).isEqualTo(RecoveryOverride.LOSS);

    assertAccepted(new Command.CommitCheckpoint(TASK, 2, B, null, "manifest", 0, 1));
    assertThat(getRecord().faults()).isEqualTo(TaskFaults.NONE);
  }

  @Test
  void transferAllowsAFencedSourceButNoFencedTarget() {
    assertAccepted(new SetStatus(A, Status.FENCED));
    assertAccepted(new SetStatus(C, Status.FENCED));
    assertRejected(new TransferTask(TASK, 1, C, 5, 0));
    assertAccepted(new TransferTask(TASK, 1, B, 5, 0));
    assertAccepted(new SetStatus(B, Status.FENCED));
    assertRejected(new TransferTask(TASK, 1, B, 5, 0));
  }

  @Test
  void checkpointNeedsEpochOwnerAndParent() {
    assertRejected(new CommitCheckpoint(TASK, 0, A, null, "first", 5, 1));
    assertRejected(new CommitCheckpoint(TASK, 1, B, null, "first", 5, 1));
    assertRejected(new CommitCheckpoint(TASK, 1, A, "other", "first", 5, 1));
    assertRejected(new CommitCheckpoint(new TaskId(9, 9), 1, A, null, "first", 5, 1));
    assertAccepted(new CommitCheckpoint(TASK, 1, A, null, "first", 5, 1));
    assertAccepted(new CommitCheckpoint(TASK, 1, A, "first", "second", 6, 1));
    assertRejected(new CommitCheckpoint(TASK, 1, A, null, "first", 5, 1));
    assertThat(getRecord().checkpoint()).isEqualTo("second");
  }

  @Test
  void delayedCheckpointNeverMovesTheStartBack() {
    var first = new CommitCheckpoint(TASK, 1, A, null, "first", 5, 1);
    var idle = new CommitCheckpoint(TASK, 1, A, "first", "first", 8, 1);
    List.of(first, idle, new CommitCheckpoint(TASK, 1, A, "first", "first", 12, 1), idle, first)
        .forEach(this::assertAccepted);
    assertAccepted(new RetainTask(TASK, 1, A));
    assertAccepted(first);
    assertRejected(new CommitCheckpoint(TASK, 1, A, "first", "second", 20, 1));
    assertThat(getRecord().ranges()).containsExactly(new LogRange(A, 12, OPEN));
  }

  @Test
  void truncationFollowsTheSlowestTask() {
    var otherTask = new TaskId(0, 1);
    assertAccepted(new AssignTask(otherTask, 0, A));
    addSegment(A, 0, 0, 10);
    addSegment(A, 1, 10, 20);
    assertAccepted(new CommitCheckpoint(TASK, 1, A, null, "first", 20, 1));
    assertThat(state.getLog(A).startIndex()).isZero();
    assertAccepted(new CommitCheckpoint(otherTask, 1, A, null, "other", 15, 1));
    assertThat(state.getLog(A).startIndex()).isEqualTo(10);
  }

  @Test
  void releaseWaitsForTasksCheckpointsAndReplicas() {
    var release = new ReleaseWorker(A.node());
    addSegment(A, 0, 0, 5);
    assertAccepted(new ChangeLog(new LogCommand.RegisterSegment(B, 0, List.of(B, A))));
    assertAccepted(new SetStatus(A, Status.DRAINING));
    assertRejected(release);
    assertAccepted(new TransferTask(TASK, 1, B, 5, 0));
    assertAccepted(new ChangeLog(new LogCommand.CloseSegment(B, 0, new Segment.Extent(0, 4))));
    assertRejected(release);
    assertAccepted(new CommitCheckpoint(TASK, 2, B, null, "first", 2, 1));
    assertRejected(release);
    assertAccepted(new CommitCheckpoint(TASK, 2, B, "first", "second", 4, 1));
    assertAccepted(release);
    assertThat(state.getMembership().isFenced(A)).isTrue();
    assertRejected(new ReleaseWorker(C.node()));
  }

  @ParameterizedTest(name = "it has failed: {0}")
  @ValueSource(booleans = {false, true})
  void knowsWhetherClientsMayHaveFailedToReachAJoiningNode(boolean hasFailed) {
    var node = new NodeId(7);
    var address = new Address("other-host", 1);
    assertThat(joinAt(new Incarnation(node, 1), address).hasNoOutage()).isTrue();

    assertAccepted(
        new SetStatus(new Incarnation(node, 1), hasFailed ? Status.FENCED : Status.DRAINING));
    assertAccepted(new ReleaseWorker(node));

    assertThat(joinAt(new Incarnation(node, 2), address).hasNoOutage()).isEqualTo(!hasFailed);
    assertThat(joinAt(new Incarnation(node, 3), address).hasNoOutage()).isFalse();
    assertThat(joinAt(new Incarnation(new NodeId(8), 1), address).hasNoOutage()).isFalse();
  }

  @Test
  void releasedNodeRejoinsAsAStandbyUntilItIsAllocated() {
    assertAccepted(new SetStatus(C, Status.DRAINING));
    assertAccepted(new ReleaseWorker(C.node()));
    var second = new Incarnation(C.node(), 31);
    assertAccepted(createJoin(second, false));
    assertThat(state.getMembership().getStatus(second)).isEqualTo(Status.STANDBY);
    assertRejected(new SetStatus(second, Status.ACTIVE));
    assertRejected(new AssignTask(new TaskId(0, 1), 0, second));

    assertAccepted(new AllocateWorker(C.node()));
    var third = new Incarnation(C.node(), 32);
    assertAccepted(createJoin(third, true));
    assertThat(state.getMembership().getStatus(third)).isEqualTo(Status.ACTIVE);
  }

  @Test
  void nodeWithoutTheWorkerRoleIsNeverAllocated() {
    var node = new NodeId(4);
    assertAccepted(new AllocateWorker(node));
    var descriptor =
        createDescriptor(
            new Incarnation(node, 40), new Address("host", 1), /* isCoordinator= */ true);
    assertAccepted(new Join(descriptor, 0, false));
    assertThat(state.getMembership().getAllocatedNodes()).doesNotContain(node);

    assertRejected(new AllocateWorker(node));
    assertThat(state.getMembership().getAllocatedNodes()).doesNotContain(node);

    assertAccepted(createJoin(new Incarnation(node, 41), false));
    assertThat(state.getMembership().getAllocatedNodes()).contains(node);
  }

  @Test
  void restoredSnapshotContinuesLikeTheOriginal() {
    addSegment(A, 0, 0, 10);
    assertAccepted(new TransferTask(TASK, 1, B, 10, 0));
    assertAccepted(new Command.SetWorkerCount(4));
    assertAccepted(new Command.RecordUsage(1234, 56));
    assertAccepted(new Command.RecordRate(10_000, 700));
    assertAccepted(new Command.RecordRate(20_000, 900));
    assertAccepted(new Command.RecordCosts(Map.of("BYTES", 4.0)));
    assertAccepted(new Command.RecordClock(2000, 1_000_000));
    ClusterState original = state;
    state = ClusterState.fromSnapshot(original.createSnapshot());
    for (Command command :
        List.of(
            createJoin(new Incarnation(A.node(), 11), false),
            new ChangeLog(new LogCommand.SealLog(A, 10, List.of())),
            new CommitCheckpoint(TASK, 2, B, null, "first", 3, 1))) {
      assertThat(state.apply(command)).isEqualTo(original.apply(command));
      assertThat(state.createSnapshot()).isEqualTo(original.createSnapshot());
    }
    assertThat(state.getFixedWorkerCount()).isEqualTo(4);
    assertThat(state.getRateHistory().rates()).containsExactly(700.0, Double.NaN, 900.0);
    assertThat(state.getUnitCosts()).isEqualTo(Map.of("BYTES", 4.0));
  }

  @Test
  void snapshotKeepsTheRenumbering() {
    var expected = new Renumbering(List.of(new Renumbering.Topic("output", 3, 1L << 50)));
    assertAccepted(new Command.ChangeCatalog(new CatalogChange.SetRenumbering(expected)));

    assertThat(ClusterState.fromSnapshot(state.createSnapshot()).getCatalog().getRenumbering())
        .isEqualTo(expected);
  }

  @Test
  void retentionClockFollowsTheSlowestClockOfTheRetention() {
    assertAccepted(new Command.RecordClock(1000, 500_000));
    assertAccepted(new Command.RecordClock(2000, 100_000));
    assertAccepted(new Command.RecordClock(9000, 500_000));

    assertThat(state.getRetentionClock().getTimeMs(7000)).isEqualTo(109_000);
    assertThat(state.getRetentionClock().getTimeMs(6999)).isEqualTo(509_000);
  }

  @Test
  void refusesASnapshotOfAnotherVersion() {
    byte[] snapshot = state.createSnapshot();
    snapshot[0] = 99;
    assertThatThrownBy(() -> ClusterState.fromSnapshot(snapshot))
        .hasMessageContaining("format version 99");
  }

  @Test
  void changesTheFeatureLevelOnlyToOneThatAllNodesSupport() {
    int level = Revision.LATEST.getNumber();
    assertAccepted(new Command.RaiseFeatureLevel(level));
    assertThat(state.apply(new Command.RaiseFeatureLevel(level + 1)).toString())
        .contains(C.node().toString(), "do not support");
    assertThat(state.apply(new Command.RaiseFeatureLevel(level - 1)).isAccepted()).isFalse();
    assertThat(state.getFeatureLevel()).isEqualTo(level);
  }

  @Test
  void takesTheFeatureLevelOfTheRunningNodesInARecovery() {
    int raisedLevel = Revision.LATEST.getNumber() + 1;
    assertAccepted(
        new Command.Recover(new RecoveryStep.AddSnapshotPart(0, state.createSnapshot())));
    assertAccepted(new Command.Recover(new RecoveryStep.InstallSnapshot(1, 7, 0)));
    state = state.getRecovery().getInstalledState();
    assertAccepted(new Command.Recover(new RecoveryStep.EndInventory()));

    assertAccepted(new Command.Recover(new RecoveryStep.Finish(raisedLevel)));

    assertThat(state.getRecovery().isPending()).isFalse();
    assertThat(state.getFeatureLevel()).isEqualTo(raisedLevel);
  }

  private Member joinAt(Incarnation incarnation, Address address) {
    int generation = createJoin(incarnation, false).previousGeneration();
    assertAccepted(new Join(createDescriptor(incarnation, address, false), generation, false));
    return state.getMembership().getMember(incarnation.node());
  }

  private Join createJoin(Incarnation incarnation, boolean isStandby) {
    Member previous = state.getMembership().getMember(incarnation.node());
    return new Join(
        createDescriptor(incarnation, new Address("host", 1), false),
        previous == null ? 0 : previous.generation(),
        isStandby);
  }

  private void addSegment(Incarnation writer, long number, long startIndex, long endIndex) {
    var extent = new Segment.Extent(startIndex, endIndex);
    assertAccepted(
        new ChangeLog(new LogCommand.RegisterSegment(writer, number, List.of(writer, C))));
    assertAccepted(new ChangeLog(new LogCommand.CloseSegment(writer, number, extent)));
  }

  private Ownership getRecord() {
    return state.getOwnerships().getRecord(TASK);
  }

  @Test
  void dropsAFencedLogThatNoTaskNeedsWithoutASeal() {
    assertAccepted(new Command.AssignTask(TASK, 0, A));
    assertAccepted(new Command.ChangeLog(new LogCommand.RegisterSegment(B, 0, List.of(A, B))));
    assertAccepted(new Command.SetStatus(A, Member.Status.FENCED));
    assertThat(state.findReleaseBlocker(A.node())).isPresent();

    assertAccepted(new Command.SetStatus(B, Member.Status.FENCED));
    assertThat(state.getLog(A)).isNotNull();
    assertThat(state.getLog(B)).isNull();
    assertThat(state.findReleaseBlocker(A.node())).isEmpty();
  }

  private void assertAccepted(Command command) {
    assertThat(state.apply(command)).as("%s", command).isInstanceOf(Outcome.Accepted.class);
  }

  private void assertRejected(Command command) {
    assertThat(state.apply(command)).as("%s", command).isInstanceOf(Outcome.Rejected.class);
  }
}
