package dev.ebb.api;

import dev.ebb.api.codec.Codec;
import java.time.Duration;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A node of a {@link Pipeline}, as the engine sees it. {@link Stream} has checked the record types,
 * so they are erased here.
 *
 * @param name for a source or a sink, the name of its topic
 * @param keyType null if the stage's input is not keyed
 * @param stopsOnException see {@link Pipeline#stopOnException}
 */
public record Stage(
    int index,
    String name,
    Operation operation,
    List<Input> inputs,
    @Nullable KeyType<Object> keyType,
    boolean stopsOnException) {
  /** What {@link #describeTiming} returns for a stage that does not use event time. */
  public static final String TASK_TIMING = "task time";

  /** What a stage does with its records. */
  public sealed interface Operation {}

  /** See {@link Pipeline#readFrom}. */
  public record Source() implements Operation {}

  /** See {@link Stream#flatMap}. */
  public record FlatMap(FlatMapFunction<Object, Object> function) implements Operation {}

  /** See {@link KeyedStream#process}. */
  public record KeyedProcess(KeyedProcessFunction<Object, Object, Object> function)
      implements Operation {}

  /** The function of a {@link KeyedProcess} that may aggregate windows. */
  public interface WindowProvider {
    @Nullable Windows windows();

    /** Continues after the timer at {@code endMs} has failed, and its call has been undone. */
    void skipWindow(long endMs, KeyedContext<?, ?> context);
  }

  /** The function of a {@link KeyedProcess} that says more about its use of time. */
  public interface TimingProvider {
    /** See {@link Stage#describeTiming}. */
    String describeTiming();

    /** Returns whether it is no window, and rejects records by their own times as late. */
    default boolean rejectsByRecordTime() {
      return false;
    }

    /** See {@link Stage#storesInputs}. */
    default boolean storesInputs() {
      return false;
    }

    /** See {@link Stage#delaysOutputs}. */
    default boolean delaysOutputs() {
      return true;
    }

    /** Returns false if its timers only delete state. */
    default boolean emitsFromTimers() {
      return true;
    }

    /** Returns whether it is a window that takes records for some time after its end. */
    default boolean allowsLateness() {
      return false;
    }

    /** Returns how far the event times in its outputs may precede the watermark. */
    default long getOutputDelayMs() {
      return 0;
    }
  }

  /** The function of a {@link KeyedProcess} that may be a {@link KeyedStream#join}. */
  public interface JoinProvider {
    boolean isJoin();
  }

  /** The function of a {@link KeyedProcess} that may compare its records' send times. */
  public interface SendTimeProvider {
    /** The name of its map that expires by the time that its inputs have confirmed. */
    String STATE_NAME = "sent";

    /** See {@link Stage#getComparedPeriodMs}. */
    long getComparedPeriodMs();
  }

  /** When a record was sent and has arrived, in task time. */
  public interface RecordTimes {
    long NO_CLOCK_ID = 0;

    /** Returns when it has reached its topic, or when a timer or a call's result has caused it. */
    long arrivalTimeMs();

    /** Returns for how long the cluster had held it back by then, or 0 if that is unknown. */
    long ageMs();

    /** Only the send times of equal ids are comparable, and none of {@link #NO_CLOCK_ID}. */
    long clockId();

    /** Returns whether its sender cannot have been blocked during the period before it. */
    boolean isContinuous();

    default long getSendTimeMs() {
      return arrivalTimeMs() - ageMs();
    }
  }

  /** What the engine's {@link KeyedContext} offers a {@link SendTimeProvider}. */
  public interface SendTimeContext {
    RecordTimes getRecordTimes();

    /** Returns the send time up to which the stage has had all records. */
    long getConfirmedTimeMs();

    /** Returns whether the stage may have used the map {@code stateName} in this task. */
    boolean hasUsedMap(String stateName);
  }

  /**
   * What the engine's {@link KeyedContext} offers a {@link WindowProvider}, so that the idempotency
   * keys after a window do not depend on the order of its records.
   */
  public interface WindowTimerContext {
    /** Counts the current record among those that have set the existing timer at {@code timeMs}. */
    void shareTimer(long timeMs);

    /** Deletes the timer at {@code fromMs}, and counts its records for the one at {@code toMs}. */
    void moveTimer(long fromMs, long toMs);
  }

  /** See {@link Stream#combine}. */
  public record Combine(
      Function<Object, Object> groupSelector, BinaryOperator<Object> merger, Duration maxDelay)
      implements Operation {}

  /** See {@link Stream#trackEventTime}. */
  public record EventTime(ToLongFunction<Object> timeSelector, EventTimeSettings settings)
      implements Operation {}

  /**
   * See {@link Stream#lookUp}.
   *
   * @param updates not among the stage's inputs, since they go to all its tasks
   * @param views null if the function reads the table as a map
   */
  public record Lookup(
      LookupFunction<Object, Object, Object> function, Input updates, @Nullable DerivedViews views)
      implements Operation {}

  /** See {@link KeyedStream#mapAsync}. */
  public record AsyncMap(
      AsyncFunction<Object, Object> function, long timeoutMs, int capacity, Codec<Object> codec)
      implements Operation {}

  /** See {@link Stream#sinkTo}. */
  public record Sink(Function<Object, Message> formatter) implements Operation {}

  /**
   * One output of an earlier stage, and how its records reach this one.
   *
   * @param tag null for the main output
   * @param keySelector null if records keep their key
   */
  public record Input(
      int upstreamIndex,
      @Nullable OutputTag<?> tag,
      Codec<Object> codec,
      @Nullable Function<Object, Object> keySelector,
      boolean startsNewChain) {
    static Input of(Stage upstream, @Nullable OutputTag<?> tag, Codec<?> codec) {
      return new Input(upstream.index(), tag, eraseType(codec), null, false);
    }
  }

  /** Returns whether this stage is a source or a sink. */
  public boolean isTopic() {
    return operation instanceof Source || operation instanceof Sink;
  }

  /** Returns whether each output is an input, wraps one, or merges several of the same type. */
  public boolean forwardsInput() {
    return operation instanceof FlatMap(ForwardingFunction<?, ?> _)
        || operation instanceof EventTime
        || operation instanceof Combine;
  }

  /** Returns whether this stage's timers follow the watermark. */
  public boolean usesEventTime() {
    return operation instanceof KeyedProcess(var function) && function.usesEventTime();
  }

  /** Returns whether this stage's state expires by the time that its inputs have confirmed. */
  public boolean isJoin() {
    return operation instanceof KeyedProcess(Object function)
        && function instanceof JoinProvider provider
        && provider.isJoin();
  }

  /** Returns the period within which this stage compares send times, or 0 if it does not. */
  public long getComparedPeriodMs() {
    return operation instanceof KeyedProcess(Object function)
            && function instanceof SendTimeProvider provider
        ? provider.getComparedPeriodMs()
        : 0;
  }

  /** Returns null unless this stage is a table. */
  public @Nullable TableFunction findTable() {
    return operation instanceof KeyedProcess(TableFunction table) ? table : null;
  }

  /** Returns null unless this stage aggregates windows. */
  public @Nullable Windows findWindows() {
    return operation instanceof KeyedProcess(Object function)
            && function instanceof WindowProvider provider
        ? provider.windows()
        : null;
  }

  /** Returns what the times of this stage's timers mean, which a new version must not change. */
  public String describeTiming() {
    if (operation instanceof KeyedProcess(Object function)
        && function instanceof TimingProvider provider) {
      return provider.describeTiming();
    }
    return usesEventTime() ? "event time" : TASK_TIMING;
  }

  /** Returns whether this stage encodes its inputs with their streams' codecs, to keep them. */
  public boolean storesInputs() {
    return operation instanceof AsyncMap
        || isJoin()
        || (operation instanceof KeyedProcess(Object function)
            && function instanceof TimingProvider provider
            && provider.storesInputs());
  }

  /** See {@link TimingProvider#rejectsByRecordTime}. */
  public boolean rejectsByRecordTime() {
    return operation instanceof KeyedProcess(Object function)
        && function instanceof TimingProvider provider
        && provider.rejectsByRecordTime();
  }

  /** Returns whether this stage uses event time, and may emit what earlier records have left. */
  public boolean delaysOutputs() {
    return usesEventTime()
        && !(operation instanceof KeyedProcess(Object function)
            && function instanceof TimingProvider provider
            && !provider.delaysOutputs());
  }

  /** See {@link TimingProvider#emitsFromTimers}. */
  public boolean emitsFromTimers() {
    return !(operation instanceof KeyedProcess(Object function)
        && function instanceof TimingProvider provider
        && !provider.emitsFromTimers());
  }

  /** See {@link TimingProvider#allowsLateness}. */
  public boolean allowsLateness() {
    return operation instanceof KeyedProcess(Object function)
        && function instanceof TimingProvider provider
        && provider.allowsLateness();
  }

  /** See {@link TimingProvider#getOutputDelayMs}. */
  public long getOutputDelayMs() {
    return operation instanceof KeyedProcess(Object function)
            && function instanceof TimingProvider provider
        ? provider.getOutputDelayMs()
        : 0;
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals", "NullAway"}) // Null stays null.
  static <T> T eraseType(@Nullable Object typed) {
    return (T) typed;
  }
}
