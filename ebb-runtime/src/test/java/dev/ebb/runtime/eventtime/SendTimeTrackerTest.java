package dev.ebb.runtime.eventtime;

import static dev.ebb.runtime.eventtime.IngressStall.Kind.BACKPRESSURE;
import static dev.ebb.runtime.eventtime.IngressStall.Kind.DISCONNECTION;
import static dev.ebb.runtime.eventtime.IngressStall.Kind.PAUSE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.RevisionCodec;
import dev.ebb.api.compat.Revision;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The send time passes no record that a stall has held back, and becomes current afterwards. */
class SendTimeTrackerTest {
  private static final Codec<SendTimeTracker.State> CODEC =
      new RevisionCodec<>(SendTimeTracker.State.class, Revision.LATEST);
  private static final long PRODUCER_ID = 1;
  private static final long INTERVAL_MS = 100;

  private long nowMs = TestPartition.START_MS;
  private byte[] stored = CODEC.toByteArray(SendTimeTracker.State.INITIAL);

  @ParameterizedTest(name = "answers after {0} ms")
  @ValueSource(longs = {INTERVAL_MS, 1000, 20_000})
  void confirmsNoLaterTimeWhileEveryAnswerIsDelayed(long delayMs) {
    sendServerStampedBatches(5000);
    long startMs = nowMs;

    while (nowMs < startMs + 60_000) {
      delayAnswer(PRODUCER_ID, delayMs);
      sendBatch(PRODUCER_ID, nowMs, 0);
      assertThat(getSendTimeMs()).isEqualTo(startMs);
    }
  }

  @Test
  void followsBacklogThatOutlastsAFailover() {
    sendServerStampedBatches(5000);
    long startMs = nowMs;
    applyStall(DISCONNECTION, 50_000);
    nowMs += 10_000;
    sendBatch(PRODUCER_ID, nowMs, 0);

    // The producer sends 25% faster than its source, and needs 240 s to catch up.
    for (int seconds = 1; seconds <= 240; seconds++) {
      sendServerStampedBatches(1000);
      assertThat(getSendTimeMs()).isLessThanOrEqualTo(startMs + 1250L * seconds);
    }
    assertThat(getSendTimeMs()).isEqualTo(nowMs);
  }

  @ParameterizedTest(name = "at {0}% of its rate")
  @ValueSource(ints = {102, 110, 120})
  void followsBacklogOfProducerThatCatchesUpSlowly(int percent) {
    long startMs = blockProducer(20_000);
    for (long sentMs = startMs; sentMs < nowMs; sentMs += percent) {
      assertThat(getSendTimeMs()).isLessThanOrEqualTo(sentMs);
      sendRecords(percent);
    }
  }

  @Test
  void releasesMostOfBacklogOnceProducerHasDeliveredItsRecords() {
    blockProducer(60_000);
    for (int count = 0; count < 2400; count++) {
      sendRecords(count < 60 ? 1100 : 100);
    }

    assertThat(nowMs - getSendTimeMs()).isLessThan(5000);
  }

  @Test
  void accumulatesNoLagFromRecurringSlowAnswers() {
    sendServerStampedBatches(5000);
    for (int count = 0; count < 100; count++) {
      delayAnswer(PRODUCER_ID, 400);
      sendServerStampedBatches(4000);
    }

    assertThat(nowMs - getSendTimeMs()).isLessThanOrEqualTo(400);
  }

  @Test
  @ExpectedToFail(
      value = "A client that limits its requests sends the same as a live one at that rate",
      withExceptions = AssertionError.class)
  void followsBacklogOfProducerThatLimitsItsRequests() {
    sendServerStampedBatches(5000);
    long startMs = nowMs;

    // Each answer takes 200 ms, and each request has the source's records of 100 ms.
    for (int count = 0; count < 100; count++) {
      nowMs += 2 * INTERVAL_MS;
      sendBatch(PRODUCER_ID, nowMs, 0);
    }
    assertThat(getSendTimeMs()).isLessThanOrEqualTo(startMs + 100 * INTERVAL_MS);
  }

