package dev.ebb.api;

import static dev.ebb.api.InvalidPipelineException.requireArgument;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.MapState;
import java.time.Duration;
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

  /** Its state expires by the task's time. The clock of joins lags, which would drop records. */
  record ArrivalDeduplicator<K, T, I>(
      Function<T, I> idSelector, MapState.Descriptor<I, Boolean> seen)
      implements KeyedProcessFunction<K, T, T> {
    @Override
    public void process(T record, KeyedContext<K, T> context) {
      I id = idSelector.apply(record);
      MapState<I, Boolean> state = context.getState(seen);
      if (state.get(id) == null) {
        state.put(id, true);
        context.emit(record);
      } else {
        context.incrementCounter(COUNTER_NAME, 1);
      }
    }
  }
}
