package dev.ebb.benchmarks.checker;

import java.util.NavigableMap;
import java.util.TreeMap;

/** Finds how long a fault held up alerts, from the alerts that were scheduled around it. */
public final class StallTimeline {
  public static final int LATENCY_LIMIT_MILLIS = 300;
  private static final int BUCKET_MILLIS = 100;

  /**
   * The effect of one fault. Times count from the fault.
   *
   * @param resumeMillis when the last alert arrived that was scheduled up to the fault
   * @param catchUpMillis when the last late alert arrived, before 2 s of schedule without any
   * @param timelyShare the share within the limit, of the alerts scheduled until {@code
   *     resumeMillis}
   * @param maxLatencyMillis that of the latest alert, until {@code catchUpMillis}
   */
  public record Stall(
      long resumeMillis, long catchUpMillis, double timelyShare, long maxLatencyMillis) {}

  private static final class Bucket {
    long alertCount;
    long timelyCount;
    long lastReceiptMillis;
    long maxLatencyMillis;
  }

  private static final int ON_TIME_BUCKET_COUNT = 2000 / BUCKET_MILLIS;

  private final NavigableMap<Long, Bucket> buckets = new TreeMap<>();

  synchronized void recordAlert(long sendMillis, long receiptMillis) {
    Bucket bucket = buckets.computeIfAbsent(sendMillis / BUCKET_MILLIS, _ -> new Bucket());
    bucket.alertCount++;
    bucket.timelyCount += receiptMillis - sendMillis <= LATENCY_LIMIT_MILLIS ? 1 : 0;
    bucket.maxLatencyMillis = Math.max(bucket.maxLatencyMillis, receiptMillis - sendMillis);
    bucket.lastReceiptMillis = Math.max(bucket.lastReceiptMillis, receiptMillis);
  }

  /** Describes the fault at {@code faultMillis} on the load's clock. */
  public synchronized Stall findStall(long faultMillis) {
    long faultIndex = faultMillis / BUCKET_MILLIS;
    // The next bucket too, since it is the first one that the fault affects as a whole.
    long resumeMillis =
        buckets.headMap(faultIndex + 1, true).values().stream()
            .mapToLong(bucket -> bucket.lastReceiptMillis)
            .reduce(faultMillis, Math::max);
    long catchUpMillis = resumeMillis;
    long lastLateIndex = faultIndex;
    long alertCount = 0;
    long timelyCount = 0;
    for (var entry : buckets.tailMap(faultIndex, true).entrySet()) {
      Bucket bucket = entry.getValue();
      if (entry.getKey() - lastLateIndex > ON_TIME_BUCKET_COUNT) {
        break;
      }
      if (bucket.timelyCount < bucket.alertCount) {
        lastLateIndex = entry.getKey();
        catchUpMillis = Math.max(catchUpMillis, bucket.lastReceiptMillis);
      }
      if (entry.getKey() * BUCKET_MILLIS < resumeMillis) {
        alertCount += bucket.alertCount;
        timelyCount += bucket.timelyCount;
      }
    }
    // Alerts that were under way at the fault count too.
    long maxLatencyMillis =
        buckets.headMap(lastLateIndex, true).values().stream()
            .filter(bucket -> bucket.lastReceiptMillis >= faultMillis)
            .mapToLong(bucket -> bucket.maxLatencyMillis)
            .max()
            .orElse(0);
    return new Stall(
        resumeMillis - faultMillis,
        catchUpMillis - faultMillis,
        (double) timelyCount / Math.max(1, alertCount),
        maxLatencyMillis);
  }
}
