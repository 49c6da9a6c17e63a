package dev.ebb.simulated.ordered;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Codecs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The joins and deduplications in event time, and their outputs in a run without faults. */
final class OrderedOperators {
  private final Map<Integer, NavigableSet<Long>> versionTimesByFeedPair = new HashMap<>();
  private final List<Reading> leftReadings = new ArrayList<>();

  /** The event times of a pair differ by less than {@code maxDisorder}. */
  static void defineStages(Stream<Reading> left, Stream<Reading> right, Duration maxDisorder) {
    left.keyBy(Reading::getPairId, KeyType.LONG)
        .mapAsync(
            "call",
            (reading, _) -> CompletableFuture.completedFuture(reading),
            Duration.ofDays(1),
            2,
            Reading.CODEC)
        .intervalJoin(
            right.filter("rare", OrderedOperators::isRare).keyBy(Reading::getPairId, KeyType.LONG),
            Reading::eventTimeMs,
            Reading::eventTimeMs)
        .between(maxDisorder.negated(), maxDisorder)
        .leftJoin("interval", OrderedOperators::describeInterval, Codecs.STRING)
        .sinkTo("intervals", Format.TEXT::toMessage);
    left.keyBy(OrderedOperators::getFeedPair, KeyType.INT)
        .temporalJoin(
            right.keyBy(OrderedOperators::getFeedPair, KeyType.INT),
            Reading::eventTimeMs,
            Reading::eventTimeMs)
        .leftJoin(
            "temporal",
            (reading, version) ->
                describeVersion(reading, version == null ? null : version.eventTimeMs()),
            Codecs.STRING)
        .sinkTo("versions", Format.TEXT::toMessage);
    left.union(right)
        .keyBy(OrderedOperators::getFeedPair, KeyType.INT)
        .deduplicate(maxDisorder)
        .byId(Reading::getPairId, Codecs.LONG)
        .inEventTime(Reading::eventTimeMs)
        .keepFirst("unique")
        .sinkTo("firsts", reading -> Format.TEXT.toMessage(describeFirst(reading)));
  }

  void addSentReading(Reading reading) {
    if (reading.feed() % 2 == 0) {
      leftReadings.add(reading);
    } else {
      getVersionTimes(reading).add(reading.eventTimeMs());
    }
  }

  /** All versions up to the times of the added readings must have been added. */
  List<String> takeExpectedOutputs() {
    var outputs = new ArrayList<String>();
    for (Reading reading : leftReadings) {
      outputs.add(describeInterval(reading, isRare(reading) ? reading : null));
      outputs.add(describeVersion(reading, getVersionTimes(reading).floor(reading.eventTimeMs())));
      outputs.add(describeFirst(reading));
    }
    leftReadings.clear();
    return outputs;
  }

  private NavigableSet<Long> getVersionTimes(Reading reading) {
    return versionTimesByFeedPair.computeIfAbsent(getFeedPair(reading), _ -> new TreeSet<>());
  }

  private static int getFeedPair(Reading reading) {
    return reading.feed() / 2;
  }

  private static boolean isRare(Reading reading) {
    return reading.timeMs() % 3 == 0;
  }

  private static String describeInterval(Reading left, @Nullable Reading right) {
    return "interval " + left.getId() + ": " + (right != null);
  }

  private static String describeVersion(Reading reading, @Nullable Long versionMs) {
    return "version " + reading.getId() + ": " + versionMs;
  }

  private static String describeFirst(Reading reading) {
    return "first " + reading.getPairId();
  }
}
