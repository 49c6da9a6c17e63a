package dev.ebb.worker.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.runtime.eventtime.ProducerTracker;
import dev.ebb.worker.context.ClientOutage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DirectProducersTest {
  private static final long USUAL_LAG_MS = 10;

  private @Nullable ClientOutage probedOutage;
  private final DirectProducers producers = new DirectProducers(() -> probedOutage);
  private long nowMs = -100_000;

  @Test
  void awaitsAllProducersIfTheFirstBatchAfterASilenceIsDelayed() {
    streamBatches(USUAL_LAG_MS, 1, 2);
    nowMs += 3000;

    producers.recordBatch(1, 3000, nowMs);

    assertThat(producers.hasUnreportedOutage()).isTrue();
    assertThat(listAwaitedIdsAfter(0)).containsExactlyInAnyOrder(1L, 2L);
    assertThat(listAwaitedIdsAfter(2000)).containsExactly(2L);
    assertThat(listAwaitedIdsAfter(1000)).containsExactly(2L);
    assertThat(listAwaitedIdsAfter(100)).isEmpty();
  }

  @Test
  void awaitsEachProducerUntilItsReturnAfterUnansweredProbes() {
    streamBatches(USUAL_LAG_MS, 1, 2);
    probedOutage = new ClientOutage(nowMs, nowMs + 3000);
    assertThat(listAwaitedIdsAfter(3000)).containsExactly(1L, 2L);

    producers.recordBatch(1, USUAL_LAG_MS, nowMs);

    assertThat(listAwaitedIdsAfter(100)).containsExactly(2L);
  }

  @Test
  void stopsAwaitingAProducerThatReturnsThroughAForwarderAlthoughTheOutageLasts() {
    streamBatches(USUAL_LAG_MS, 1, 2);
    long startMs = nowMs;
    nowMs += 3000;
    probedOutage = new ClientOutage(startMs, nowMs);

    producers.recordForwardedBatch(1);
    assertThat(listAwaitedIdsAfter(0)).containsExactly(1L, 2L);

    probedOutage = new ClientOutage(startMs, nowMs + 500);
    assertThat(listAwaitedIdsAfter(500)).containsExactly(2L);
  }

  @Test
  @ExpectedToFail(
      value = "Without failed probes, this looks like a pause of all producers",
      withExceptions = AssertionError.class)
  void awaitsAllProducersIfTheFirstToReturnHasNoBacklog() {
    streamBatches(USUAL_LAG_MS, 1, 2);
    nowMs += 3000;

    producers.recordBatch(3, USUAL_LAG_MS, nowMs);

    assertThat(listAwaitedIdsAfter(0)).contains(1L, 2L);
  }

  /** Only the responses are dropped, so each producer's last batch arrives as it disconnects. */
  @Test
  @ExpectedToFail(
      value = "Closed connections have no probes, and the producers may have finished",
      withExceptions = AssertionError.class)
  void awaitsProducersThatFallSilentAfterADelayedBatch() {
    streamBatches(USUAL_LAG_MS, 1, 2);
    for (long id = 1; id <= 2; id++) {
      nowMs += 1500;
      producers.recordBatch(id, 1500 * id, nowMs);
      var _ = listAwaitedIdsAfter(0);
    }
    var _ = listAwaitedIdsAfter(3000);

    assertThat(listAwaitedIdsAfter(ProducerTracker.MAX_BACKOFF_MS)).contains(1L, 2L);
  }

  @Test
  void ignoresAnOutageAfterWhichEveryBackoffHasEnded() {
    streamBatches(USUAL_LAG_MS, 1, 2);
    probedOutage = new ClientOutage(nowMs, nowMs + 3000);

    assertThat(listAwaitedIdsAfter(18_000)).isEmpty();
  }

  /** The second record is older than its producer's last batch, so it has not been waiting. */
  @ParameterizedTest
  @ValueSource(longs = {USUAL_LAG_MS, 30_000})
  void awaitsNobodyAfterAPauseOfAllProducers(long lagMs) {
    streamBatches(USUAL_LAG_MS, 1, 2);
    nowMs += 3000;

    producers.recordBatch(1, lagMs, nowMs);

    assertThat(listAwaitedIdsAfter(0)).isEmpty();
  }

  @Test
  void awaitsNobodyForADelayWhileAnotherProducerArrives() {
    streamBatches(USUAL_LAG_MS, 1, 2);
    streamBatches(USUAL_LAG_MS, 2);

    producers.recordBatch(1, 5000, nowMs);

    assertThat(listAwaitedIdsAfter(0)).isEmpty();
  }

  @Test
  void awaitsNoProducerThatHasFinishedBeforeAnotherIsDelayed() {
    streamBatches(USUAL_LAG_MS, 1, 2);
    streamBatches(USUAL_LAG_MS, 1);
    nowMs += 3000;

    producers.recordBatch(1, 3000, nowMs);

    assertThat(listAwaitedIdsAfter(0)).isEmpty();
  }

  @Test
  void ignoresTimestampsThatAreNoSendTimes() {
    streamBatches(1_000_000, 1, 2);
    nowMs += 3000;

    producers.recordBatch(1, 1_003_000, nowMs);

    assertThat(listAwaitedIdsAfter(0)).isEmpty();
  }

  /** Sends ten batches a second from each of {@code ids}, for 5 s. */
  private void streamBatches(long lagMs, long... ids) {
    for (int step = 0; step < 50; step++) {
      nowMs += 100;
      for (long id : ids) {
        producers.recordBatch(id, lagMs, nowMs);
      }
    }
  }

  private List<Long> listAwaitedIdsAfter(long durationMs) {
    nowMs += durationMs;
    var ids = new ArrayList<Long>();
    producers.reportStalls((id, _, _) -> ids.add(id), nowMs);
    return ids;
  }
}
