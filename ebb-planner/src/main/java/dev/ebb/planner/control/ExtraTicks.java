package dev.ebb.planner.control;

import dev.ebb.cluster.control.Counters;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
import dev.ebb.planner.estimate.Observation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Counts the ticks that records wait for beyond one per chain, which a layout does not show. */
final class ExtraTicks {
  /** A wait of fewer records does not affect the 99th percentile. */
  private static final double MIN_RECORD_SHARE = 0.01;

  private enum Cause {
    /** The record has arrived at a partition that does not own its key. */
    HANDOFF_WITHIN_CHAIN,
    /** A timer fires in a later block than the one that has set it. */
    SHORT_TIMER
  }

  private record Wait(int chain, Cause cause) {}

  private final Map<Wait, Long> lastSeenNanos = new HashMap<>();

  /** A wait counts for a while after it was seen, so that the interval does not alternate. */
  int countTicks(Layout layout, List<Observation> observations, long nowNanos) {
    observations.stream()
        .flatMap(observation -> observation.report().tasks().stream())
        .filter(task -> task.phase() == TaskReport.Phase.RUNNING)
        .collect(Collectors.groupingBy(task -> task.task().chain()))
        .forEach(
            (chain, tasks) -> {
              if (chain < layout.chains().size()
                  && (layout.chains().get(chain).isSource() || layout.hasPromptInput(chain))) {
                recordWaits(chain, tasks, nowNanos);
              }
            });
    lastSeenNanos
        .values()
        .removeIf(nanos -> Numerics.toSeconds(nowNanos - nanos) > Tuning.HALF_LIFE_SECONDS);
    return lastSeenNanos.size();
  }

  private void recordWaits(int chain, List<TaskReport> tasks, long nowNanos) {
    long recordCount = tasks.stream().mapToLong(TaskReport::processedRecords).sum();
    for (Cause cause : Cause.values()) {
      long waitCount = tasks.stream().mapToLong(task -> countWaits(task, cause)).sum();
      if (waitCount > MIN_RECORD_SHARE * recordCount) {
        lastSeenNanos.put(new Wait(chain, cause), nowNanos);
      }
    }
  }

  private static long countWaits(TaskReport task, Cause cause) {
    return switch (cause) {
      case HANDOFF_WITHIN_CHAIN -> task.sentRecords().get(task.task().chain());
      case SHORT_TIMER ->
          task.progress().newCounts().stream()
              .filter(count -> count.name().equals(Counters.SHORT_TIMERS))
              .mapToLong(Counters.Count::value)
              .sum();
    };
  }
}
