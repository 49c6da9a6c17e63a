package dev.ebb.cli.connect;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SinkBacklogTest {
  private static final byte[] VALUE = new byte[1000];
  private static final int RECORD_COUNT = 24_000;

  private final SinkBacklog backlog = new SinkBacklog();

  @ParameterizedTest
  @ValueSource(longs = {2000, 100_000, 1_000_000})
  void keepsTransactionsShortOnASlowLink(long bytesPerSecond) {
    assertThat(copyRecords(bytesPerSecond)).allMatch(duration -> duration.toSeconds() < 10);
  }

  @Test
  void growsToOneTransactionPerPollOnAFastLink() {
    assertThat(copyRecords(100_000_000)).hasSizeLessThan(15);
    copyRecords(100_000_000);

    assertThat(copyRecords(100_000_000)).hasSize(1);
  }

  @Test
  void shrinksAfterOneSlowTransaction() {
    copyRecords(100_000_000);
    copyRecords(500_000);

    assertThat(copyRecords(500_000)).allMatch(duration -> duration.toSeconds() < 10);
  }

  /** Returns the durations of the transactions. */
  private List<Duration> copyRecords(long bytesPerSecond) {
    List<ConsumerRecord<byte[], byte[]>> records =
        LongStream.range(0, RECORD_COUNT)
            .mapToObj(
                offset ->
                    new ConsumerRecord<byte[], byte[]>(
                        "out",
                        0,
                        offset,
                        0,
                        TimestampType.CREATE_TIME,
                        -1,
                        VALUE.length,
                        null,
                        VALUE,
                        new RecordHeaders(),
                        Optional.empty()))
            .toList();
    backlog.addRecords(records);
    var copied = new ArrayList<ConsumerRecord<byte[], byte[]>>();
    var durations = new ArrayList<Duration>();
    while (!backlog.isEmpty()) {
      List<ConsumerRecord<byte[], byte[]>> transaction = backlog.takeTransaction();
      copied.addAll(transaction);
      durations.add(
          Duration.ofSeconds((long) transaction.size() * VALUE.length).dividedBy(bytesPerSecond));
      backlog.recordDuration(durations.getLast());
    }
    assertThat(copied).isEqualTo(records);
    return durations;
  }
}
