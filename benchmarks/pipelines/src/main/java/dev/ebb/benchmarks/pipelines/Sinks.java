package dev.ebb.benchmarks.pipelines;

import dev.ebb.api.Message;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import java.time.Duration;

/** The outputs of a last stage: samples for the latency, and totals that cover every item. */
public final class Sinks {
  /** A number of items, and the sum of their digests. */
  public record Total(long count, long checksum) {
    static final Codec<Total> CODEC = Codecs.ofRecord(Total.class);

    Total plus(Total other) {
      return new Total(count + other.count, checksum + other.checksum);
    }
  }

  private static final Duration COMBINE_DELAY = Duration.ofMillis(500);

  private Sinks() {}

  /** Writes the topics {@code <name>-samples} and {@code <name>-totals}. */
  static void addTo(Stream<Item> items, String name, int sampleInterval) {
    items
        .filter(name + "-sample", item -> item.isSampled(sampleInterval))
        .sinkTo(
            name + "-samples",
            item ->
                createMessage(
                    item.truck()
                        + ","
                        + item.copy()
                        + ","
                        + item.timestamp()
                        + ","
                        + item.digest()));
    items
        .map(name + "-count", item -> new Total(1, item.digest()), Total.CODEC)
        .combine(name + "-sum", _ -> 0, Total::plus, COMBINE_DELAY)
        .sinkTo(name + "-totals", total -> createMessage(total.count() + "," + total.checksum()));
  }

  private static Message createMessage(String value) {
    return new Message(null, Bytes.encodeUtf8(value));
  }
}
