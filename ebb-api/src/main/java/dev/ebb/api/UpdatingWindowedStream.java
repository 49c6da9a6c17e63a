package dev.ebb.api;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.SortedMapState;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/** A {@link WindowedStream} whose windows may each emit several {@link WindowUpdate}s. */
public final class UpdatingWindowedStream<K, T> {
  private final WindowedStream<K, T> windowed;
  private final Duration lateness;
  private final boolean emitsEarly;
  private final Duration interval;

  UpdatingWindowedStream(WindowedStream<K, T> windowed) {
    this(windowed, Duration.ZERO, /* emitsEarly= */ false, Duration.ZERO);
  }

  private UpdatingWindowedStream(
      WindowedStream<K, T> windowed, Duration lateness, boolean emitsEarly, Duration interval) {
    this.windowed = windowed;
    this.lateness = lateness;
    this.emitsEarly = emitsEarly;
    this.interval = interval;
  }

  /** See {@link WindowedStream#allowLateness}. */
  public UpdatingWindowedStream<K, T> allowLateness(Duration newLateness) {
    return new UpdatingWindowedStream<>(windowed, newLateness, emitsEarly, interval);
  }

  /** See {@link WindowedStream#emitEvery}. */
  public UpdatingWindowedStream<K, T> emitEvery(Duration newInterval) {
    return new UpdatingWindowedStream<>(windowed, lateness, /* emitsEarly= */ true, newInterval);
  }

  /** See {@link WindowedStream#sendLateTo}. */
  public UpdatingWindowedStream<K, T> sendLateTo(OutputTag<T> tag) {
    return new UpdatingWindowedStream<>(windowed.sendLateTo(tag), lateness, emitsEarly, interval);
  }

  /** Like {@link WindowedStream#aggregate}. A record is merged into each of its windows. */
  public <A> KeyedStream<K, WindowUpdate<K, A>> aggregate(
      String name, Function<T, A> mapper, BinaryOperator<A> merger, Codec<A> codec) {
    windowed.validateArguments(name, mapper, merger, codec);
    boolean isSession = windowed.windows instanceof Windows.Sessions;
    var function =
        new UpdatingWindowFunction<K, T, A>(
            windowed.windows,
            windowed.timing,
            Durations.requireMillis(name, "lateness", lateness, 0),
            emitsEarly ? Durations.requireMillis(name, "emitEvery interval", interval, 1) : 0,
            mapper,
            merger,
            new SortedMapState.Descriptor<>(
                "windows",
                Codecs.LONG,
                Pair.createCodec(
                    "status",
                    Codecs.ofRecord(UpdatingWindowFunction.Status.class),
                    "aggregate",
                    codec)),
            isSession
                ? Optional.of(
                    new SortedMapState.Descriptor<>(
                        "replaced", Codecs.LONG, WindowUpdate.WINDOWS_CODEC))
                : Optional.empty());
    KeyedStream<K, T> stream = windowed.stream;
    return stream.process(
        name, function, WindowUpdate.createCodec(stream.getKeyType().codec(), codec, isSession));
  }
}
