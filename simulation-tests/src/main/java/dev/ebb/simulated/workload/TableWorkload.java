package dev.ebb.simulated.workload;

import static dev.ebb.simulated.cluster.Checks.require;

import dev.ebb.api.Context;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.Table;
import dev.ebb.api.codec.Codecs;
import java.util.Arrays;
import java.util.Map;

/**
 * Puts each event's sequence into a table, which a later chain must then see. The witness is a view
 * of the whole table, so a replay that applies an update at another point diverges.
 */
public final class TableWorkload implements Workload {
  private final SequenceChecker results = new SequenceChecker(_ -> true);
  private final long[] seenSequences = new long[Event.KEY_COUNT];
  private final boolean isChainingEnabled;

  /** Without chaining, an event and its update pass different tasks, and either can come first. */
  public TableWorkload(boolean isChainingEnabled) {
    this.isChainingEnabled = isChainingEnabled;
    Arrays.fill(seenSequences, -1);
  }

  @Override
  public void defineStages(Stream<Event> events) {
    KeyedStream<Integer, Event> keyed =
        events.keyBy(Event::key, KeyType.INT).filter("before-update", _ -> true);
    Table<Map<Integer, Integer>> sequences =
        keyed.toTable("sequences", Event::sequence, Codecs.INT);
    keyed
        .filter("after-update", _ -> true)
        .keyBy(event -> event.key() % 7, KeyType.INT)
        .lookUp(
            "read-map",
            sequences,
            (Event event, Map<Integer, Integer> table, Context<Event> context) ->
                context.emit(event.withValues(table.getOrDefault(event.key(), -1), 0)),
            Event.CODEC)
        .lookUp(
            "read-view",
            sequences.derive(Map::hashCode),
            (Event event, Integer hash, Context<Event> context) ->
                context.emit(event.withValues(event.hash(), hash)),
            Event.CODEC)
        .sinkTo("results", Event::toMessage);
  }

  @Override
  public void verifyOutput(String topic, Message message) {
    require(!topic.equals(Pipeline.DEAD_LETTER_TOPIC), "unexpected dead letter %s", message);
    Event event = Event.fromMessage(message);
    require(event.hash() >= seenSequences[event.key()], "%s has seen an earlier value", event);
    seenSequences[event.key()] = event.hash();
    require(
        !isChainingEnabled || event.hash() >= event.sequence(),
        "%s has missed its own update",
        event);
    results.verifyNext(event);
  }

  @Override
  public boolean isComplete(int[] sentCounts) {
    return results.isComplete(sentCounts);
  }
}
