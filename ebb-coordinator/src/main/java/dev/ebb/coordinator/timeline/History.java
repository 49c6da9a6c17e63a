package dev.ebb.coordinator.timeline;

import dev.ebb.cluster.control.BilledUsage;
import dev.ebb.cluster.control.CallDescriptions;
import dev.ebb.cluster.control.Prices;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's costs and events from {@code startMs} to before {@code endMs}.
 *
 * @param cost null if nothing was recorded
 * @param bill null with {@code cost}
 * @param samples oldest first; a time without a leader has none
 */
public record History(
    long startMs,
    long endMs,
    @Nullable Cost cost,
    @Nullable Bill bill,
    List<Sample> samples,
    List<Event> events) {
  public static final Duration MAX_DURATION = Duration.ofDays(2);

  static final int MAX_SAMPLE_COUNT = 360;

  /**
   * The totals of the {@code recordedHours}.
   *
   * @param staticCores what the peak needed, so idle workers do not raise it
   */
  public record Cost(
      double recordedHours,
      double coreHours,
      double staticCores,
      double staticCoreHours,
      BilledUsage usage) {
    static Cost of(Sample total) {
      double hours = total.seconds() / 3600;
      return new Cost(
          hours,
          total.cores() * hours,
          total.neededCores(),
          total.neededCores() * hours,
          total.usage());
    }
  }

  static History summarizePages(Collection<Page> pages, long startMs, long endMs, Prices prices) {
    List<Sample> samples =
        pages.stream()
            .flatMap(page -> page.samples().stream())
            .filter(sample -> sample.timeMs() >= startMs && sample.timeMs() < endMs)
            .sorted(Comparator.comparingLong(Sample::timeMs))
            .toList();
    List<Event> events =
        pages.stream()
            .flatMap(page -> page.events().stream())
            .filter(event -> event.timeMs() >= startMs && event.timeMs() < endMs)
            .sorted(Comparator.comparingLong(Event::timeMs))
            // Earlier releases have stored keys.
            .map(
                event ->
                    new Event(
                        event.timeMs(),
                        event.kind(),
                        CallDescriptions.redactUserData(event.description())))
            .toList();
    Cost cost = samples.stream().reduce(Sample::mergeWith).map(Cost::of).orElse(null);
    Bill bill = cost == null ? null : Bill.of(cost, prices);
    return new History(startMs, endMs, cost, bill, downsample(samples), events);
  }

  private static List<Sample> downsample(List<Sample> samples) {
    if (samples.size() <= MAX_SAMPLE_COUNT) {
      return samples;
    }
    long firstMs = samples.getFirst().timeMs();
    long bucketMs = (samples.getLast().timeMs() - firstMs) / MAX_SAMPLE_COUNT + 1;
    var samplesByBucket = new TreeMap<Long, Sample>();
    samples.forEach(
        sample ->
            samplesByBucket.merge(
                (sample.timeMs() - firstMs) / bucketMs, sample, Sample::mergeWith));
    return List.copyOf(samplesByBucket.values());
  }
}