  @Test
  void confirmsNoLaterTimeWhileProducerBlocksOnItsFullBuffer() {
    sendContinuouslyStampedBatches(5000);
    long startMs = nowMs;
    delayAnswer(PRODUCER_ID, 3000);

    for (int count = 0; count < 60; count++) {
      delayAnswer(PRODUCER_ID, 1000);
      sendBatch(PRODUCER_ID, nowMs - 3000, 1000);
      assertThat(getSendTimeMs()).isLessThanOrEqualTo(startMs);
    }
  }

  @Test
  void followsTheTimestampsOfProducerThatBlocksOnItsFullBuffer() {
    sendContinuouslyStampedBatches(5000);
    delayAnswer(PRODUCER_ID, 3000);
    for (int count = 0; count < 60; count++) {
      delayAnswer(PRODUCER_ID, 1000);
      sendBatch(PRODUCER_ID, nowMs - 3000, 1000);
    }

    assertThat(getTimestampMs()).isBetween(nowMs - 5000, nowMs - 3000);
  }

  @Test
  void becomesCurrentWithProducerThatWasNeverBlocked() {
    sendContinuouslyStampedBatches(30_000);
    applyStall(PAUSE, 60_000);
    sendBatch(PRODUCER_ID, nowMs - 30_000, 30_000);
    sendBatch(PRODUCER_ID, nowMs, 30_000);

    // Only the wait for unknown producers is left.
    sendContinuouslyStampedBatches(73_000);
    assertThat(getSendTimeMs()).isEqualTo(nowMs);
  }

  @Test
  void boundsTheLagOfTimestampsThatFallBehindWithoutAStall() {
    sendContinuouslyStampedBatches(5000);
    long startMs = nowMs;
    nowMs += 3000;

    for (int seconds = 1; seconds <= 1000; seconds++) {
      nowMs += 1000;
      sendBatch(PRODUCER_ID, nowMs - 3000, 1000);
      assertThat(getSendTimeMs()).isEqualTo(Math.max(startMs, nowMs - 603_000));
    }
  }

  @ParameterizedTest(name = "timestamps advance by {0} ms per batch")
  @ValueSource(longs = {0, INTERVAL_MS / 2, 100 * INTERVAL_MS})
  void treatsOldTimestampsAsArrivalTimes(long stepMs) {
    long timestampMs = nowMs / 2;
    for (int count = 0; count < 100; count++) {
      nowMs += INTERVAL_MS;
      sendBatch(PRODUCER_ID, timestampMs + count * stepMs, stepMs);
    }
    long startMs = nowMs;
    assertThat(getSendTimeMs()).isEqualTo(startMs);

    delayAnswer(PRODUCER_ID, 10_000);
    sendBatch(PRODUCER_ID, timestampMs + 100 * stepMs, stepMs);
    assertThat(getSendTimeMs()).isEqualTo(startMs);
  }

  @Test
  void passesBacklogThroughSeriesOfProducers() {
    long startMs = nowMs;
    for (long id = 0; id < 2 * ProducerTracker.MAX_PRODUCER_COUNT; id++) {
      sendBatch(id, nowMs, 0);
      delayAnswer(id, 1000);
    }

    assertThat(getSendTimeMs()).isEqualTo(startMs);
  }

  @Test
  void becomesCurrentSoonAfterProducerFinishes() {
    sendServerStampedBatches(5000);
    delayAnswer(PRODUCER_ID, 600_000);
    sendBatch(PRODUCER_ID, nowMs, 0);

    nowMs += 35_000;
    assertThat(getSendTimeMs()).isEqualTo(nowMs);
  }

  @ParameterizedTest(name = "pauses of {0} ms")
  @ValueSource(longs = {1500, 5000})
  void staysCurrentWithProducerThatPausesAfterSlowAnswers(long pauseMs) {
    for (int count = 0; count < 100; count++) {
      sendBatch(PRODUCER_ID, nowMs, 0);
      delayAnswer(PRODUCER_ID, 800);
      nowMs += pauseMs;
    }

    assertThat(getSendTimeMs()).isGreaterThanOrEqualTo(nowMs - pauseMs - 800);
  }

