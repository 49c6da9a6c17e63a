package dev.ebb.benchmarks.pipelines;

import static dev.ebb.benchmarks.pipelines.RecordsPipeline.FINAL_TOKEN;
import static dev.ebb.benchmarks.pipelines.RecordsPipeline.readToken;
import static dev.ebb.benchmarks.pipelines.RecordsPipeline.requireExpected;

import dev.ebb.api.KeyedContext;
import dev.ebb.api.Message;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import java.time.Duration;
import java.util.Objects;

/** Stages of {@link RecordsPipeline} that write one state per record, and check what it holds. */
final class CheckedStates {
  private static final Duration TTL = Duration.ofSeconds(10);
  private static final int MAP_SIZE = 8;
  private static final int RECORDS_PER_CHECK = 16;

  /** The sample is a token that was written at {@code sampleTimeMs}. */
  private record Progress(long digest, long count, long sampleToken, long sampleTimeMs) {
    boolean isSampleAlive(KeyedContext<?, ?> context) {
      return context.getTimeMs() < sampleTimeMs + TTL.toMillis();
    }
  }

  private static final ValueState.Descriptor<Progress> PROGRESS =
      new ValueState.Descriptor<>(
          "progress", Codecs.ofRecord(Progress.class), new Progress(0, 0, 0, 0));
  private static final MapState.Descriptor<Long, Long> COUNTS =
      new MapState.Descriptor<>("counts", Codecs.LONG, Codecs.LONG);
  private static final ValueState.Descriptor<Long> LAST_TOKEN =
      new ValueState.Descriptor<>("last-token", Codecs.LONG, 0L).withTtl(TTL);
  private static final MapState.Descriptor<Long, Long> RECENT_TOKENS =
      new MapState.Descriptor<>("recent-tokens", Codecs.LONG, Codecs.LONG).withTtl(TTL);
  private static final ListState.Descriptor<Long> RECENT_TIMES =
      new ListState.Descriptor<>("recent-times", Codecs.LONG).withTtl(TTL);

  private CheckedStates() {}

  static void countInMap(Message record, KeyedContext<String, Message> context) {
    long token = readToken(record);
    MapState<Long, Long> counts = context.getState(COUNTS);
    Progress progress = context.getState(PROGRESS).get();
    if (token == FINAL_TOKEN) {
      long total = counts.getKeys().stream().mapToLong(key -> getCount(counts, key)).sum();
      requireExpected(total == progress.count, "the map");
    }
    counts.put(token % MAP_SIZE, getCount(counts, token % MAP_SIZE) + 1);
    storeProgress(progress, token, /* isSample= */ false, context);
  }

  static void writeExpiringValue(Message record, KeyedContext<String, Message> context) {
    ValueState<Long> lastToken = context.getState(LAST_TOKEN);
    Progress progress = context.getState(PROGRESS).get();
    requireExpected(
        lastToken.get() == (progress.isSampleAlive(context) ? progress.sampleToken : 0),
        "the value");
    lastToken.set(readToken(record));
    storeProgress(progress, readToken(record), /* isSample= */ true, context);
  }

  static void addExpiringMapping(Message record, KeyedContext<String, Message> context) {
    long token = readToken(record);
    MapState<Long, Long> tokens = context.getState(RECENT_TOKENS);
    Progress progress = context.getState(PROGRESS).get();
    boolean isChecked = progress.count % RECORDS_PER_CHECK == 0;
    boolean isAlive = progress.isSampleAlive(context);
    if (isChecked) {
      requireExpected((tokens.get(progress.sampleToken) != null) == isAlive, "the map");
    }
    tokens.put(token, 1L);
    storeProgress(
        progress, token, token == progress.sampleToken || (isChecked && !isAlive), context);
  }

  static void addExpiringElement(Message record, KeyedContext<String, Message> context) {
    ListState<Long> times = context.getState(RECENT_TIMES);
    Progress progress = context.getState(PROGRESS).get();
    times.add(context.getTimeMs());
    boolean isAlive = progress.isSampleAlive(context);
    if (progress.count % RECORDS_PER_CHECK == 0) {
      long firstTimeMs = times.get(0);
      requireExpected(
          context.getTimeMs() < firstTimeMs + TTL.toMillis()
              && (!isAlive || firstTimeMs <= progress.sampleTimeMs),
          "the list");
    }
    storeProgress(progress, readToken(record), !isAlive, context);
  }

  private static long getCount(MapState<Long, Long> counts, long key) {
    return Objects.requireNonNullElse(counts.get(key), 0L);
  }

  private static void storeProgress(
      Progress progress, long token, boolean isSample, KeyedContext<String, Message> context) {
    if (token == FINAL_TOKEN) {
      RecordsPipeline.emitDigest(progress.digest, context);
      return;
    }
    context
        .getState(PROGRESS)
        .set(
            new Progress(
                RecordsPipeline.foldToken(progress.digest, token),
                progress.count + 1,
                isSample ? token : progress.sampleToken,
                isSample ? context.getTimeMs() : progress.sampleTimeMs));
  }
}
