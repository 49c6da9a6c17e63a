package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The records in flight and the overdue timers of a restore change more state than a drained task
 * keeps on the heap. The same shard count, 6, drains nothing, and must give the same results.
 */
class ReshardingSpillTest extends RestoreFixture {
  private static final Duration TTL = Duration.ofSeconds(100);
  private static final long TIMER_DELAY_MS = 200_000;
  private static final int GROUP_SIZE = 100;
  private static final int BLOB_BYTES = 10_000;
  private static final ValueState.Descriptor<Long> RECENT_COUNT =
      new ValueState.Descriptor<>("recent-count", Codecs.LONG, 0L).withTtl(TTL);
  private static final ValueState.Descriptor<Long> TIMER_TIME =
      new ValueState.Descriptor<>("timer-time", Codecs.LONG, 0L);
  private static final ListState.Descriptor<Long> LIST =
      new ListState.Descriptor<>("list", Codecs.LONG);
  private static final MapState.Descriptor<Long, Long> MAP =
      new MapState.Descriptor<>("map", Codecs.LONG, Codecs.LONG);
  private static final BlobState.Descriptor<Long> BLOBS =
      new BlobState.Descriptor<>("blobs", Codecs.LONG);

  /**
   * Round 1 is processed before the backup, round 2 is in flight, and round 3 follows the restore.
   * Key group 0 is not in round 2, and key group 2 is not in round 1.
   */
  @ParameterizedTest(name = "{0} shards after {1} s")
  @CsvSource({"1, 0", "6, 0", "12, 0", "1, 110", "6, 110", "12, 110"})
  void keepsWritesAndDeletionsOfEveryStateKind(int shardCount, int backupAgeSeconds)
      throws Exception {
    var pipeline = new Pipeline();
    holdNumbers(pipeline)
        .keyBy(number -> number, KeyType.LONG)
        .map("forward", number -> number, Codecs.LONG)
        .keyBy(number -> number / 10, KeyType.LONG)
        .process("replace", new ReplaceState(), Codecs.LONG)
        .sinkTo("results", NumberClient::toMessage);
    startCluster(pipeline, 6);
    sendNumbers(0, LongStream.range(0, 2 * GROUP_SIZE).map(key -> 10 * key + 1));
    cluster.getSimulation().runFor(HOLD_TIME.plusSeconds(5));
    sendNumbers(0, LongStream.range(GROUP_SIZE, 3 * GROUP_SIZE).map(key -> 10 * key + 2));
    writeBackup();

    restoreCluster(shardCount, Duration.ofSeconds(backupAgeSeconds));
    cluster.getSimulation().runFor(HOLD_TIME);
    sendNumbers(
        0,
        LongStream.range(0, 3 * GROUP_SIZE).filter(key -> key % 2 == 0).map(key -> 10 * key + 3));
    cluster.getSimulation().runFor(HOLD_TIME.plusMillis(TIMER_DELAY_MS).plusSeconds(5));

    assertThat(consumer.listReceived("results", 0))
        .containsExactlyInAnyOrderElementsOf(
            listExpectedResults(backupAgeSeconds > TTL.toSeconds()));
    assertThat(directory).isEmptyDirectory();
  }

  private static List<Long> listExpectedResults(boolean expiresBeforeRestore) {
    var results = new ArrayList<Long>();
    for (long key = 0; key < 3 * GROUP_SIZE; key++) {
      long round = 0;
      long recentCount = 0;
      if (key < 2 * GROUP_SIZE) {
        results.add(encodeResult(key, 1, 0, 0));
        round = 1;
        recentCount = expiresBeforeRestore ? 0 : 1;
      }
      if (key >= GROUP_SIZE) {
        results.add(encodeResult(key, 2, round, recentCount++));
        round = 2;
      }
      if (key % 2 == 0) {
        results.add(encodeResult(key, 3, round, recentCount));
        round = 3;
      }
      results.add(encodeResult(key, ReplaceState.TIMER_ROUND, round, 0));
    }
    return results;
  }

  private static long encodeResult(long key, long round, long storedRound, long recentCount) {
    return 1000 * key + 100 * round + 10 * storedRound + recentCount;
  }

  /** Emits the round that all states agree on, and replaces its entries and its timer. */
  private static final class ReplaceState implements KeyedProcessFunction<Long, Long, Long> {
    static final long TIMER_ROUND = 4;
    private static final long INCONSISTENT_ROUND = 9;

    @Override
    public void process(Long number, KeyedContext<Long, Long> context) {
      long round = number % 10;
      emitResult(round, context);
      if (context.getState(LIST).size() > 0) {
        long previous = context.getState(LIST).removeFirst();
        context.getState(MAP).remove(previous);
        context.getState(BLOBS).remove(previous);
        context.deleteTimer(context.getState(TIMER_TIME).get());
      }
      context.getState(LIST).add(round);
      context.getState(MAP).put(round, context.getKey());
      context.getState(BLOBS).put(round, createBlob(context.getKey(), round));
      context.getState(RECENT_COUNT).set(context.getState(RECENT_COUNT).get() + 1);
      context.getState(TIMER_TIME).set(context.getTimeMs() + TIMER_DELAY_MS);
      context.setTimer(context.getTimeMs() + TIMER_DELAY_MS);
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<Long, Long> context) {
      emitResult(TIMER_ROUND, context);
    }

    private static void emitResult(long round, KeyedContext<Long, Long> context) {
      Long key = context.getKey();
      List<Long> rounds = context.getState(LIST).getAll();
      boolean isConsistent = rounds.size() <= 1 && context.getState(MAP).getKeys().equals(rounds);
      for (long other = 1; other < TIMER_ROUND; other++) {
        byte[] blob = new byte[BLOB_BYTES];
        int length = context.getState(BLOBS).read(other, 0, blob, BLOB_BYTES);
        Long mapValue = context.getState(MAP).get(other);
        isConsistent &=
            rounds.contains(other)
                ? Arrays.equals(blob, createBlob(key, other)) && key.equals(mapValue)
                : length < 0 && mapValue == null;
      }
      long storedRound = rounds.isEmpty() ? 0 : rounds.getFirst();
      context.emit(
          encodeResult(
              key,
              round,
              isConsistent ? storedRound : INCONSISTENT_ROUND,
              context.getState(RECENT_COUNT).get()));
    }

    private static byte[] createBlob(long key, long round) {
      byte[] blob = new byte[BLOB_BYTES];
      new SplittableRandom(10 * key + round).nextBytes(blob);
      return blob;
    }
  }
}
