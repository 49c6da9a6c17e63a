package dev.ebb.runtime.eventtime;

import static dev.ebb.runtime.eventtime.IngressStall.Kind.BACKPRESSURE;
import static dev.ebb.runtime.eventtime.IngressStall.Kind.DISCONNECTION;
import static dev.ebb.runtime.eventtime.IngressStall.Kind.PAUSE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.EventTimeSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class PartitionWatermarkTest {
  private static final int IDLE_TIMEOUT_SECONDS = 10;
  private static final EventTimeSettings SETTINGS =
      EventTimeSettings.of(Duration.ZERO, Duration.ofSeconds(IDLE_TIMEOUT_SECONDS));
  private static final long MINUTE_MS = 60_000;
  private static final long YEAR_MS = Duration.ofDays(365).toMillis();

  private TestPartition partition = new TestPartition(SETTINGS, PartitionProgress.INITIAL);

  @ParameterizedTest(name = "outage of {0} ms")
  @ValueSource(longs = {3000, 10 * MINUTE_MS})
  void waitsForEachActiveProducerAfterFailover(long outageMs) {
    partition =
        new TestPartition(SETTINGS.withMaxSkew(Duration.ofMinutes(1)), PartitionProgress.INITIAL);
    sendCurrentRecords(5, 1, 2);
    long stallTimeMs = partition.timeMs;
    partition.stallFor(DISCONNECTION, outageMs);

    sendCurrentRecords(70, 1);
    assertHeldAt(stallTimeMs);
    partition.sendBatch(2, stallTimeMs + 2000);
    sendCurrentRecords(1, 1);
    assertHeldAt(stallTimeMs + 2000);
    sendCurrentRecords(3, 1, 2);
    assertHeldAt(partition.timeMs);
  }

  /** Its first record looks like that of a clock that is a minute behind. */
  @Test
  void confirmsOnlyWhatNewProducerHasDeliveredOfBacklogFromBeforeFailover() {
    sendCurrentRecords(5, 1);
    long firstTimeMs = partition.timeMs - MINUTE_MS;
    partition.stallFor(DISCONNECTION, 30_000);

    for (long timeMs = firstTimeMs; timeMs < partition.timeMs - 5000; timeMs += 5000) {
      sendCurrentRecords(1, 1);
      partition.sendBatch(2, timeMs);
      assertThat(partition.getWatermark().confirmedTimeMs()).isLessThanOrEqualTo(timeMs);
    }
    sendCurrentRecords(3, 1, 2);
    assertHeldAt(partition.timeMs);
  }

  @Test
  void waitsForBacklogThatAnotherPartitionHasCaused() {
    sendCurrentRecords(5, 1, 2);
    long stallTimeMs = partition.timeMs;
    sendCurrentRecords(600, 1);

    partition.sendBatch(2, stallTimeMs + 1000);
    partition.stallFor(DISCONNECTION, 3000);
    sendCurrentRecords(60, 1);
    assertHeldAt(stallTimeMs + 1000);
  }

  @ParameterizedTest(name = "{0} failovers")
  @ValueSource(ints = {1, 2})
  void shortensWaitOnceNoFailedOwnerIsSilent(int failoverCount) {
    sendCurrentRecords(5, 1, 2);
    long stallTimeMs = partition.timeMs;
    for (int count = 0; count < failoverCount; count++) {
      partition.stallFor(DISCONNECTION, 3000);
    }
    partition.resetConnections(3000);

    sendCurrentRecords(14, 1);
    assertHeldAt(stallTimeMs);
    sendCurrentRecords(1, 1);
    assertHeldAt(failoverCount == 1 ? partition.timeMs : stallTimeMs);
  }

  @Test
  void restartsWaitAtSecondFailover() {
    sendCurrentRecords(5, 1, 2);
    long stallTimeMs = partition.timeMs;
    for (int count = 0; count < 2; count++) {
      partition.stallFor(DISCONNECTION, 3000);
      sendCurrentRecords(60, 1);
    }
    assertHeldAt(stallTimeMs);
  }

  @ParameterizedTest
  @CsvSource({"DISCONNECTION, 73", "PAUSE, 5"})
  void stopsWaitingForProducerThatDoesNotReturn(IngressStall.Kind kind, int timeoutSeconds) {
    sendCurrentRecords(5, 1, 2);
    partition.stallFor(kind, 1000);

    sendCurrentRecords(timeoutSeconds, 1);
    assertHeldAt(partition.timeMs);
  }

  @Test
  void waitsOneBackoffForUnknownProducersAndNoneForFinishedOnes() {
    sendCurrentRecords(3, 2);
    partition.advanceTime(5000);
    partition.sendBatch(3, partition.timeMs);
    long stallTimeMs = partition.timeMs;
    partition.stallFor(DISCONNECTION, 3000);

    sendCurrentRecords(11, 1);
    assertHeldAt(stallTimeMs);
    sendCurrentRecords(1, 1);
    assertHeldAt(partition.timeMs);
  }

  @Test
  void waitsForRefusedProducerWhileItRetries() {
    sendCurrentRecords(5, 1, 2);
    long refusalTimeMs = partition.timeMs;
    for (int attempt = 0; attempt < 100; attempt++) {
      partition.refuseBatch(2);
      sendCurrentRecords(5, 1);
    }
    assertHeldAt(refusalTimeMs);
  }

  @Test
  void advancesDuringRecurringPauses() {
    sendCurrentRecords(100, 1, 2);
    for (int count = 0; count < 30; count++) {
      partition.stallFor(PAUSE, 2000);
      sendCurrentRecords(1, 1);
    }
    assertThat(partition.getWatermark().timeMs()).isGreaterThan(partition.timeMs - 15_000);
    assertThat(partition.getWatermark().confirmedTimeMs()).isGreaterThan(partition.timeMs - 15_000);
  }

  @Test
  void countsOnlyAvailableTimeAsIdle() {
    sendCurrentRecords(1, 1);
    partition.advanceTime(5000);
    partition.stallFor(PAUSE, 10 * MINUTE_MS);
    partition.advanceTime(4999);
    assertThat(partition.getWatermark().isIdle()).isFalse();
    partition.advanceTime(1);
    assertThat(partition.getWatermark().isIdle()).isTrue();
  }

  @Test
  void followsDelayedFeedThatSharesItsPartition() {
    partition.repeatEachSecond(30, () -> sendCurrentAndOldRecord(2, 10 * MINUTE_MS));
    assertThat(partition.getWatermark().timeMs()).isEqualTo(partition.timeMs - 10 * MINUTE_MS);

    sendCurrentRecords(IDLE_TIMEOUT_SECONDS, 1);
    assertHeldAt(partition.timeMs);
  }

  @ParameterizedTest(name = "lag of {0} ms")
  @ValueSource(longs = {3_600_000, 900, 300})
  void waitsForFeedThatSendsRarelyWhenCurrentProducerStarts(long lagMs) {
    for (int count = 0; count < 3; count++) {
      partition.advanceTime(5000);
      partition.sendBatch(2, partition.timeMs - lagMs);
    }
    sendCurrentRecords(5, 1);

    boolean isPassed = partition.getWatermark().timeMs() > partition.timeMs - lagMs;

    assertThat(isPassed).isFalse();
  }

  @Test
  void waitsOnlyBrieflyForFinishedProducerWithSmallLag() {
    partition.repeatEachSecond(5, () -> partition.sendBatch(2, partition.timeMs - 20));
    sendCurrentRecords(1, 1);
    long lastTimeMs = partition.timeMs;

    partition.advanceTime(ProducerClock.MAX_CURRENT_LAG_MS);
    assertThat(partition.getWatermark().timeMs()).isEqualTo(lastTimeMs);
  }

  @Test
  void followsADelayedFeedWithoutAnIdToItsNextConnection() {
    long connectionId = BatchSender.Producer.MIN_CONNECTION_ID;
    partition.repeatEachSecond(
        30, () -> partition.sendBatch(connectionId, partition.timeMs - 3000));
    long reconnectTimeMs = partition.timeMs;

    partition.repeatEachSecond(
        4, () -> partition.sendBatch(connectionId + 1, partition.timeMs - 3000));

    assertThat(partition.getWatermark().timeMs()).isGreaterThan(reconnectTimeMs - 3000);
  }

  @Test
  void waitsOnlyBrieflyAfterOneSlowBatch() {
    sendCurrentRecords(30, 2);
    partition.advanceTime(1000);
    partition.sendBatch(2, partition.timeMs - 800);

    sendCurrentRecords(2, 1);
    assertHeldAt(partition.timeMs);
  }

  @Test
  void waitsForBacklogThatPausesAfterCurrentRecord() {
    long backlogMs = partition.timeMs - 60 * MINUTE_MS;
    partition.sendBatch(1, backlogMs - MINUTE_MS);
    partition.sendBatch(1, backlogMs, partition.timeMs);
    partition.advanceTime(1000 * IDLE_TIMEOUT_SECONDS - 1);

    long watermarkMs = partition.getWatermark().timeMs();
    assertThat(watermarkMs).isEqualTo(backlogMs);

    partition.advanceTime(1);
    assertThat(partition.getWatermark().timeMs()).isEqualTo(TestPartition.START_MS);
  }

  @Test
  void waitsOneBackoffForActiveProducersAfterMoveToReturnedNode() {
    sendCurrentRecords(10, 1, 2);
    long moveTimeMs = partition.timeMs;
    partition.applyStall(PAUSE, List.of(), List.of(IngressStall.ACTIVE_PRODUCERS_ID));

    sendCurrentRecords(11, 1);
    assertHeldAt(moveTimeMs);
  }

  @Test
  void passesForwardedProducerOnlyAfterTheDetectionTime() {
    partition.repeatEachSecond(3, () -> partition.sendForwardedBatch(2));
    sendCurrentRecords(2, 1);

    long lagMs = partition.timeMs - partition.getWatermark().timeMs();
    assertThat(lagMs).isEqualTo(700);

    partition.advanceTime(lagMs);
    assertThat(partition.getWatermark().timeMs()).isEqualTo(partition.timeMs - lagMs);
    sendCurrentRecords(2, 1);
    assertHeldAt(partition.timeMs);
  }

  @Test
  void renewsWaitOfFailoverAtMoveToReturnedNode() {
    sendCurrentRecords(5, 1);
    long stallTimeMs = partition.timeMs;
    partition.stallFor(DISCONNECTION, 3000);
    sendCurrentRecords(9, 1);
    partition.applyStall(PAUSE, List.of(), List.of(IngressStall.ACTIVE_PRODUCERS_ID));

    sendCurrentRecords(11, 1);
    assertHeldAt(stallTimeMs);
    sendCurrentRecords(2, 1);
    assertHeldAt(partition.timeMs);
  }

  @Test
  void endsWaitAfterMoveOnceActiveProducersHaveReturned() {
    sendCurrentRecords(10, 1, 2);
    partition.applyStall(PAUSE, List.of(), List.of(IngressStall.ACTIVE_PRODUCERS_ID));
    sendCurrentRecords(2, 1, 2);

    long lagMs = partition.timeMs - partition.getWatermark().timeMs();

    assertThat(lagMs).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void waitsForNewProducerAsLongAsItsFirstBatchIsHeldBack(boolean isRefused) {
    sendCurrentRecords(5, 1);
    long stallTimeMs = partition.timeMs;
    List<Long> ids = List.of(2L);
    for (int second = 0; second < 100; second++) {
      partition.applyStall(BACKPRESSURE, isRefused ? List.of() : ids, isRefused ? ids : List.of());
      sendCurrentRecords(1, 1);
    }

    long watermarkMs = partition.getWatermark().timeMs();

    assertThat(watermarkMs).isLessThanOrEqualTo(stallTimeMs);
    sendCurrentRecords(12, 1);
    assertHeldAt(partition.timeMs);
  }

  @ParameterizedTest(name = "the first owner is silent: {0}")
  @ValueSource(booleans = {false, true})
  void remembersSilentOwnerAtSecondFailover(boolean isSilent) {
    sendCurrentRecords(5, 1);
    long stallTimeMs = partition.timeMs;
    partition.stallFor(DISCONNECTION, 3000);
    sendCurrentRecords(5, 1);
    if (isSilent) {
      partition.applyStall(BACKPRESSURE, List.of(IngressStall.UNKNOWN_PRODUCER_ID), List.of());
    }
    partition.stallFor(DISCONNECTION, 3000);

    sendCurrentRecords(60, 1);
    assertHeldAt(isSilent ? stallTimeMs : partition.timeMs);
  }

  @Test
  void ignoresDelayedFeedBeyondDeclaredSkew() {
    partition =
        new TestPartition(SETTINGS.withMaxSkew(Duration.ofMinutes(5)), PartitionProgress.INITIAL);
    partition.repeatEachSecond(30, () -> sendCurrentAndOldRecord(2, 10 * MINUTE_MS));
    assertHeldAt(partition.timeMs);
  }

  /** The backlog is beyond the maximum delay, and each batch gains only 800 ms. */
  @Test
  @ExpectedToFail(
      value = "Small gains look like the uploads of a slow clock",
      withExceptions = AssertionError.class)
  void waitsForOldBacklogInSmallBatchesAfterRestore() {
    EventTimeSettings settings = SETTINGS.withMaxSkew(Duration.ofMinutes(1));
    long backlogStartMs = TestPartition.START_MS - 20 * MINUTE_MS;
    partition = new TestPartition(settings, PartitionProgress.INITIAL);
    partition.sendBatch(1, backlogStartMs);
    List<PartitionProgress> oldShards = List.of(partition.getProgress());
    partition =
        new TestPartition(
            settings, PartitionProgress.mergeShards(oldShards, oldShards, oldShards, settings));

    sendCurrentRecords(10, 2);
    for (long timeMs = backlogStartMs; timeMs < partition.timeMs; timeMs += 1000) {
      assertThat(partition.getWatermark().timeMs()).isLessThanOrEqualTo(timeMs);
      sendBacklogRecord(timeMs);
    }
  }

  @Test
  void ignoresSlowClockWithJitterAfterFailover() {
    sendCurrentRecords(3, 1);
    partition.stallFor(DISCONNECTION, 3000);
    for (int second = 0; second < 600; second++) {
      partition.advanceTime(1000);
      sendCurrentAndOldRecord(2, YEAR_MS + second % 4 * 500);
      if (second > 15) {
        assertThat(partition.getWatermark().timeMs()).isEqualTo(partition.timeMs);
      }
    }
  }

  @Test
  void ignoresClockThatIsYearsOffAlthoughItCameFirst() {
    partition.repeatEachSecond(3, () -> partition.sendBatch(2, partition.timeMs - 5 * YEAR_MS));
    partition.repeatEachSecond(3, () -> sendCurrentAndOldRecord(2, 5 * YEAR_MS));
    assertHeldAt(partition.timeMs);
  }

  @Test
  void ignoresLateRecordsOfShortLivedProducersInBoundedMemory() {
    for (int id = 2; id < 3000; id++) {
      partition.advanceTime(1);
      sendCurrentAndOldRecord(id, MINUTE_MS);
    }
    assertHeldAt(partition.timeMs);
    assertThat(partition.getStoredBytes()).isLessThan(16 << 10);
    assertThat(partition.getProgress().producers().clocksById()).containsKey(1L);

    sendCurrentRecords(60, 1);
    assertThat(partition.getStoredBytes()).isLessThan(200);
  }

  @Test
  void waitsForActiveProducersBeyondTheTrackedCount() {
    long[] ids = LongStream.rangeClosed(0, ProducerTracker.MAX_PRODUCER_COUNT).toArray();
    sendCurrentRecords(3, ids);
    long stallTimeMs = partition.timeMs;
    partition.stallFor(DISCONNECTION, 3000);

    sendCurrentRecords(
        1,
        partition.getProgress().producers().clocksById().keySet().stream()
            .mapToLong(id -> id)
            .toArray());
    partition.advanceTime(MINUTE_MS);
    assertHeldAt(stallTimeMs);
  }

  /** The backlog has a gap of over half its lag, and its producer also sends current records. */
  @Test
  void keepsClockOfLaggingOldShard() {
    var lagging = new TestPartition(SETTINGS, PartitionProgress.INITIAL);
    lagging.sendBatch(1, TestPartition.START_MS - 10 * MINUTE_MS);
    partition.sendBatch(1, TestPartition.START_MS);
    List<PartitionProgress> oldShards = List.of(partition.getProgress(), lagging.getProgress());
    partition =
        new TestPartition(
            SETTINGS, PartitionProgress.mergeShards(oldShards, oldShards, oldShards, SETTINGS));

    for (int lagMinutes : new int[] {9, 3, 2, 1}) {
      partition.sendBatch(1, partition.timeMs, TestPartition.START_MS - lagMinutes * MINUTE_MS);
      sendCurrentRecords(5, 1);
    }
    assertThat(partition.getWatermark().timeMs()).isEqualTo(TestPartition.START_MS - MINUTE_MS);
    sendCurrentRecords(5, 1);
    assertHeldAt(partition.timeMs);
  }

  private void assertHeldAt(long expectedMs) {
    assertThat(partition.getWatermark().timeMs()).as("watermark").isEqualTo(expectedMs);
    assertThat(partition.getWatermark().confirmedTimeMs())
        .as("confirmed time")
        .isEqualTo(expectedMs);
  }

  private void sendCurrentRecords(int seconds, long... producerIds) {
    partition.repeatEachSecond(
        seconds,
        () -> LongStream.of(producerIds).forEach(id -> partition.sendBatch(id, partition.timeMs)));
  }

  private void sendBacklogRecord(long eventTimeMs) {
    partition.sendBatch(3, eventTimeMs);
    partition.advanceTime(200);
    partition.sendBatch(2, partition.timeMs);
  }

  private void sendCurrentAndOldRecord(long oldProducerId, long ageMs) {
    partition.sendBatch(1, partition.timeMs);
    partition.sendBatch(oldProducerId, partition.timeMs - ageMs);
  }
}
