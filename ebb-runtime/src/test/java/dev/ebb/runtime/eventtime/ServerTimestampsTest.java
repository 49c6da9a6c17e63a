package dev.ebb.runtime.eventtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.EventTimeSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The server dates the records of an HTTP producer, so they never show its backlog. */
class ServerTimestampsTest {
  private static final long PRODUCER_ID = 1;
  private static final long STALL_START_MS = 1_000_000;

  @Test
  @ExpectedToFail(
      value = "a batch without a lag ends the wait for its producer",
      withExceptions = AssertionError.class)
  void confirmsNoLaterTimeWhileEveryAnswerIsDelayed() {
    var settings = EventTimeSettings.of(Duration.ZERO, Duration.ofMinutes(1));
    var tracker = new ProducerTracker(settings, ProducerTracker.State.INITIAL, STALL_START_MS);
    tracker.addBatch(PRODUCER_ID, STALL_START_MS, STALL_START_MS);

    for (long nowMs = STALL_START_MS + 1000; nowMs <= STALL_START_MS + 20_000; nowMs += 1000) {
      tracker.advanceTime(nowMs);
      tracker.applyStall(
          new IngressStall(
              IngressStall.Kind.BACKPRESSURE, nowMs - 1000, 0, List.of(PRODUCER_ID), List.of(), 0),
          nowMs);
      tracker.addBatch(PRODUCER_ID, nowMs, nowMs);
    }

    assertThat(tracker.getHold().sendTimeMs()).isLessThan(STALL_START_MS + 5000);
  }
}
