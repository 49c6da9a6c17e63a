package dev.ebb.benchmarks.baselines;

import dev.ebb.cluster.TaskId;
import dev.ebb.planner.CostTerm;
import dev.ebb.planner.Planner;
import dev.ebb.planner.control.CostBasedPlanner;
import java.util.Locale;
import java.util.Set;

/** Creates planners by name. */
final class Planners {
  static final String EBB = "ebb";
  static final String EVEN = "even";
  private static final String ABLATION_PREFIX = "ebb-without-";

  private Planners() {}

  static Planner createPlanner(
      Selection selection, Measurements measurements, WorkerRanking ranking) {
    String name = selection.planner();
    if (name.equals(EBB)) {
      return new CostBasedPlanner(measurements.getDeployment());
    }
    if (name.startsWith(ABLATION_PREFIX)) {
      String term =
          name.substring(ABLATION_PREFIX.length()).replace('-', '_').toUpperCase(Locale.ROOT);
      return new CostBasedPlanner(measurements.getDeployment(), Set.of(CostTerm.valueOf(term)));
    }
    if (name.equals("swap-even") || name.equals("swap-odd")) {
      return new SwapPlanner(measurements, name.equals("swap-even") ? 0 : 1);
    }
    var even = new EvenPlacement(measurements.getDeployment());
    var clasp = new ClaspScheduler(measurements, selection.offeredRate());
    CountRule countRule =
        switch (name) {
          case "cpu-threshold" -> new CpuThresholdRule(measurements);
          case "ds2" -> new TrueRateRule(measurements, selection.offeredRate());
          case "clasp" -> clasp;
          default -> CountRule.FIXED;
        };
    PlacementStrategy strategy =
        switch (name) {
          case EVEN, "cpu-threshold", "ds2" -> even;
          case "clasp" -> clasp;
          case "balanced" -> new BalancedPlacement(measurements, task -> task);
          case "aligned" -> new BalancedPlacement(measurements, TaskId::shard);
          case "staged" -> new StagedPlacement(measurements);
          default -> throw new IllegalArgumentException("unknown planner '" + name + "'");
        };
    return new BaselinePlanner(countRule, strategy, ranking.getFastestFirst());
  }
}
