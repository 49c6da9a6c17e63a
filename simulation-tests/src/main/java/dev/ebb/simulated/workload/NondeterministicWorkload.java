package dev.ebb.simulated.workload;

import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Stream;

/**
 * Has a stage that reads a counter outside the task's state. It does so for only some events, so a
 * replay often matches up to its last blocks.
 */
public final class NondeterministicWorkload implements Workload {
  public static final String STAGE_NAME = "impure";

  private final SequenceChecker results = new SequenceChecker(_ -> true);
  private long hiddenCounter;

  @Override
  public void defineStages(Stream<Event> events) {
    events
        .keyBy(Event::key, KeyType.INT)
        .map(STAGE_NAME, this::addCounter, Event.CODEC)
        .sinkTo(STAGE_NAME, Event::toMessage);
  }

  @Override
  public void verifyOutput(String topic, Message message) {
    results.verifyNext(Event.fromMessage(message));
  }

  @Override
  public boolean isComplete(int[] sentCounts) {
    return results.isComplete(sentCounts);
  }

  private Event addCounter(Event event) {
    return (event.key() + event.sequence()) % 20 == 0
        ? event.withValues(0, ++hiddenCounter)
        : event;
  }
}
