package dev.ebb.runtime.eventtime;

import static dev.ebb.runtime.eventtime.IngressStall.Kind.PAUSE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.EventTimeSettings;
import dev.ebb.api.Message;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A few devices whose clocks are ahead make no record of a backlog late. */
class FastClocksTest {
  private static final long DISORDER_MS = 2000;
  private static final long LEAD_MS = 60_000;
  private static final long INTERVAL_MS = 500;
  private static final EventTimeSettings SETTINGS =
      EventTimeSettings.of(Duration.ofMillis(DISORDER_MS), Duration.ofSeconds(10));

  /** Who sends the backlog, and with which timestamps. */
  enum Sender {
    BUFFERING_PRODUCER,
    NEW_PRODUCER,
    BLOCKED_PRODUCER,
    PRODUCER_BLOCKED_BY_OTHER_PARTITION,
    PRODUCER_WITH_DEVICE_TIMESTAMPS,
    NEW_SOURCE,
    SOURCE_WITH_DEVICE_TIMESTAMPS
  }

  @Test
  void takesNoSendTimeFromASlowDeviceThatIsLastInItsBatch() {
    List<Message> batch =
        List.of(new Message(null, null, List.of(), 9000), new Message(null, null, List.of(), 5));

    assertThat(BatchSender.Producer.of(1, /* isForwarded= */ false, batch).timestampMs())
        .isEqualTo(9000);
  }

  @ParameterizedTest
  @EnumSource
  void passesNoRecordOfBacklog(Sender sender) {
    for (long outageMs : new long[] {5000, LEAD_MS / 2, 2 * LEAD_MS}) {
      assertThat(countLateBatches(sender, outageMs)).as("outage of %d ms", outageMs).isZero();
    }
  }

  private static int countLateBatches(Sender sender, long outageMs) {
    var partition = new TestPartition(SETTINGS, PartitionProgress.INITIAL);
    for (int count = 0; count < 20 && !sender.name().startsWith("NEW"); count++) {
      partition.advanceTime(INTERVAL_MS);
      sendBatch(partition, sender, partition.timeMs);
    }
    long sendTimeMs = partition.timeMs;
    if (sender == Sender.PRODUCER_BLOCKED_BY_OTHER_PARTITION) {
      partition.advanceTime(outageMs);
    } else {
      partition.stallFor(PAUSE, outageMs);
    }
    int lateCount = 0;
    for (long endMs = sendTimeMs + 2 * outageMs + 30_000; sendTimeMs < endMs; ) {
      sendTimeMs += INTERVAL_MS;
      partition.advanceTime(Math.max(INTERVAL_MS / 2, sendTimeMs - partition.timeMs));
      lateCount += partition.getWatermark().timeMs() > sendTimeMs ? 1 : 0;
      sendBatch(partition, sender, sendTimeMs);
    }
    assertThat(partition.getWatermark().timeMs()).isEqualTo(partition.timeMs - DISORDER_MS);
    return lateCount;
  }

  /** The last record of every second batch is that of a fast device. */
  private static void sendBatch(TestPartition partition, Sender sender, long sendTimeMs) {
    long lastMs = sendTimeMs + (sendTimeMs / INTERVAL_MS % 2 == 0 ? LEAD_MS : 0);
    long[] timesMs = LongStream.of(sendTimeMs, sendTimeMs, lastMs).toArray();
    switch (sender) {
      case BUFFERING_PRODUCER, NEW_PRODUCER -> partition.sendStampedBatch(1, sendTimeMs, timesMs);
      case BLOCKED_PRODUCER, PRODUCER_BLOCKED_BY_OTHER_PARTITION -> partition.sendBatch(1, timesMs);
      case PRODUCER_WITH_DEVICE_TIMESTAMPS -> partition.sendStampedBatch(1, lastMs, timesMs);
      case NEW_SOURCE -> partition.sendSourceBatch(0, sendTimeMs, timesMs);
      case SOURCE_WITH_DEVICE_TIMESTAMPS -> partition.sendSourceBatch(sendTimeMs, lastMs, timesMs);
    }
  }
}
