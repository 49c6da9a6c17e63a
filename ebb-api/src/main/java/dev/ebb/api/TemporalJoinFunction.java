package dev.ebb.api;

import dev.ebb.api.state.SortedMapState;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds each record until the watermark has passed it, and each version until it has passed the
 * next one. Each has a timer for the millisecond after its time.
 *
 * @param versions by the start of their validity, each in a list that is empty for a deletion
 */
record TemporalJoinFunction<K, L, R>(
    RecordTiming<L> recordTiming,
    RecordTiming<R> versionTiming,
    Predicate<R> deletionTest,
    boolean isOuter,
    TimeBuffer<L> pending,
    SortedMapState.Descriptor<Long, List<R>> versions)
    implements EventTimeFunction<K, Either, Pair<L, @Nullable R>> {
  /** A deletion stays that long, so that an older version that is late cannot undo it. */
  private static final long DELETION_RETENTION_MS = Duration.ofDays(1).toMillis();

  @Override
  public boolean storesInputs() {
    return true;
  }

  @Override
  public void process(Either either, KeyedContext<K, Pair<L, @Nullable R>> context) {
    if (either.isLeft()) {
      addRecord(Stage.eraseType(either.record()), context);
    } else {
      addVersion(Stage.eraseType(either.record()), context);
    }
  }

  @Override
  public void onTimer(long timerMs, KeyedContext<K, Pair<L, @Nullable R>> context) {
    long timeMs = timerMs - 1;
    var records = pending.listEntries(timeMs, timeMs, context);
    pending.removeValues(timeMs, timeMs, context);
    // The records of a failed timer keep their version, for the replay of its dead letter.
    long neededMs = Math.min(timeMs, pending.getFirstTimeMs(context));
    SortedMapState<Long, List<R>> state = context.getState(versions);
    Long versionMs = state.getFloorKey(timeMs);
    R version = versionMs == null || records.isEmpty() ? null : findVersion(state, versionMs);
    if (version != null || isOuter) {
      records.forEach(entry -> context.emit(new Pair<L, @Nullable R>(entry.getValue(), version)));
    } else if (!records.isEmpty()) {
      context.incrementCounter("unmatched-records", records.size());
    }
    Long oldestMs = neededMs == timeMs ? versionMs : state.getFloorKey(neededMs);
    if (oldestMs != null) {
      boolean isExpiredDeletion =
          oldestMs + DELETION_RETENTION_MS <= neededMs
              && version == null
              && findVersion(state, oldestMs) == null;
      state.removeRange(0L, isExpiredDeletion ? oldestMs + 1 : oldestMs);
    }
  }

  @Override
  public String describeTiming() {
    return "a temporal join";
  }

  @Override
  public List<OutputTag<?>> listLateTags() {
    return recordTiming.streamLateTags().toList();
  }

  private void addRecord(L record, KeyedContext<K, ?> context) {
    long timeMs = recordTiming.selectTimeMs(record);
    if (timeMs < context.getWatermarkMs()) {
      recordTiming.rejectLateRecord(record, timeMs, context);
      return;
    }
    pending.addValue(timeMs, record, context);
    context.setTimer(timeMs + 1);
  }

  private void addVersion(R version, KeyedContext<K, ?> context) {
    long timeMs = versionTiming.selectTimeMs(version);
    long watermarkMs = context.getWatermarkMs();
    if (timeMs < watermarkMs) {
      context.incrementCounter(LateRecordException.COUNTER_NAME, 1);
    }
    boolean isDeletion = deletionTest.test(version);
    context.getState(versions).put(timeMs, isDeletion ? List.of() : List.of(version));
    context.setTimer(Math.max(timeMs + 1, watermarkMs));
    if (isDeletion) {
      context.setTimer(timeMs + DELETION_RETENTION_MS + 1);
    }
  }

  private @Nullable R findVersion(SortedMapState<Long, List<R>> state, long versionMs) {
    List<R> version = Objects.requireNonNull(state.get(versionMs));
    return version.isEmpty() ? null : version.getFirst();
  }
}
