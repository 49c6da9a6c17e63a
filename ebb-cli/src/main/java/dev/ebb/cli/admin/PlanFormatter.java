package dev.ebb.cli.admin;

import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.planner.CapacityEstimate;
import dev.ebb.planner.CostModel;
import dev.ebb.planner.CostTerm;
import dev.ebb.planner.Explanation;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;

/** The text that {@code ebb plan} prints. */
final class PlanFormatter {
  private static final String WORKER_ROW = "%-5s %5s %9s";
  private static final String TERM_CELL = " %9s";

  private PlanFormatter() {}

  static String formatPlan(ClusterStatus.PlanSummary plan) {
    var text = new Formatter(Locale.ROOT);
    text.format("workers     %d: %s%n", plan.workerCount(), plan.reason());
    Explanation explanation = plan.explanation();
    if (explanation == null) {
      return text.toString();
    }
    if (explanation.loadWithOneFewer() != null) {
      text.format(
          "one fewer   the busiest worker would be at %.0f%% load%n",
          100 * explanation.loadWithOneFewer());
    }
    text.format("input       %,.0f records/s, ", explanation.inputRate());
    if (explanation.patternPeriodSeconds() == null) {
      text.format("no repeating pattern so far%n");
    } else {
      text.format("repeating every %,.0f s%n", explanation.patternPeriodSeconds());
    }
    text.format("bottleneck  %s%n", explanation.bottleneck());
    text.format("flush       every %.0f ms%n%n", plan.flushIntervalMs());
    appendCosts(text, explanation.costs(), explanation.chainNames());
    appendWorkers(text, explanation.workers());
    return text.toString();
  }

  static String formatEstimate(CapacityEstimate estimate) {
    var text = new Formatter(Locale.ROOT);
    text.format(
        "%,.0f records/s need %d %s at the target load of %.0f%%%n",
        estimate.sustainableRate(),
        estimate.workerCount(),
        estimate.workerCount() == 1 ? "worker" : "workers",
        100 * estimate.targetLoad());
    if (estimate.limit() != null) {
      text.format(
          "%,.0f records/s may not be sustainable: %s%n", estimate.rate(), estimate.limit());
    }
    new TreeMap<>(estimate.loads())
        .forEach((term, load) -> text.format("  %-9s %8.2f workers%n", getLabel(term), load));
    return text.toString();
  }

  private static void appendCosts(Formatter text, CostModel costs, List<String> chainNames) {
    text.format("Fitted costs%n");
    for (int chain = 0; chain < costs.executionNanos().size(); chain++) {
      double nanos = costs.executionNanos().get(chain) * costs.executionFactor();
      if (!chainNames.get(chain).isEmpty()) { // A deploy has not removed the chain.
        text.format("  execution  %,10.0f ns per record in %s%n", nanos, chainNames.get(chain));
      }
    }
    text.format("  local      %,10.0f ns per handoff%n", costs.localRecordNanos());
    text.format("  remote     %,10.0f ns per handoff, at each end%n", costs.remoteRecordNanos());
    text.format("  bytes      %,10.1f ns each%n", costs.byteNanos());
    text.format("  messages   %,10.0f ns each%n", costs.messageNanos());
    text.format(
        "  clients    %,10.1f %% of a core that has source tasks%n", 100 * costs.clientLoad());
    text.format("  tasks      %,10.2f %% of a core each%n", costs.taskNanos() / 1e7);
    text.format("  base       %,10.1f %% of a core%n%n", 100 * costs.baseLoad());
  }

  private static void appendWorkers(Formatter text, List<Explanation.WorkerLoad> workers) {
    text.format("Load in percent, predicted/observed%n" + WORKER_ROW, "NODE", "SPEED", "TOTAL");
    for (CostTerm term : CostTerm.values()) {
      text.format(TERM_CELL, getLabel(term).toUpperCase(Locale.ROOT));
    }
    for (Explanation.WorkerLoad worker : workers) {
      text.format(
          "%n" + WORKER_ROW,
          worker.node(),
          String.format(Locale.ROOT, "%.2f", worker.speed()),
          formatLoads(worker.predictedLoad(), worker.observedLoad()));
      for (CostTerm term : CostTerm.values()) {
        text.format(
            TERM_CELL,
            formatLoads(
                worker.predictedTerms().getOrDefault(term, 0.0),
                worker.observedTerms().getOrDefault(term, 0.0)));
      }
    }
    text.format("%n");
  }

  private static String formatLoads(double predictedLoad, double observedLoad) {
    return Math.round(100 * predictedLoad) + "/" + Math.round(100 * observedLoad);
  }

  private static String getLabel(CostTerm term) {
    return term.name().replace("_HANDOFFS", "").toLowerCase(Locale.ROOT);
  }
}
