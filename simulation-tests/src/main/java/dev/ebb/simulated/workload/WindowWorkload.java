package dev.ebb.simulated.workload;

import static dev.ebb.simulated.cluster.Checks.require;

import dev.ebb.api.Context;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Message;
import dev.ebb.api.OutputTag;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.Window;
import dev.ebb.api.WindowResult;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ListState;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Gives each event a random event time, and aggregates it in windows of each kind. Which old events
 * are late depends on the faults, but no recent one may be. The results must be exact for all
 * others, and every window must close that ends by the final watermark.
 */
public final class WindowWorkload implements Workload {
  private static final long MAX_DISORDER_MS = 300;
  private static final int MAX_AGE_MS = 1000;

  /** The rest of the disorder covers the differences between the workers' clocks. */
  private static final int MAX_RECENT_AGE_MS = 100;

  private static final int GROUP_COUNT = 6;
  private static final OutputTag<Event> LATE = new OutputTag<>("late", Event.CODEC);
  private static final List<Windows> KINDS =
      List.of(
          Windows.tumbling(Duration.ofMillis(400)),
          Windows.sliding(Duration.ofMillis(700), Duration.ofMillis(300)),
          Windows.session(Duration.ofMillis(150)));

  private static final Duration TTL = Duration.ofMillis(600);
  private static final ListState.Descriptor<Long> TIMES =
      new ListState.Descriptor<>("times", Codecs.LONG);
  private static final ListState.Descriptor<Long> EXPIRING_TIMES =
      new ListState.Descriptor<>("expiring-times", Codecs.LONG).withTtl(TTL);

  private final Map<String, Set<Event>> outputsByTopic = new HashMap<>();

  @Override
  public void defineStages(Stream<Event> events) {
    Stream<Event> stamped =
        events
            .flatMap("stamp", WindowWorkload::stampEvent, Event.CODEC)
            .trackEventTime(
                "time", Event::witness, Duration.ofMillis(MAX_DISORDER_MS), Duration.ofSeconds(1));
    stamped.sinkTo("stamped", Event::toMessage);
    for (int kind = 0; kind < KINDS.size(); kind++) {
      // The later kinds get their watermarks through a further task.
      Stream<Event> input =
          kind == 0
              ? stamped
              : stamped
                  .keyBy(Event::key, KeyType.INT)
                  .process("pass-" + kind, WindowWorkload::verifyTtl, Event.CODEC);
      KeyedStream<Integer, WindowResult<Integer, Long>> results =
          input
              .keyBy(WindowWorkload::getGroup, KeyType.INT)
              .window(KINDS.get(kind), Event::witness)
              .sendLateTo(LATE)
              .aggregate("window-" + kind, Event::hash, Long::sum, Codecs.LONG);
      results.sinkTo(
          "results-" + kind,
          result -> createResult(result.key(), result.window(), result.value()).toMessage());
      results.getSideOutput(LATE).sinkTo("late-" + kind, Event::toMessage);
    }
  }

  @Override
  public void verifyOutput(String topic, Message message) {
    require(!topic.equals(Pipeline.DEAD_LETTER_TOPIC), "unexpected dead letter %s", message);
    Event event = Event.fromMessage(message);
    require(getOutputs(topic).add(event), "%s has %s twice", topic, event);
    require(!topic.startsWith("late") || !isRecent(event), "a watermark has overtaken %s", event);
  }

  @Override
  public boolean isComplete(int[] sentCounts) {
    Set<Event> stamped = getOutputs("stamped");
    if (stamped.size() != Arrays.stream(sentCounts).sum()) {
      return false;
    }
    long watermarkMs = stamped.stream().mapToLong(Event::witness).max().orElse(0) - MAX_DISORDER_MS;
    return IntStream.range(0, KINDS.size())
        .allMatch(kind -> getOutputs("results-" + kind).equals(computeResults(kind, watermarkMs)));
  }

  /** The lowest bit of the hash says whether the event is recent. */
  private static void stampEvent(Event event, Context<Event> context) {
    int ageMs = context.getRandom().nextInt(MAX_AGE_MS);
    long hash =
        2 * Event.mixHash(event.key(), event.sequence()) + (ageMs <= MAX_RECENT_AGE_MS ? 1 : 0);
    context.emit(event.withValues(hash, context.getTimeMs() - ageMs));
  }

  private static boolean isRecent(Event stamped) {
    return (stamped.hash() & 1) != 0;
  }

  /** Compares a list that has a time to live with one that this function expires itself. */
  private static void verifyTtl(Event event, KeyedContext<Integer, Event> context) {
    ListState<Long> expected = context.getState(TIMES);
    while (expected.size() > 0 && expected.get(0) + TTL.toMillis() <= context.getTimeMs()) {
      expected.removeFirst();
    }
    ListState<Long> actual = context.getState(EXPIRING_TIMES);
    require(actual.getAll().equals(expected.getAll()), "state expired at the wrong time");
    expected.add(context.getTimeMs());
    actual.add(context.getTimeMs());
    context.emit(event);
  }

  private Set<Event> computeResults(int kind, long watermarkMs) {
    var results = new HashSet<Event>();
    getOutputs("stamped").stream()
        .filter(event -> !getOutputs("late-" + kind).contains(event))
        .sorted(Comparator.comparingLong(Event::witness))
        .collect(Collectors.groupingBy(WindowWorkload::getGroup))
        .forEach(
            (group, events) -> {
              Map<Window, Long> sums =
                  switch (KINDS.get(kind)) {
                    case Windows.Sliding sliding -> sumSlidingWindows(events, sliding);
                    case Windows.Sessions(long gapMs) -> sumSessions(events, gapMs);
                  };
              sums.keySet().removeIf(window -> window.endMs() > watermarkMs);
              sums.forEach((window, sum) -> results.add(createResult(group, window, sum)));
            });
    return results;
  }

  private static Map<Window, Long> sumSlidingWindows(List<Event> events, Windows.Sliding sliding) {
    var sums = new HashMap<Window, Long>();
    for (Event event : events) {
      long startMs = event.witness() - event.witness() % sliding.slideMs();
      for (; startMs + sliding.sizeMs() > event.witness(); startMs -= sliding.slideMs()) {
        sums.merge(new Window(startMs, startMs + sliding.sizeMs()), event.hash(), Long::sum);
      }
    }
    return sums;
  }

  private static Map<Window, Long> sumSessions(List<Event> sortedEvents, long gapMs) {
    var sums = new HashMap<Window, Long>();
    var session = new Window(0, 0);
    for (Event event : sortedEvents) {
      boolean continuesSession = event.witness() < session.endMs();
      long sum = continuesSession ? Objects.requireNonNull(sums.remove(session)) : 0;
      session =
          new Window(
              continuesSession ? session.startMs() : event.witness(), event.witness() + gapMs);
      sums.put(session, sum + event.hash());
    }
    return sums;
  }

  private static Event createResult(int group, Window window, long sum) {
    return new Event(
        group, Math.toIntExact(window.endMs() - window.startMs()), sum, window.endMs());
  }

  private static int getGroup(Event event) {
    return event.key() % GROUP_COUNT;
  }

  private Set<Event> getOutputs(String topic) {
    return outputsByTopic.computeIfAbsent(topic, _ -> new HashSet<>());
  }
}
