package dev.ebb.coordinator.timeline;

import dev.ebb.api.compat.Revision;
import dev.ebb.api.compat.Since;
import dev.ebb.cluster.control.BilledUsage;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The interval of {@code seconds} that ends at {@code timeMs}.
 *
 * @param inputRecords null if no worker has reported
 * @param cores the mean of those allocated, with one for each coordinator that is no worker
 * @param neededCores the most that the load needed at any moment
 * @param latencyP99Ms the highest delay of its seconds, or null without outputs or waiting records
 * @param offeredRecords the estimate of those that producers created
 */
public record Sample(
    long timeMs,
    double seconds,
    @Nullable Long inputRecords,
    double cores,
    double neededCores,
    @Nullable Integer latencyP99Ms,
    BilledUsage usage,
    @Since(Revision.V4) @Nullable Long offeredRecords) {
  Sample mergeWith(Sample later) {
    double totalSeconds = seconds + later.seconds;
    return new Sample(
        later.timeMs,
        totalSeconds,
        mergeValues(inputRecords, later.inputRecords, Long::sum),
        (cores * seconds + later.cores * later.seconds) / totalSeconds,
        Math.max(neededCores, later.neededCores),
        mergeValues(latencyP99Ms, later.latencyP99Ms, Math::max),
        usage.add(later.usage),
        mergeValues(offeredRecords, later.offeredRecords, Long::sum));
  }

  private static <T> @Nullable T mergeValues(
      @Nullable T first, @Nullable T second, BinaryOperator<T> merger) {
    if (first == null) {
      return second;
    }
    return second == null ? first : merger.apply(first, second);
  }
}
