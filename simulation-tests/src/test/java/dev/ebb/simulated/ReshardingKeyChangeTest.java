package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codecs;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup has handoffs whose sender's version selected other keys than the current one does. */
class ReshardingKeyChangeTest extends RestoreFixture {
  private static final int BACKUP_SHARD_COUNT = 6;
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);
  private static final long CLOSING_TIME_MS = 1_000_000;
  private static final int BATCH_SIZE = 1000;
  private static final int RECORD_COUNT = BACKUP_SHARD_COUNT * BATCH_SIZE;

  private boolean isSlow = true;
  private int restoredCallCount;

  @ParameterizedTest(name = "{0} shards")
  @ValueSource(ints = {4, BACKUP_SHARD_COUNT, 9})
  void countsTheBacklogInItsWindows(int shardCount) throws Exception {
    startCluster(createPipeline(101), BACKUP_SHARD_COUNT);
    for (int start = 0; start < RECORD_COUNT; start += BATCH_SIZE) {
      sendNumbers(
          start / BATCH_SIZE % BACKUP_SHARD_COUNT,
          LongStream.concat(
              LongStream.range(start, start + BATCH_SIZE), LongStream.of(CLOSING_TIME_MS)));
    }
    cluster.deployPipeline(_ -> createPipeline(37), /* mayChangeKeys= */ true);
    cluster.waitForStatus("version 2 is current", status -> status.pipeline().version() == 2);
    writeBackup();

    isSlow = false;
    restoreCluster(shardCount, Duration.ZERO);
    cluster.getSimulation().runFor(IDLE_TIMEOUT.plusSeconds(5));

    assertThat(restoredCallCount).as("records in flight at the cut").isGreaterThan(20);
    assertThat(consumer.listReceived("results", 0).stream().sorted().toList())
        .hasSize(RECORD_COUNT)
        .isEqualTo(LongStream.range(0, RECORD_COUNT).boxed().toList());
  }

  private Pipeline createPipeline(int modulus) {
    var pipeline = new Pipeline();
    readNumbers(pipeline)
        .trackEventTime("time", number -> number, Duration.ofMillis(10), IDLE_TIMEOUT)
        .keyBy(number -> number, KeyType.LONG)
        // Large handoffs fill several blocks, and a backup waits only for the first.
        .map("pad", number -> "%0500d".formatted(number), Codecs.STRING)
        .keyBy(text -> Long.parseLong(text) % modulus, KeyType.LONG)
        .window(Windows.tumbling(Duration.ofMillis(1)), Long::parseLong)
        .aggregate("latest", this::parseSlowly, Math::max, Codecs.LONG)
        .sinkTo("results", result -> NumberClient.toMessage(result.value()));
    return pipeline;
  }

  private Long parseSlowly(String text) {
    if (isSlow) {
      cluster.blockRunningWorker(Duration.ofMillis(5));
    } else {
      restoredCallCount++;
    }
    return Long.parseLong(text);
  }
}
