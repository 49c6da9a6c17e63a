package dev.ebb.simulated.workload;

import static dev.ebb.simulated.cluster.Checks.require;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.Message;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Sends each event along two branches with different keys, and joins the copies again. Each branch
 * numbers the events of a group of keys, and those numbers must have no gap or repeat.
 */
public final class DiamondWorkload implements Workload {
  private static final int LEFT_GROUP_COUNT = 3;
  private static final int RIGHT_GROUP_COUNT = 5;
  private static final ValueState.Descriptor<Long> COUNT =
      new ValueState.Descriptor<>("count", Codecs.LONG, 0L);
  private static final MapState.Descriptor<Integer, Event> UNMATCHED =
      new MapState.Descriptor<>("unmatched", Codecs.INT, Event.CODEC);

  private final SequenceChecker results = new SequenceChecker(_ -> true);

  /** The numbers that have arrived for each group. The right branch sends its numbers negated. */
  private final Map<Integer, NavigableSet<Long>> numbersByGroup = new HashMap<>();

  @Override
  public void defineStages(Stream<Event> events) {
    Stream<Event> keyed = events.keyBy(Event::key, KeyType.INT).filter("fork", _ -> true);
    Stream<Event> left =
        keyed
            .keyBy(DiamondWorkload::getLeftGroup, KeyType.INT)
            .process("left", (event, context) -> numberEvent(event, context, 1), Event.CODEC);
    Stream<Event> right =
        keyed
            .keyBy(DiamondWorkload::getRightGroup, KeyType.INT)
            .process("right", (event, context) -> numberEvent(event, context, -1), Event.CODEC);
    left.union(right)
        .keyBy(event -> "key-" + event.key(), KeyType.STRING)
        .process("join", DiamondWorkload::joinCopies, Event.CODEC)
        .sinkTo("results", Event::toMessage);
  }

  @Override
  public void verifyOutput(String topic, Message message) {
    require(topic.equals("results"), "unexpected record in %s: %s", topic, message);
    Event event = Event.fromMessage(message);
    results.verifyNext(event);
    addNumber(getLeftGroup(event), Math.max(event.hash(), event.witness()));
    addNumber(getRightGroup(event), -Math.min(event.hash(), event.witness()));
  }

  @Override
  public boolean isComplete(int[] sentCounts) {
    return results.isComplete(sentCounts)
        && numbersByGroup.values().stream().allMatch(numbers -> numbers.last() == numbers.size());
  }

  private void addNumber(int group, long number) {
    require(
        number > 0 && numbersByGroup.computeIfAbsent(group, _ -> new TreeSet<>()).add(number),
        "number %d of group %d is repeated or not positive",
        number,
        group);
  }

  private static void numberEvent(Event event, KeyedContext<Integer, Event> context, int step) {
    ValueState<Long> count = context.getState(COUNT);
    count.set(count.get() + step);
    context.emit(event.withValues(0, count.get()));
  }

  /** Emits the numbers of both copies, in the order of their arrival. */
  private static void joinCopies(Event event, KeyedContext<String, Event> context) {
    MapState<Integer, Event> unmatched = context.getState(UNMATCHED);
    Event first = unmatched.get(event.sequence());
    if (first == null) {
      unmatched.put(event.sequence(), event);
    } else {
      unmatched.remove(event.sequence());
      context.emit(event.withValues(first.witness(), event.witness()));
    }
  }

  private static int getLeftGroup(Event event) {
    return event.key() % LEFT_GROUP_COUNT;
  }

  private static int getRightGroup(Event event) {
    return LEFT_GROUP_COUNT + event.key() % RIGHT_GROUP_COUNT;
  }
}
