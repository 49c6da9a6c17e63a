package dev.ebb.coordinator.timeline;

import dev.ebb.cluster.control.BilledUsage;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The interval of {@code seconds} that ends at {@code timeMs}.
 *
 * @param inputRecords null if no worker has reported
 * @param cores the mean of those allocated, with one for each coordinator that is no worker
 * @param neededCores the most that the load needed at any moment
 * @param latencyP99Ms the maximum of its seconds, or null without outputs
 */
public record Sample(
    long timeMs,
    double seconds,
    @Nullable Long inputRecords,
    double cores,
    double neededCores,
    @Nullable Integer latencyP99Ms,
    BilledUsage usage) {
  Sample mergeWith(Sample later) {
    double totalSeconds = seconds + later.seconds;
    return new Sample(
        later.timeMs,
        totalSeconds,
        mergeValues(inputRecords, later.inputRecords, Long::sum),
        (cores * seconds + later.cores * later.seconds) / totalSeconds,
        Math.max(neededCores, later.neededCores),
        mergeValues(latencyP99Ms, later.latencyP99Ms, Math::max),
        usage.add(later.usage));
  }

  private static <T> @Nullable T mergeValues(
      @Nullable T first, @Nullable T second, BinaryOperator<T> merger) {
    if (first == null) {
      return second;
    }
    return second == null ? first : merger.apply(first, second);
  }
}
