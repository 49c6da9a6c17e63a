package dev.ebb.testkit;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.OutputTag;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import java.time.Duration;

/** The record of the tests of event-time operators. Its text is {@code KEY TIME NAME}. */
record TimedEvent(String key, long timeMs, String name) {
  static final Codec<TimedEvent> CODEC = Codecs.ofRecord(TimedEvent.class);
  static final OutputTag<TimedEvent> LATE = new OutputTag<>("late", CODEC);

  /** The key of the events that only advance the watermark. */
  private static final String WATERMARK_KEY = "-";

  private static final Duration MAX_DISORDER = Duration.ofDays(1000);

  /** Returns an event that moves the watermark to {@code watermarkMs}, which no other does. */
  static String formatWatermark(long watermarkMs) {
    return new TimedEvent(WATERMARK_KEY, watermarkMs + MAX_DISORDER.toMillis(), "-").toString();
  }

  static KeyedStream<String, TimedEvent> readTopic(Pipeline pipeline, String topic) {
    return pipeline
        .readFrom(topic)
        .map(topic + "-parse", message -> parseText(Format.TEXT.readValue(message)), CODEC)
        .trackEventTime(
            topic + "-time",
            TimedEvent::timeMs,
            MAX_DISORDER,
            Duration.ofDays(1),
            Duration.ofDays(100_000))
        .filter(topic + "-events", event -> !event.key.equals(WATERMARK_KEY))
        .keyBy(TimedEvent::key, KeyType.STRING);
  }

  /** Writes {@code results} to the topic "out", and the names of late events to "late". */
  static void sinkResults(KeyedStream<String, ?> results) {
    results.sinkTo("out", result -> Format.TEXT.toMessage(result.toString()));
    results.getSideOutput(LATE).sinkTo("late", event -> Format.TEXT.toMessage(event.name));
  }

  private static TimedEvent parseText(String text) {
    String[] parts = text.split(" ", -1);
    return new TimedEvent(parts[0], Long.parseLong(parts[1]), parts[2]);
  }

  @Override
  public String toString() {
    return key + " " + timeMs + " " + name;
  }
}
