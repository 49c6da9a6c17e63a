package dev.ebb.planner.control;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.planner.Explanation;
import dev.ebb.planner.Plan;
import dev.ebb.planner.Tuning;
import dev.ebb.planner.forecast.Forecast;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each plan that changes the count, a task's worker or the target load, with its inputs. */
final class DecisionLog {
  private static final Logger LOG = LoggerFactory.getLogger(DecisionLog.class);
  private static final int MAX_LISTED_WORKERS = 16;

  private @Nullable Plan previous;
  private double loggedTargetLoad;

  void addPlan(Plan plan, Forecast forecast, double leadSeconds, double noiseLimit) {
    Plan before = previous == null ? plan : previous;
    previous = plan;
    Explanation explanation = Objects.requireNonNull(plan.explanation());
    long moveCount = countChanges(before.placement(), plan.placement());
    if (moveCount == 0
        && plan.workerCount() == before.workerCount()
        && Math.abs(explanation.targetLoad() - loggedTargetLoad) < Tuning.LOAD_TOLERANCE / 2) {
      return;
    }
    loggedTargetLoad = explanation.targetLoad();
    LOG.info(
        String.format(
            Locale.ROOT,
            "Planned %d workers (before: %d) and %d further moves. Records/s: %.0f now, %.0f in the"
                + " lead time of %.0f s, %.0f in twice that, %.0f at most (%s). Target load: %.2f,"
                + " of %.2f by the noise. Busiest nodes, measured/planned: %s",
            plan.workerCount(),
            before.workerCount(),
            moveCount,
            forecast.currentRate(),
            forecast.sizingRate(),
            leadSeconds,
            forecast.keptRate(),
            forecast.peakRate(),
            forecast.cause(),
            explanation.targetLoad(),
            noiseLimit,
            describeLoads(explanation)));
  }

  private static long countChanges(Map<TaskId, NodeId> before, Map<TaskId, NodeId> after) {
    return after.entrySet().stream()
        .filter(entry -> !entry.getValue().equals(before.get(entry.getKey())))
        .count();
  }

  private static String describeLoads(Explanation explanation) {
    return explanation.workers().stream()
        .sorted(Comparator.comparingDouble(Explanation.WorkerLoad::observedLoad).reversed())
        .limit(MAX_LISTED_WORKERS)
        .map(
            worker ->
                String.format(
                    Locale.ROOT,
                    "%d=%.2f/%.2f",
                    worker.node(),
                    worker.observedLoad(),
                    worker.predictedLoad()))
        .collect(Collectors.joining(" "));
  }
}
