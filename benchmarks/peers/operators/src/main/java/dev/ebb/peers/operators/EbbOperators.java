package dev.ebb.peers.operators;

import static java.time.Duration.ofMillis;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Message;
import dev.ebb.api.OutputTag;
import dev.ebb.api.Stream;
import dev.ebb.api.WindowUpdate;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.testkit.TestDriver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** The production operators, in a {@link TestDriver}. */
final class EbbOperators implements Operators {
  private static final Codec<Event> EVENT = Codecs.ofRecord(Event.class);
  private static final OutputTag<Event> LATE = new OutputTag<>("late", EVENT);

  /** Only moves the watermark past all others. */
  private static final Event END = new Event(-1, 0, 1_800_000_000_000L, true);

  @Override
  public List<String> joinIntervals(
      List<Event> events, long lowerMs, long upperMs, boolean isOuter) {
    return runPipeline(
        events,
        input -> {
          var join =
              selectSide(input, true)
                  .intervalJoin(selectSide(input, false), Event::timeMs, Event::timeMs)
                  .between(ofMillis(lowerMs), ofMillis(upperMs));
          return isOuter
              ? join.leftJoin(
                  "join",
                  (left, right) -> left.id() + "/" + (right == null ? null : right.id()),
                  Codecs.STRING)
              : join.innerJoin(
                  "join", (left, right) -> left.id() + "/" + right.id(), Codecs.STRING);
        });
  }

  @Override
  public List<String> joinVersions(List<Event> events, boolean isOuter) {
    return runPipeline(
        events,
        input -> {
          var join =
              selectSide(input, true)
                  .temporalJoin(selectSide(input, false), Event::timeMs, Event::timeMs);
          return isOuter
              ? join.leftJoin(
                  "join",
                  (left, right) -> left.id() + "/" + (right == null ? null : right.timeMs()),
                  Codecs.STRING)
              : join.innerJoin(
                  "join", (left, right) -> left.id() + "/" + right.timeMs(), Codecs.STRING);
        });
  }

  /** Early updates depend on the clock, so they must only leave the others unchanged. */
  @Override
  public List<String> sumWindows(List<Event> events, Windows windows, long latenessMs) {
    return runPipeline(
        events,
        input -> {
          var updates =
              input
                  .keyBy(Event::key, KeyType.INT)
                  .window(windows, Event::timeMs)
                  .allowLateness(ofMillis(latenessMs))
                  .emitEvery(ofMillis(50))
                  .sendLateTo(LATE)
                  .aggregate("sum", event -> (long) event.id(), Long::sum, Codecs.LONG);
          return updates
              .filter("settled", update -> update.timing() != WindowUpdate.Timing.EARLY)
              .map(
                  "format",
                  update ->
                      "%d %d %d %d"
                          .formatted(
                              update.key(),
                              update.window().startMs(),
                              update.window().endMs(),
                              update.value()),
                  Codecs.STRING)
              .union(
                  updates
                      .getSideOutput(LATE)
                      .map("late", event -> "late " + event.id(), Codecs.STRING));
        });
  }

  @Override
  public List<String> deduplicate(List<Event> events, boolean usesEventTime) {
    return runPipeline(
        events,
        input -> {
          var deduplication =
              input
                  .keyBy(Event::key, KeyType.INT)
                  .deduplicate(Duration.ofSeconds(5))
                  .byId(Event::timeMs, Codecs.LONG);
          return (usesEventTime ? deduplication.inEventTime(Event::timeMs) : deduplication)
              .keepFirst("unique")
              .map("format", event -> Integer.toString(event.id()), Codecs.STRING);
        });
  }

  private static KeyedStream<Integer, Event> selectSide(Stream<Event> input, boolean isLeft) {
    return input
        .filter(isLeft ? "left" : "right", event -> event.isLeft() == isLeft)
        .keyBy(Event::key, KeyType.INT);
  }

  /** It omits the driver's replay, which defines the pipeline again for each event. */
  private static List<String> runPipeline(
      List<Event> events, Function<Stream<Event>, Stream<String>> definition) {
    TestDriver driver =
        TestDriver.startStages(
            pipeline ->
                definition
                    .apply(
                        pipeline
                            .readFrom("in")
                            .map("parse", EbbOperators::parseEvent, EVENT)
                            .trackEventTime(
                                "time",
                                Event::timeMs,
                                ofMillis(MAX_DISORDER_MS),
                                Duration.ofDays(1))
                            .filter("events", event -> !event.equals(END)))
                    .sinkTo("out", Format.TEXT::toMessage));
    var inputs = new ArrayList<>(events);
    inputs.add(END);
    for (Event event : inputs) {
      driver.sendMessage("in", new Message(null, Bytes.wrap(EVENT.toByteArray(event))));
      driver.advanceTime(ofMillis(1));
    }
    var lines = new ArrayList<>(driver.takeTexts("out"));
    lines.addAll(driver.takeDeadLetters());
    return lines;
  }

  private static Event parseEvent(Message message) {
    return EVENT.fromByteArray(Objects.requireNonNull(message.value()).toByteArray());
  }
}
