package dev.ebb.api;

import dev.ebb.api.state.MapState;
import java.util.List;
import java.util.function.Function;

/**
 * Emits a record unless it has emitted one with its id less than {@code withinMs} from its time. So
 * each period of that length has at most one time per id.
 *
 * @param times of the emitted records, by their id and period
 * @param ids of the same records, for their removal
 */
record EventTimeDeduplicator<K, T, I>(
    Function<T, I> idSelector,
    RecordTiming<T> timing,
    long withinMs,
    MapState.Descriptor<Pair<I, Long>, Long> times,
    TimeBuffer<I> ids)
    implements EventTimeFunction<K, T, T> {
  @Override
  public void process(T record, KeyedContext<K, T> context) {
    long timeMs = timing.selectTimeMs(record);
    I id = idSelector.apply(record);
    MapState<Pair<I, Long>, Long> state = context.getState(times);
    long period = timeMs / withinMs;
    for (long nearby = period - 1; nearby <= period + 1; nearby++) {
      Long emittedMs = state.get(new Pair<>(id, nearby));
      // An expired time is ignored, so that the outcome does not depend on when it is removed.
      if (emittedMs != null
          && Math.abs(emittedMs - timeMs) < withinMs
          && emittedMs + getRetentionMs() >= context.getWatermarkMs()) {
        context.incrementCounter(Deduplication.COUNTER_NAME, 1);
        return;
      }
    }
    if (timeMs + withinMs <= context.getWatermarkMs()) {
      timing.rejectLateRecord(record, timeMs, context);
      return;
    }
    state.put(new Pair<>(id, period), timeMs);
    ids.addExpiringValue(timeMs, id, getRetentionMs(), context);
    context.emit(record);
  }

  @Override
  public void onTimer(long timerMs, KeyedContext<K, T> context) {
    ids.removeExpiredValues(
        timerMs, getRetentionMs(), throughMs -> removeTimes(throughMs, context), context);
  }

  @Override
  public String describeTiming() {
    return "a deduplication within " + withinMs + " ms of event time";
  }

  @Override
  public boolean delaysOutputs() {
    return false;
  }

  @Override
  public List<OutputTag<?>> listLateTags() {
    return timing.streamLateTags().toList();
  }

  /** A record that is not late may be one period behind the watermark, and its duplicate two. */
  private long getRetentionMs() {
    return 2 * withinMs;
  }

  private void removeTimes(long throughMs, KeyedContext<K, T> context) {
    for (var entry : ids.listEntries(0, throughMs, context)) {
      context
          .getState(times)
          .remove(new Pair<>(entry.getValue(), entry.getKey().timeMs() / withinMs));
    }
  }
}
