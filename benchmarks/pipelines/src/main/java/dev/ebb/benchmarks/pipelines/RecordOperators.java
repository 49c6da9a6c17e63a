package dev.ebb.benchmarks.pipelines;

import dev.ebb.api.Context;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Message;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;
import dev.ebb.benchmarks.pipelines.RecordWindows.Span;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The stages of {@link RecordsPipeline} that pass each key's numbered records through one operator,
 * and check that each comes out once and in order.
 */
final class RecordOperators {
  /** One in this many records is also a duplicate, a version, or the right input of a join. */
  private static final int SAMPLE_PERIOD = 8;

  private static final Duration RETENTION = Duration.ofSeconds(4);
  private static final ValueState.Descriptor<Long> LAST_NUMBER =
      new ValueState.Descriptor<>("last-number", Codecs.LONG, 0L);

  private RecordOperators() {}

  static Stream<Message> addStages(
      Stream<Message> records, UnaryOperator<KeyedStream<String, Span>> operator) {
    return operator
        .apply(RecordWindows.numberRecords(records))
        .process("check", RecordOperators::checkOrder, Message.CODEC);
  }

  /** Odd and even times never pair, so the output does not grow with the records of a key. */
  static KeyedStream<String, Span> joinIntervals(KeyedStream<String, Span> spans) {
    return spans
        .intervalJoin(
            sampleSpans(spans), span -> span.timeMs() | 1, span -> (span.timeMs() | 1) + 1)
        .between(RETENTION, RETENTION)
        .leftJoin("join", (left, right) -> checkPair(left, right == null), Span.CODEC);
  }

  static KeyedStream<String, Span> joinVersions(KeyedStream<String, Span> spans) {
    return spans
        .temporalJoin(sampleSpans(spans), Span::timeMs, Span::timeMs)
        .leftJoin(
            "join", (left, version) -> checkPair(left, isVersionOf(left, version)), Span.CODEC);
  }

  static KeyedStream<String, Span> deduplicate(
      KeyedStream<String, Span> spans, boolean usesEventTime) {
    var deduplication =
        spans
            .flatMap("repeat", RecordOperators::repeatSample, Span.CODEC)
            .deduplicate(RETENTION)
            .byId(Span::last, Codecs.LONG);
    return (usesEventTime ? deduplication.inEventTime(Span::timeMs) : deduplication)
        .keepFirst("unique");
  }

  /** The call returns at once, so all cost is the engine's. */
  static KeyedStream<String, Span> callService(KeyedStream<String, Span> spans) {
    return spans.mapAsync(
        "call",
        (span, _) -> CompletableFuture.completedFuture(span),
        Duration.ofMinutes(1),
        100,
        Span.CODEC);
  }

  private static KeyedStream<String, Span> sampleSpans(KeyedStream<String, Span> spans) {
    return spans.filter("sample", RecordOperators::isSample);
  }

  private static boolean isSample(Span span) {
    return span.last() % SAMPLE_PERIOD == 0;
  }

  private static void repeatSample(Span span, Context<Span> context) {
    context.emit(span);
    if (isSample(span)) {
      context.emit(span);
    }
  }

  private static boolean isVersionOf(Span span, @Nullable Span version) {
    return version == null
        ? span.last() < SAMPLE_PERIOD
        : version.timeMs() <= span.timeMs() && version.last() > span.last() - SAMPLE_PERIOD;
  }

  private static Span checkPair(Span left, boolean isExpected) {
    RecordsPipeline.requireExpected(isExpected, "the pair");
    return left;
  }

  private static void checkOrder(Span span, KeyedContext<String, Message> context) {
    ValueState<Long> lastNumber = context.getState(LAST_NUMBER);
    RecordsPipeline.requireExpected(span.last() == lastNumber.get() + 1, "the operator's output");
    lastNumber.set(span.last());
    if (span.isFinal()) {
      RecordsPipeline.emitDigest(span.digest(), context);
    }
  }
}
