package dev.ebb.coordinator.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.RecoveryStep;
import dev.ebb.coordinator.Fixtures;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.log.recovery.LogInventory;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A recovery hears of logs that were deleted too long ago for the snapshot to name them. */
class LogAssessmentTest {
  private static final Incarnation ABSENT_WRITER = new Incarnation(new NodeId(1), 1);
  private static final NodeId RESTARTED_NODE = new NodeId(2);

  private ClusterState state = new ClusterState();

  @BeforeEach
  void installSnapshot() {
    state.apply(new Command.RaiseFeatureLevel(5));
    state.apply(new Command.Deploy("cluster", Fixtures.createDeployment(1)));
    createAndDeleteLog(ABSENT_WRITER);
    for (int token = 1; token <= 1100; token++) {
      createAndDeleteLog(new Incarnation(RESTARTED_NODE, token));
    }
    assertThat(state.listDeletedLogWriters()).isNotEmpty().doesNotContain(ABSENT_WRITER);
    state.apply(new Command.Recover(new RecoveryStep.AddSnapshotPart(0, state.createSnapshot())));
    state.apply(new Command.Recover(new RecoveryStep.InstallSnapshot(1, 7, 0)));
    state = state.getRecovery().getInstalledState();
  }

  @Test
  void ignoresTheLogOfAMemberThatTheSnapshotHasWithoutOne() {
    assertThat(listAdoptedWriters(ABSENT_WRITER)).doesNotContain(ABSENT_WRITER);
  }

  @Test
  void adoptsTheLogOfALaterIncarnation() {
    var later = new Incarnation(ABSENT_WRITER.node(), 2);

    assertThat(listAdoptedWriters(later)).contains(later);
  }

  @Test
  @ExpectedToFail(
      value = "only its node's disk shows that it precedes the snapshot",
      withExceptions = AssertionError.class)
  void ignoresTheLogOfAnEarlierIncarnationWhoseDiskIsGone() {
    var earlier = new Incarnation(RESTARTED_NODE, 1);

    assertThat(listAdoptedWriters(earlier)).doesNotContain(earlier);
  }

  private void createAndDeleteLog(Incarnation writer) {
    Member previous = state.getMembership().getMember(writer.node());
    var descriptor = Fixtures.createDescriptor(writer, new Address("host", 1), false);
    state.apply(new Command.Join(descriptor, previous == null ? 0 : previous.generation(), false));
    state.apply(new Command.SetStatus(writer, Member.Status.FENCED));
  }

  private List<Incarnation> listAdoptedWriters(Incarnation reportingWriter) {
    state.apply(new Command.Recover(new RecoveryStep.RecordLogEnd(reportingWriter, 5)));
    Machine leader = new Simulation(1).addMachine("leader");
    var inventory = new LogInventory(leader.getLoop(), leader.getNetwork(), null);
    return new LogAssessment(state, state.getRecovery().getProgress(), inventory)
        .listAdoptions().stream().map(adoption -> adoption.log().writer()).toList();
  }
}
