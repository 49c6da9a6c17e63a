package dev.ebb.simulated.workload;

import static dev.ebb.simulated.cluster.Checks.require;

import dev.ebb.api.Context;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.Message;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;
import java.time.Duration;

/**
 * Expands some events into large records, so that a block yields several slices, and a fault fills
 * the inboxes and outboxes until slices and batches are refused. No watermark may overtake the
 * records that wait.
 */
public final class BackpressureWorkload implements Workload {
  private static final int PART_COUNT = 3;
  private static final Bytes PADDING = Bytes.wrap(new byte[130 << 10]);

  private record Part(Event event, Bytes padding) {}

  private static final Codec<Part> PART_CODEC = Codecs.ofRecord(Part.class);
  private static final ValueState.Descriptor<Long> PART_TOTAL =
      new ValueState.Descriptor<>("parts", Codecs.LONG, 0L);

  private final SequenceChecker results = new SequenceChecker(_ -> true);

  @Override
  public void defineStages(Stream<Event> events) {
    events
        .flatMap("stamp", BackpressureWorkload::stampEvent, Event.CODEC)
        .trackEventTime("time", Event::witness, Duration.ZERO, Duration.ofDays(1))
        .keyBy(Event::key, KeyType.INT)
        .flatMap("expand", BackpressureWorkload::expandEvent, PART_CODEC)
        .keyBy(part -> "key-" + part.event().key(), KeyType.STRING)
        .process("assemble", new Assembler(), Event.CODEC)
        .sinkTo("results", Event::toMessage);
  }

  @Override
  public void verifyOutput(String topic, Message message) {
    require(topic.equals("results"), "unexpected record in %s: %s", topic, message);
    Event event = Event.fromMessage(message);
    results.verifyNext(event);
    require(event.hash() == PART_COUNT * (event.sequence() + 1L), "wrong part count in %s", event);
  }

  @Override
  public boolean isComplete(int[] sentCounts) {
    return results.isComplete(sentCounts);
  }

  private static void stampEvent(Event event, Context<Event> context) {
    context.emit(event.withValues(event.hash(), context.getTimeMs()));
  }

  /** Only the busiest key is padded, so that its tasks fill up while the others go on. */
  private static void expandEvent(Event event, Context<Part> context) {
    for (int index = 1; index <= PART_COUNT; index++) {
      context.emit(
          new Part(
              event.withValues(index, event.witness()), event.key() == 0 ? PADDING : Bytes.EMPTY));
    }
  }

  private record Assembler() implements KeyedProcessFunction<String, Part, Event> {
    @Override
    public boolean usesEventTime() {
      return true;
    }

    @Override
    public void process(Part part, KeyedContext<String, Event> context) {
      require(
          context.getWatermarkMs() <= part.event().witness(),
          "a watermark has overtaken %s",
          part.event());
      ValueState<Long> total = context.getState(PART_TOTAL);
      total.set(total.get() + 1);
      if (part.event().hash() == PART_COUNT) {
        context.emit(part.event().withValues(total.get(), context.getRandom().nextLong()));
      }
    }
  }
}
