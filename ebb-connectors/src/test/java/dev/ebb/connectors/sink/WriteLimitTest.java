package dev.ebb.connectors.sink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteLimitTest {
  private static final int VALUE_BYTES = 1000;
  private static final Message MESSAGE = new Message(null, Bytes.wrap(new byte[VALUE_BYTES]));
  private static final int RECORD_COUNT = 24_000;

  private final WriteLimit limit =
      new WriteLimit(/* allowsSeveralRecords= */ true, /* policy= */ null);
  private Duration commitDuration = Duration.ZERO;

  @ParameterizedTest
  @ValueSource(longs = {2000, 100_000, 1_000_000})
  void keepsTransactionsShortOnASlowLink(long bytesPerSecond) {
    assertThat(copyRecords(bytesPerSecond)).allMatch(duration -> duration.toSeconds() < 10);
  }

  @Test
  void growsToOneTransactionPerBacklogOnAFastLink() {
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

  @ParameterizedTest
  @ValueSource(longs = {2600, 4900, 5100, 60_000})
  void growsIfCommitsAreSlowAtAnySize(long commitMs) {
    commitDuration = Duration.ofMillis(commitMs);

    assertThat(copyRecords(100_000_000)).hasSizeLessThan(10);
  }

  @Test
  void growsAgainAfterCommitsHaveTurnedSlow() {
    copyRecords(100_000_000);
    commitDuration = Duration.ofSeconds(20);
    for (int round = 0; round < 3; round++) {
      copyRecords(100_000_000);
    }

    assertThat(copyRecords(100_000_000)).hasSize(1);
  }

  @Test
  void keepsTransactionsShortOnASlowLinkWithSlowCommits() {
    commitDuration = Duration.ofSeconds(6);

    assertThat(copyRecords(100_000))
        .hasSizeLessThan(60)
        .allMatch(duration -> duration.toSeconds() < 12);
  }

  /** Returns the durations of the transactions. */
  private List<Duration> copyRecords(long bytesPerSecond) {
    var durations = new ArrayList<Duration>();
    for (int remainingCount = RECORD_COUNT; remainingCount > 0; ) {
      limit.beginWrite();
      long count = 0;
      for (; count < remainingCount && limit.hasRoom(); count++) {
        limit.addRecord(MESSAGE);
      }
      remainingCount -= (int) count;
      durations.add(
          Duration.ofSeconds(count * VALUE_BYTES).dividedBy(bytesPerSecond).plus(commitDuration));
      limit.recordDuration(durations.getLast());
    }
    return durations;
  }
}
