package dev.ebb.benchmarks.pipelines;

import static dev.ebb.benchmarks.pipelines.RecordsPipeline.FINAL_TOKEN;

import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Message;
import dev.ebb.api.Stream;
import dev.ebb.api.Window;
import dev.ebb.api.WindowUpdate;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;
import java.time.Duration;

/**
 * The windowed stages of {@link RecordsPipeline}. They number each key's records, and check that
 * each window has counted a range of numbers, and that these ranges leave no gap.
 */
final class RecordWindows {
  private static final Duration SLIDE = Duration.ofSeconds(5);
  private static final Duration MAX_DISORDER = Duration.ofSeconds(2);

  /** Some of a key's records. The other fields are those of the last one. */
  record Span(long first, long last, long count, long timeMs, long digest, boolean isFinal) {
    static final Codec<Span> CODEC = Codecs.ofRecord(Span.class);
    static final Span NONE = new Span(0, 0, 0, 0, 0, false);

    Span mergeWith(Span other) {
      Span later = last > other.last ? this : other;
      return new Span(
          Math.min(first, other.first),
          later.last,
          count + other.count,
          later.timeMs,
          later.digest,
          later.isFinal);
    }
  }

  private static final ValueState.Descriptor<Span> PREVIOUS =
      new ValueState.Descriptor<>("previous", Span.CODEC, Span.NONE);

  private RecordWindows() {}

  static Stream<Message> addStages(Stream<Message> records, int slideCount) {
    return numberRecords(records)
        .window(Windows.sliding(SLIDE.multipliedBy(slideCount), SLIDE), Span::timeMs)
        .aggregate("merge", span -> span, Span::mergeWith, Span.CODEC)
        .process(
            "check",
            (result, context) -> checkWindow(result.window(), result.value(), context),
            Message.CODEC);
  }

  static Stream<Message> addUpdatingStages(Stream<Message> records) {
    return numberRecords(records)
        .window(Windows.tumbling(SLIDE), Span::timeMs)
        .emitEvery(Duration.ofSeconds(1))
        .allowLateness(SLIDE)
        .aggregate("merge", span -> span, Span::mergeWith, Span.CODEC)
        .filter("on-time", update -> update.timing() == WindowUpdate.Timing.ON_TIME)
        .process(
            "check",
            (update, context) -> checkWindow(update.window(), update.value(), context),
            Message.CODEC);
  }

  static KeyedStream<String, Span> numberRecords(Stream<Message> records) {
    return RecordsPipeline.keyRecords(
            records.trackEventTime(
                "time", Message::timestampMs, MAX_DISORDER, Duration.ofSeconds(30)))
        .process("number", RecordWindows::numberRecord, Span.CODEC);
  }

  private static void numberRecord(Message record, KeyedContext<String, Span> context) {
    ValueState<Span> state = context.getState(PREVIOUS);
    Span previous = state.get();
    if (previous.isFinal) {
      return; // It only advances the watermark.
    }
    long token = RecordsPipeline.readToken(record);
    boolean isFinal = token == FINAL_TOKEN;
    var span =
        new Span(
            previous.last + 1,
            previous.last + 1,
            1,
            Math.max(previous.timeMs, record.timestampMs()),
            isFinal ? previous.digest : RecordsPipeline.foldToken(previous.digest, token),
            isFinal);
    state.set(span);
    context.emit(span);
  }

  private static void checkWindow(Window window, Span span, KeyedContext<String, Message> context) {
    ValueState<Span> state = context.getState(PREVIOUS);
    Span previous = state.get();
    boolean overlapsPrevious = previous.timeMs >= window.startMs();
    RecordsPipeline.requireExpected(
        span.count == span.last - span.first + 1
            && span.timeMs < window.endMs()
            && (overlapsPrevious ? span.first <= previous.last : span.first == previous.last + 1),
        "the window");
    state.set(span);
    if (span.isFinal && !previous.isFinal) {
      RecordsPipeline.emitDigest(span.digest, context);
    }
  }
}
