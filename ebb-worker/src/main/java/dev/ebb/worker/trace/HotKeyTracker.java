package dev.ebb.worker.trace;

import dev.ebb.cluster.trace.TaskDiagnostics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Adds up one task's {@link KeySamples} in windows of a few reports. */
final class HotKeyTracker {
  private static final long WINDOW_NANOS = Duration.ofSeconds(5).toNanos();

  /** With fewer samples in a window, keys of a uniform distribution would appear hot. */
  private static final int MIN_SAMPLE_COUNT = 5;

  private static final int MAX_KEY_COUNT = 5;

  private static final class Totals {
    int countSampleCount;
    int timeSampleCount;
    long recordCount;
  }

  private final Map<String, Totals> totalsByKey = new HashMap<>();
  private List<TaskDiagnostics.KeyLoad> hotKeys = List.of();
  private int timeSampleCount;
  private boolean isFirstWindow = true;
  private long startNanos;
  private long executionNanos;

  HotKeyTracker(long nowNanos) {
    startNanos = nowNanos;
  }

  void addRecords(String key, int recordCount) {
    Totals totals = getTotals(key);
    totals.countSampleCount++;
    totals.recordCount += recordCount;
  }

  void addTimeSample(String key) {
    getTotals(key).timeSampleCount++;
    timeSampleCount++;
  }

  /** Adds the task's execution since the previous call, and returns the latest window's keys. */
  List<TaskDiagnostics.KeyLoad> advanceTime(long nowNanos, long addedExecutionNanos) {
    executionNanos += addedExecutionNanos;
    boolean isComplete = nowNanos - startNanos >= WINDOW_NANOS;
    // A hot task often moves, and its keys must not then disappear for a whole window.
    if (isComplete || isFirstWindow) {
      hotKeys = selectKeys(Math.max(1, (nowNanos - startNanos) / 1e9));
    }
    if (isComplete) {
      isFirstWindow = false;
      totalsByKey.clear();
      timeSampleCount = 0;
      executionNanos = 0;
      startNanos = nowNanos;
    }
    return hotKeys;
  }

  private Totals getTotals(String key) {
    return totalsByKey.computeIfAbsent(key, _ -> new Totals());
  }

  private List<TaskDiagnostics.KeyLoad> selectKeys(double seconds) {
    long recordCount = 0;
    for (Totals totals : totalsByKey.values()) {
      recordCount += totals.recordCount;
    }
    var candidates = new ArrayList<TaskDiagnostics.KeyLoad>();
    for (Map.Entry<String, Totals> entry : totalsByKey.entrySet()) {
      Totals totals = entry.getValue();
      if (Math.max(totals.countSampleCount, totals.timeSampleCount) >= MIN_SAMPLE_COUNT) {
        // The share of the records counts as further samples, and decides if there are few.
        double recordShare = (double) totals.recordCount / Math.max(1, recordCount);
        double timeShare =
            (totals.timeSampleCount + MIN_SAMPLE_COUNT * recordShare)
                / (timeSampleCount + MIN_SAMPLE_COUNT);
        candidates.add(
            new TaskDiagnostics.KeyLoad(
                entry.getKey(),
                totals.recordCount / seconds,
                timeShare * executionNanos / 1e9 / seconds));
      }
    }
    if (candidates.size() <= 1) {
      return candidates;
    }
    return Stream.concat(
            selectHighest(candidates, TaskDiagnostics.KeyLoad::cores),
            selectHighest(candidates, TaskDiagnostics.KeyLoad::rate))
        .distinct()
        .toList();
  }

  private static Stream<TaskDiagnostics.KeyLoad> selectHighest(
      List<TaskDiagnostics.KeyLoad> keys, ToDoubleFunction<TaskDiagnostics.KeyLoad> measure) {
    return keys.stream()
        .sorted(Comparator.comparingDouble(measure).reversed())
        .limit(MAX_KEY_COUNT);
  }
}
