package dev.ebb.worker.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.NodeId;
import dev.ebb.runtime.eventtime.IngressStall;
import dev.ebb.runtime.eventtime.IngressStall.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    next.recordMigration(
        tracker.createHandover(1000), /* lastBlockTimeMs= */ 1000, /* hasRecentOutage= */ false);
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
    next.recordMigration(
        tracker.createHandover(9000), /* lastBlockTimeMs= */ 9000, /* hasRecentOutage= */ false);
    next.continueFailoverWait(tracker.describeFailoverWait());
    next.watchPreviousOwners(new FixedOwners(/* haveRejoined= */ false, /* isAnySilent= */ true));

    next.recordIdleTime(21_000);
    next.recordSilentOwners();
    assertThat(next.takeStall().delayedProducerIds())
        .containsExactly(IngressStall.UNKNOWN_PRODUCER_ID);
  }

  @Test
  void waitsForActiveProducersAfterMoveToNodeThatHasJustReturned() {
    tracker.recordStart(/* lastBlockTimeMs= */ 0, 1000);
    var next = new StallTracker();

    next.recordMigration(
        tracker.createHandover(1000), /* lastBlockTimeMs= */ 1000, /* hasRecentOutage= */ true);

    assertThat(next.takeStall().refusedProducerIds())
        .containsExactly(IngressStall.ACTIVE_PRODUCERS_ID);
  }

  @ParameterizedTest(name = "it was silent: {0}")
  @ValueSource(booleans = {false, true})
  void prolongsWaitWhenOwnerReturnsSoonAfterFailover(boolean wasSilent) {
    tracker.watchPreviousOwners(new FixedOwners(/* haveRejoined= */ false, wasSilent));
    tracker.recordStart(/* lastBlockTimeMs= */ 1000, 4000);
    assertThat(prolongsWaitAt(4000)).isEqualTo(wasSilent);

    tracker.watchPreviousOwners(
        new FixedOwners(/* haveRejoined= */ true, /* isAnySilent= */ false));
    assertThat(prolongsWaitAt(14_000)).isEqualTo(wasSilent);
    assertThat(prolongsWaitAt(14_100)).isFalse();
  }

  @ParameterizedTest(name = "the worker was isolated: {0}")
  @ValueSource(booleans = {false, true})
  void waitsAsLongAgainAfterOutageWithoutFailover(boolean isIsolated) {
    tracker.recordStart(/* lastBlockTimeMs= */ 0, 1000);
    for (long timeMs = 1100; isIsolated && timeMs < 26_000; timeMs += 100) {
      tracker.recordAvailability(
          timeMs, /* canAdmitBatch= */ true, /* hasDisconnectedClients= */ true);
    }

    assertThat(prolongsWaitAt(26_000)).isTrue();
    tracker.recordIdleTime(39_000);
    assertThat(prolongsWaitAt(39_000)).isTrue();
    assertThat(prolongsWaitAt(39_100)).isFalse();
  }

  private boolean prolongsWaitAt(long timeMs) {
    recordTick(tracker, timeMs, /* canAdmitBatch= */ true);
    tracker.recordSilentOwners();
    IngressStall stall = tracker.takeStall();
    return stall != null && stall.delayedProducerIds().contains(IngressStall.UNKNOWN_PRODUCER_ID);
  }

  private static void recordTick(StallTracker target, long timeMs, boolean canAdmitBatch) {
    target.recordAvailability(timeMs, canAdmitBatch, /* hasDisconnectedClients= */ false);
  }
}
