package dev.ebb.simulated.workload;

import static dev.ebb.simulated.cluster.Checks.require;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.state.ListState;
import java.time.Duration;
import java.util.Arrays;

/**
 * Holds each event in a queue until its own timer fires, after a random delay, and counts the
 * events through a combiner. A lost timer leaves an event in the queue, and a repeated or deleted
 * one that fires becomes a dead letter.
 */
public final class TimerWorkload implements Workload {
  private static final int MAX_DELAY_MS = 700;

  /** The queued events, each with its due time as the witness. */
  private static final ListState.Descriptor<Event> QUEUE =
      new ListState.Descriptor<>("queue", Event.CODEC);

  private final SequenceChecker results = new SequenceChecker(_ -> true);
  private final int[] combinedCounts = new int[Event.KEY_COUNT];

  @Override
  public void defineStages(Stream<Event> events) {
    Stream<Event> delayed =
        events.keyBy(Event::key, KeyType.INT).process("delay", new RandomDelay(), Event.CODEC);
    delayed.sinkTo("results", Event::toMessage);
    delayed
        .keyBy(event -> event.key() % 4, KeyType.INT)
        .map("one", event -> event.withValues(1, 0), Event.CODEC)
        .combine(
            "count",
            Event::key,
            (left, right) -> left.withValues(left.hash() + right.hash(), 0),
            Duration.ofMillis(300))
        .sinkTo("counts", Event::toMessage);
  }

  @Override
  public void verifyOutput(String topic, Message message) {
    require(!topic.equals(Pipeline.DEAD_LETTER_TOPIC), "unexpected dead letter %s", message);
    Event event = Event.fromMessage(message);
    if (topic.equals("counts")) {
      combinedCounts[event.key()] += Math.toIntExact(event.hash());
    } else {
      results.verifyNext(event);
    }
  }

  @Override
  public boolean isComplete(int[] sentCounts) {
    return results.isComplete(sentCounts) && Arrays.equals(combinedCounts, sentCounts);
  }

  private static final class RandomDelay implements KeyedProcessFunction<Integer, Event, Event> {
    @Override
    public void process(Event event, KeyedContext<Integer, Event> context) {
      ListState<Event> queue = context.getState(QUEUE);
      long dueMs = context.getTimeMs() + context.getRandom().nextInt(MAX_DELAY_MS);
      if (queue.size() > 0) {
        dueMs = Math.max(dueMs, queue.get(queue.size() - 1).witness() + 1);
      }
      queue.add(event.withValues(0, dueMs));
      context.setTimer(dueMs);
      context.setTimer(dueMs + MAX_DELAY_MS);
      context.deleteTimer(dueMs + MAX_DELAY_MS);
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<Integer, Event> context) {
      Event event = context.getState(QUEUE).removeFirst();
      if (event.witness() != timeMs || context.getTimeMs() < timeMs) {
        throw new IllegalStateException(
            "timer " + timeMs + " fired at " + context.getTimeMs() + " for " + event);
      }
      context.emit(event);
    }
  }
}