  @Test
  void confirmsNoSilenceThatEndsInAFailover() {
    for (long id = 0; id < 10; id++) {
      nowMs += 1000;
      sendBatch(id, nowMs, 0);
    }
    long lastBatchMs = nowMs;

    nowMs += 4000;
    assertThat(getSendTimeMs()).isEqualTo(lastBatchMs);
    applyStall(DISCONNECTION, 3000);
    assertThat(getSendTimeMs()).isEqualTo(lastBatchMs);
  }

  @Test
  void waitsOneRequestTimeoutForUnknownProducer() {
    sendContinuouslyStampedBatches(5000);
    long startMs = nowMs;
    applyStall(DISCONNECTION, 3000);
    sendBatch(PRODUCER_ID, nowMs, 3000);

    sendContinuouslyStampedBatches(71_000);
    assertThat(getSendTimeMs()).isEqualTo(startMs);
    sendContinuouslyStampedBatches(2000);
    assertThat(getSendTimeMs()).isEqualTo(nowMs);
  }

  @Test
  void keepsBacklogThroughResharding() {
    sendServerStampedBatches(5000);
    long startMs = nowMs;
    delayAnswer(PRODUCER_ID, 30_000);
    sendBatch(PRODUCER_ID, nowMs, 0);
    stored =
        CODEC.toByteArray(SendTimeTracker.State.mergeShards(List.of(CODEC.fromByteArray(stored))));

    sendServerStampedBatches(20_000);
    assertThat(getSendTimeMs()).isLessThanOrEqualTo(startMs + 25_000);
  }

  private void sendServerStampedBatches(long durationMs) {
    sendBatches(durationMs, /* activeDurationMs= */ 0);
  }

  private void sendContinuouslyStampedBatches(long durationMs) {
    sendBatches(durationMs, /* activeDurationMs= */ INTERVAL_MS);
  }

  private void sendBatches(long durationMs, long activeDurationMs) {
    for (long endMs = nowMs + durationMs; nowMs < endMs; ) {
      nowMs += INTERVAL_MS;
      sendBatch(PRODUCER_ID, nowMs, activeDurationMs);
    }
  }

  private void sendBatch(long id, long timestampMs, long activeDurationMs) {
    runBlock(
        tracker ->
            tracker.addBatch(
                new BatchSender.Producer(id, timestampMs, activeDurationMs, /* recordCount= */ 0)));
  }

  /** Blocks a producer whose source has a record each millisecond, and returns since when. */
  private long blockProducer(long durationMs) {
    for (int count = 0; count < 50; count++) {
      sendRecords((int) INTERVAL_MS);
    }
    long startMs = nowMs;
    delayAnswer(PRODUCER_ID, durationMs);
    sendBatch(PRODUCER_ID, nowMs, 0);
    return startMs;
  }

  private void sendRecords(int recordCount) {
    nowMs += INTERVAL_MS;
    runBlock(
        tracker -> tracker.addBatch(new BatchSender.Producer(PRODUCER_ID, nowMs, 0, recordCount)));
  }

  private void delayAnswer(long id, long delayMs) {
    nowMs += delayMs;
    var stall =
        new IngressStall(BACKPRESSURE, nowMs - delayMs, nowMs, 0, List.of(id), List.of(), 0);
    runBlock(tracker -> tracker.applyStall(stall));
  }

  private void applyStall(IngressStall.Kind kind, long durationMs) {
    nowMs += durationMs;
    runBlock(tracker -> tracker.applyStall(IngressStall.of(kind, nowMs - durationMs, nowMs)));
  }

  private long getSendTimeMs() {
    return new SendTimeTracker(CODEC.fromByteArray(stored), nowMs).getSendTimeMs();
  }

  private long getTimestampMs() {
    return new SendTimeTracker(CODEC.fromByteArray(stored), nowMs).getTimestampMs();
  }

  private void runBlock(Consumer<SendTimeTracker> action) {
    var tracker = new SendTimeTracker(CODEC.fromByteArray(stored), nowMs);
    action.accept(tracker);
    stored = CODEC.toByteArray(tracker.takeSnapshot());
  }
}
