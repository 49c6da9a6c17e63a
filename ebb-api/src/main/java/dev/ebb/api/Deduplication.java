package dev.ebb.api;

import static dev.ebb.api.InvalidPipelineException.requireArgument;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.MapState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The settings of a {@link KeyedStream#deduplicate}, before {@link #keepFirst} adds its stage. */
public final class Deduplication<K, T> {
  /** The counter of the records that a stage has dropped. */
  static final String COUNTER_NAME = "duplicates";

  private record Identity<T, I>(Function<T, I> selector, Codec<I> codec) {}

  private final KeyedStream<K, T> stream;
  private final Duration within;
  private final Identity<T, ?> identity;

  /** Null unless the stage goes by event time. */
  private final @Nullable RecordTiming<T> timing;

  private final @Nullable OutputTag<T> lateTag;

  Deduplication(KeyedStream<K, T> stream, Duration within) {
    this(stream, within, new Identity<T, Boolean>(_ -> true, Codecs.BOOLEAN), null, null);
  }

  private Deduplication(
      KeyedStream<K, T> stream,
      Duration within,
      Identity<T, ?> identity,
      @Nullable RecordTiming<T> timing,
      @Nullable OutputTag<T> lateTag) {
    this.stream = stream;
    this.within = within;
    this.identity = identity;
    this.timing = timing;
    this.lateTag = lateTag;
  }

  /** Takes two records for duplicates only if they have the same id, besides the same key. */
  public <I> Deduplication<K, T> byId(Function<T, I> idSelector, Codec<I> idCodec) {
    return new Deduplication<>(
        stream, within, new Identity<>(idSelector, idCodec), timing, lateTag);
  }

  /**
   * Compares event times instead of arrivals, in both directions. A record is late if the watermark
   * has passed it by the whole period, unless it is a known duplicate.
   */
  public Deduplication<K, T> inEventTime(ToLongFunction<T> timeSelector) {
    return new Deduplication<>(
        stream, within, identity, new RecordTiming<>(timeSelector, null), lateTag);
  }

  /** Sends late records to a side output of the stage. They otherwise become dead letters. */
  public Deduplication<K, T> sendLateTo(OutputTag<T> tag) {
    return new Deduplication<>(stream, within, identity, timing, tag);
  }

  /**
   * Adds a stage that emits each record at once, unless it has emitted a duplicate of it. It counts
   * the others in {@code duplicates}. They do not extend the period.
   */
  public KeyedStream<K, T> keepFirst(String name) {
    return stream.process(name, createFunction(name, identity), stream.getCodec());
  }

  private <I> KeyedProcessFunction<K, T, T> createFunction(String name, Identity<T, I> ids) {
    long withinMs = Durations.requireMillis(name, "within", within, 1);
    requireArgument(name, "idSelector", ids.selector);
    requireArgument(name, "idCodec", ids.codec);
    if (timing == null) {
      if (lateTag != null) {
        throw new InvalidPipelineException(
            "stage '" + name + "' has no late records for sendLateTo without inEventTime");
      }
      return new ArrivalDeduplicator<>(
          ids.selector,
          withinMs,
          new MapState.Descriptor<>(
                  Stage.SendTimeProvider.STATE_NAME,
                  ids.codec,
                  Codecs.ofList(Codecs.ofRecord(Emission.class)))
              .withTtl(within),
          new MapState.Descriptor<>("seen", ids.codec, Codecs.BOOLEAN).withTtl(within));
    }
    requireArgument(name, "timeSelector", timing.timeSelector());
    return new EventTimeDeduplicator<>(
        ids.selector,
        timing.withLateTag(lateTag),
        withinMs,
        new MapState.Descriptor<>(
            "times", Pair.createCodec("id", ids.codec, "period", Codecs.LONG), Codecs.LONG),
        TimeBuffer.create("ids", ids.codec));
  }

  /** The times of a record that has reached the stage {@code delayMs} after its arrival. */
  record Emission(long arrivalTimeMs, long ageMs, long clockId, boolean isContinuous, long delayMs)
      implements Stage.RecordTimes {
    /** A record that takes longer from its sender to the stage was held back. */
    private static final long MAX_LATENCY_MS = 500;

    static Emission create(Stage.RecordTimes times, long nowMs) {
      return new Emission(
          times.arrivalTimeMs(),
          times.ageMs(),
          times.clockId(),
          times.isContinuous(),
          nowMs - times.arrivalTimeMs());
    }

    long getTaskTimeMs() {
      return arrivalTimeMs + delayMs;
    }

    /**
     * The task's times decide, unless the earlier times refute them. Those of a blocked sender
     * overstate its records' distance, so only a continuous one's can separate two records.
     */
    boolean isWithin(long withinMs, Emission other) {
      boolean isCloseInTask = Math.abs(getTaskTimeMs() - other.getTaskTimeMs()) < withinMs;
      if (!isHeldBack() && !other.isHeldBack()) {
        return isCloseInTask;
      }
      if (clockId == NO_CLOCK_ID || clockId != other.clockId) {
        long earliestMs = Math.min(getSendTimeMs(), other.getSendTimeMs());
        return isCloseInTask
            || Math.max(arrivalTimeMs, other.arrivalTimeMs) - earliestMs < withinMs;
      }
      long distanceMs = getSendTimeMs() - other.getSendTimeMs();
      Emission later = distanceMs > 0 ? this : other;
      return Math.abs(distanceMs) < withinMs || (isCloseInTask && !later.isContinuous);
    }

    private boolean isHeldBack() {
      return ageMs + delayMs > MAX_LATENCY_MS;
    }
  }

  /**
   * Compares send times, and keeps them until its inputs have confirmed the end of their period.
   *
   * @param emissions an id has several only while an input is held back.
   * @param seen the ids that earlier revisions have emitted
   */
  record ArrivalDeduplicator<K, T, I>(
      Function<T, I> idSelector,
      long withinMs,
      MapState.Descriptor<I, List<Emission>> emissions,
      MapState.Descriptor<I, Boolean> seen)
      implements KeyedProcessFunction<K, T, T>, Stage.SendTimeProvider {
    /** Bounds the cost of a record while another input stays behind for many periods. */
    private static final int MAX_TIME_COUNT = 256;

    @Override
    public long getComparedPeriodMs() {
      return withinMs;
    }

    @Override
    public void process(T record, KeyedContext<K, T> context) {
      I id = idSelector.apply(record);
      boolean isFirst =
          context instanceof Stage.SendTimeContext times
              ? tryAddSendTime(id, times, context)
              : tryMarkSeen(id, context.getState(seen));
      if (isFirst) {
        context.emit(record);
      } else {
        context.incrementCounter(COUNTER_NAME, 1);
      }
    }

    private boolean tryAddSendTime(I id, Stage.SendTimeContext times, KeyedContext<K, T> context) {
      MapState<I, List<Emission>> state = context.getState(emissions);
      List<Emission> earlier = state.get(id);
      Emission added = Emission.create(times.getRecordTimes(), context.getTimeMs());
      if (earlier == null) {
        if (times.hasUsedMap(seen.name()) && context.getState(seen).get(id) != null) {
          return false;
        }
        state.put(id, List.of(added));
        return true;
      }
      var kept = new ArrayList<Emission>();
      for (Emission emission : earlier) {
        if (emission.isWithin(withinMs, added)) {
          return false;
        }
        if (times.getConfirmedTimeMs() - emission.getTaskTimeMs() < withinMs
            && kept.size() < MAX_TIME_COUNT) {
          kept.add(emission);
        }
      }
      kept.addFirst(added);
      state.put(id, kept);
      return true;
    }

    private boolean tryMarkSeen(I id, MapState<I, Boolean> state) {
      boolean isFirst = state.get(id) == null;
      if (isFirst) {
        state.put(id, true);
      }
      return isFirst;
    }
  }
}
