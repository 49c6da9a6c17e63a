package dev.ebb.simulated.workload;

import static dev.ebb.simulated.cluster.Checks.require;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.Message;
import dev.ebb.api.Stream;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/**
 * Multiplies each event, and sends the copies through two shuffles over many keys, so that every
 * task of a large cluster sends to every task of the next chain. A sample of them is output.
 */
public final class ShuffleWorkload implements Workload {
  private static final int SAMPLE_PERIOD = 64;
  private static final int SHUFFLE_KEY_COUNT = 100_000;

  private final int copyCount;
  private final Set<Event> outputs = new HashSet<>();

  /** Makes {@code copyCount} copies of each event. */
  public ShuffleWorkload(int copyCount) {
    this.copyCount = copyCount;
  }

  @Override
  public void defineStages(Stream<Event> events) {
    events
        .keyBy(Event::key, KeyType.INT)
        .process("multiply", this::emitCopies, Event.CODEC)
        .keyBy(event -> computeKey(event, 1), KeyType.INT)
        .process("forward", (event, context) -> context.emit(event), Event.CODEC)
        .keyBy(event -> computeKey(event, 2), KeyType.INT)
        .process("sample", ShuffleWorkload::emitSample, Event.CODEC)
        .sinkTo("results", Event::toMessage);
  }

  @Override
  public void verifyOutput(String topic, Message message) {
    Event event = Event.fromMessage(message);
    require(topic.equals("results") && outputs.add(event), "unexpected %s in %s", event, topic);
  }

  @Override
  public boolean isComplete(int[] sentCounts) {
    long eventCount = Arrays.stream(sentCounts).sum();
    return outputs.size() == eventCount * Math.ceilDiv(copyCount, SAMPLE_PERIOD);
  }

  private void emitCopies(Event event, KeyedContext<Integer, Event> context) {
    for (int index = 0; index < copyCount; index++) {
      context.emit(event.withValues(index, 0));
    }
  }

  private static void emitSample(Event event, KeyedContext<Integer, Event> context) {
    if (event.hash() % SAMPLE_PERIOD == 0) {
      context.emit(event);
    }
  }

  private static int computeKey(Event event, int salt) {
    long hash = Event.mixHash(Event.mixHash(event.key(), event.sequence()), event.hash());
    return Math.floorMod(Event.mixHash(hash, salt), SHUFFLE_KEY_COUNT);
  }
}
