package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Context;
import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Codecs;
import dev.ebb.simulated.workload.Event;
import dev.ebb.simulated.workload.Workload;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Counts events through a combining stage, while its codec, selector and merger, a key's {@code
 * toString} and an exception's {@code getMessage} throw or return oversized values. Each event must
 * be counted once, or be one dead letter.
 */
final class FaultyCodeWorkload implements Workload {
  private static final int FAULT_PERIOD = 29;
  private static final int THROWS_IN_GET_MESSAGE = 0;
  private static final int FAILS_IN_CODEC = 1;
  private static final int FAILS_IN_SELECTOR = 2;
  private static final int FAILS_IN_MERGER = 3;

  private record Device(int id) {
    @Override
    public String toString() {
      throw new UnsupportedOperationException();
    }
  }

  /** The order of {@code counts} reaches the output, and differs from that of a decoded copy. */
  private record Tally(int key, int fault, String note, Map<Integer, Integer> counts) {
    int selectGroup() {
      requireNoFault(fault, FAILS_IN_SELECTOR);
      return key;
    }

    Tally add(Tally other) {
      requireNoFault(other.fault, FAILS_IN_MERGER);
      var sum = new LinkedHashMap<>(counts);
      other.counts.forEach((bucket, count) -> sum.merge(bucket, count, Integer::sum));
      return new Tally(key, fault, note, sum);
    }

    Event toEvent() {
      int total = counts.values().stream().mapToInt(Integer::intValue).sum();
      return new Event(key, total, 0, counts.toString().hashCode());
    }
  }

  private static final class BrokenException extends RuntimeException {
    @Override
    public String getMessage() {
      throw new IllegalStateException();
    }
  }

  private long countedTotal;
  private long deadLetterCount;

  @Override
  public void defineStages(Stream<Event> events) {
    events
        .keyBy(
            event -> new Device(event.key()),
            KeyType.of(Codecs.ofRecord(Device.class), device -> Integer.toString(device.id)))
        .<Tally>process("tally", FaultyCodeWorkload::emitTally, Codecs.ofRecord(Tally.class))
        .combine("merge", Tally::selectGroup, Tally::add, Duration.ofSeconds(2))
        .map("total", Tally::toEvent, Codecs.ofRecord(Event.class))
        .keyBy(Event::key, KeyType.INT)
        .filter("forward", _ -> true)
        .sinkTo("results", Event::toMessage);
  }

  @Override
  public void verifyOutput(String topic, Message message) {
    if (topic.equals(Pipeline.DEAD_LETTER_TOPIC)) {
      deadLetterCount++;
    } else {
      countedTotal += Event.fromMessage(message).sequence();
    }
  }

  @Override
  public boolean isComplete(int[] sentCounts) {
    if (countedTotal + deadLetterCount != Arrays.stream(sentCounts).sum()) {
      return false;
    }
    // The merger is not called for the first record of a group.
    assertThat(deadLetterCount)
        .isBetween(
            countFaultyEvents(sentCounts, FAILS_IN_SELECTOR),
            countFaultyEvents(sentCounts, FAILS_IN_MERGER));
    return true;
  }

  private static long countFaultyEvents(int[] sentCounts, int maxFault) {
    long count = 0;
    for (int key = 0; key < sentCounts.length; key++) {
      for (int sequence = 0; sequence < sentCounts[key]; sequence++) {
        count += selectFault(key, sequence) <= maxFault ? 1 : 0;
      }
    }
    return count;
  }

  private static int selectFault(int key, int sequence) {
    return (key + sequence) % FAULT_PERIOD;
  }

  private static void emitTally(Event event, Context<Tally> context) {
    int fault = selectFault(event.key(), event.sequence());
    if (event.key() == 0 && event.sequence() == 0) {
      throw new IllegalStateException("x".repeat(33 << 20));
    }
    if (fault == THROWS_IN_GET_MESSAGE) {
      throw new BrokenException();
    }
    String note = fault == FAILS_IN_CODEC ? null : "";
    context.emit(new Tally(event.key(), fault, note, Map.of(FAULT_PERIOD - fault, 1)));
  }

  private static void requireNoFault(int fault, int forbiddenFault) {
    if (fault == forbiddenFault) {
      throw new BrokenException();
    }
  }
}
