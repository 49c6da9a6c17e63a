package dev.ebb.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.NodeId;
import dev.ebb.runtime.eventtime.IngressStall;
import dev.ebb.runtime.eventtime.IngressStall.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;

class StallTrackerTest {
  private record FixedOwners(boolean haveRejoined, boolean isAnySilent) implements PreviousOwners {
    @Override
    public List<NodeId> listUnresponsiveNodes() {
      return List.of();
    }
  }

  private final StallTracker tracker = new StallTracker();

  @Test
  void reportsOnlyTheWaitBeyondItsLimit() {
    tracker.recordStart(/* lastBlockTimeMs= */ 0, 1000);
    recordTick(tracker, 1500, /* canAdmitBatch= */ false);
    assertThat(tracker.takeStall()).isNull();

    recordTick(tracker, 4000, /* canAdmitBatch= */ true);
    assertThat(tracker.takeStall())
        .isEqualTo(new IngressStall(Kind.PAUSE, 1000, 4000, 2500, List.of(), List.of(), 0));
    recordTick(tracker, 4100, /* canAdmitBatch= */ true);
    assertThat(tracker.takeStall()).isNull();
  }

  @Test
  void reportsFailoverFromTheLastBlockOn() {
    tracker.recordStart(/* lastBlockTimeMs= */ 1000, 9000);

    assertThat(tracker.hasUnloggedDisconnection()).isTrue();
    assertThat(tracker.takeStall()).isEqualTo(IngressStall.of(Kind.DISCONNECTION, 1000, 9000));
  }

  @Test
  void reportsReturnOfFailedOwnerOnce() {
    tracker.watchPreviousOwners(
        new FixedOwners(/* haveRejoined= */ true, /* isAnySilent= */ false));
    tracker.recordStart(/* lastBlockTimeMs= */ 1000, 9000);
    recordTick(tracker, 9000, /* canAdmitBatch= */ true);
    assertThat(tracker.takeStall().resetDelayMs()).isEqualTo(8000);

    recordTick(tracker, 9100, /* canAdmitBatch= */ true);
    assertThat(tracker.takeStall()).isNull();
  }

  @Test
  void passesRefusalsAndNoSilenceToTheNextOwner() {
    tracker.recordStart(/* lastBlockTimeMs= */ 0, 60_000);
    tracker.recordRefusal(7);
    tracker.recordDelay(7, 59_600, 60_000);
    tracker.recordDelay(9, 59_600, 60_000);
    var next = new StallTracker();

    next.recordMigration(tracker.createHandover(1000), /* lastBlockTimeMs= */ 1000);
    next.recordStart(/* lastBlockTimeMs= */ 1000, 60_100);
    recordTick(next, 60_100, /* canAdmitBatch= */ true);

    next.recordDelay(8, 59_500, 60_100);

    assertThat(next.takeStall())
        .isEqualTo(
            new IngressStall(Kind.PAUSE, 59_500, 60_100, 100, List.of(8L), List.of(7L, 9L), 0));
  }

  @Test
  void passesWaitForSilentOwnerToTheNextOwner() {
    tracker.watchPreviousOwners(
        new FixedOwners(/* haveRejoined= */ false, /* isAnySilent= */ true));
    tracker.recordStart(/* lastBlockTimeMs= */ 1000, 9000);
    var next = new StallTracker();
    next.recordMigration(tracker.createHandover(9000), /* lastBlockTimeMs= */ 9000);
    next.continueFailoverWait(tracker.describeFailoverWait());
    next.watchPreviousOwners(new FixedOwners(/* haveRejoined= */ false, /* isAnySilent= */ true));

    next.recordIdleTime(21_000);
    next.recordSilentOwners();
    assertThat(next.takeStall().delayedProducerIds())
        .containsExactly(IngressStall.UNKNOWN_PRODUCER_ID);
  }

  @Test
  void logsNoUnknownProducerWhileTheEarlierReleaseMayReplayTheBlock() {
    tracker.watchPreviousOwners(
        new FixedOwners(/* haveRejoined= */ false, /* isAnySilent= */ true));
    tracker.recordStart(/* lastBlockTimeMs= */ 1000, 9000);
    tracker.recordIdleTime(21_000);

    IngressStall stall =
        Revision.V4.call(
            () -> {
              tracker.recordSilentOwners();
              return tracker.takeStall();
            });

    assertThat(stall.delayedProducerIds()).isEmpty();
  }

  private static void recordTick(StallTracker target, long timeMs, boolean canAdmitBatch) {
    target.recordAvailability(timeMs, canAdmitBatch, /* hasDisconnectedClients= */ false);
  }
}
