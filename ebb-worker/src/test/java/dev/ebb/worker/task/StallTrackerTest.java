package dev.ebb.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.runtime.eventtime.IngressStall;
import dev.ebb.runtime.eventtime.IngressStall.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;

class StallTrackerTest {
  private final StallTracker tracker = new StallTracker();

  @Test
  void reportsOnlyTheWaitBeyondItsLimit() {
    tracker.recordStart(/* lastBlockTimeMs= */ 0, 1000);
    recordTick(tracker, 1500, /* canAdmitBatch= */ false);
    assertThat(tracker.takeStall(List.of())).isNull();

    recordTick(tracker, 4000, /* canAdmitBatch= */ true);
    assertThat(tracker.takeStall(List.of()))
        .isEqualTo(new IngressStall(Kind.PAUSE, 1000, 2500, List.of(), List.of(), 0));
    recordTick(tracker, 4100, /* canAdmitBatch= */ true);
    assertThat(tracker.takeStall(List.of())).isNull();
  }

  @Test
  void reportsFailoverFromTheLastBlockOn() {
    tracker.recordStart(/* lastBlockTimeMs= */ 1000, 9000);

    assertThat(tracker.hasUnloggedDisconnection()).isTrue();
    assertThat(tracker.takeStall(List.of()))
        .isEqualTo(IngressStall.of(Kind.DISCONNECTION, 1000, 9000));
  }

  @Test
  void reportsReturnOfFailedOwnerOnce() {
    tracker.watchPreviousOwners(() -> true);
    tracker.recordStart(/* lastBlockTimeMs= */ 1000, 9000);
    recordTick(tracker, 9000, /* canAdmitBatch= */ true);
    assertThat(tracker.takeStall(List.of()).resetDelayMs()).isEqualTo(8000);

    recordTick(tracker, 9100, /* canAdmitBatch= */ true);
    assertThat(tracker.takeStall(List.of())).isNull();
  }

  @Test
  void passesRefusalsAndNoSilenceToTheNextOwner() {
    tracker.recordStart(/* lastBlockTimeMs= */ 0, 60_000);
    tracker.recordRefusal(7);
    var next = new StallTracker();

    next.recordMigration(
        tracker.createHandover(1000, List.of(7L, 9L)), /* lastBlockTimeMs= */ 1000);
    next.recordStart(/* lastBlockTimeMs= */ 1000, 60_100);
    recordTick(next, 60_100, /* canAdmitBatch= */ true);

    assertThat(next.takeStall(List.of(8L)))
        .isEqualTo(new IngressStall(Kind.PAUSE, 59_500, 100, List.of(8L), List.of(7L, 9L), 0));
  }

  private static void recordTick(StallTracker target, long timeMs, boolean canAdmitBatch) {
    target.recordAvailability(timeMs, canAdmitBatch, /* hasDisconnectedClients= */ false);
  }
}
