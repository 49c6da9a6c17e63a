package dev.ebb.api;

import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a stage finds the event times of one input's records, and where the late ones go.
 *
 * @param lateTag null if they become dead letters
 */
record RecordTiming<T>(ToLongFunction<T> timeSelector, @Nullable OutputTag<T> lateTag) {
  /** The end of the year 9999. A larger time is in another unit than milliseconds. */
  private static final long MAX_TIME_MS = 253_402_300_799_999L;

  RecordTiming<T> withLateTag(@Nullable OutputTag<T> tag) {
    return new RecordTiming<>(timeSelector, tag);
  }

  long selectTimeMs(T record) {
    long timeMs = timeSelector.applyAsLong(record);
    if (timeMs < 0 || timeMs > MAX_TIME_MS) {
      throw new IllegalArgumentException(
          "event time " + timeMs + " is not in milliseconds from 1970 to 9999");
    }
    return timeMs;
  }

  void rejectLateRecord(T record, long timeMs, KeyedContext<?, ?> context) {
    if (lateTag == null) {
      throw new LateRecordException(timeMs, context.getWatermarkMs());
    }
    context.incrementCounter(LateRecordException.COUNTER_NAME, 1);
    context.emit(lateTag, record);
  }

  Stream<OutputTag<?>> streamLateTags() {
    return Stream.ofNullable(lateTag);
  }
}
