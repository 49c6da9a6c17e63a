package dev.ebb.benchmarks.baselines;

import dev.ebb.cluster.TaskId;
import dev.ebb.planner.CostBasedPlanner;
import dev.ebb.planner.CostTerm;
import dev.ebb.planner.Planner;
import java.util.Locale;
import java.util.Set;

/** Creates planners by name. */
final class Planners {
  static final String EBB = "ebb";
  private static final String ABLATION_PREFIX = "ebb-without-";

  private Planners() {}

  static Planner createPlanner(Selection selection, Measurements measurements) {
    String name = selection.planner();
    if (name.equals(EBB)) {
      return new CostBasedPlanner(measurements.getDeployment());
    }
    if (name.startsWith(ABLATION_PREFIX)) {
      String term =
          name.substring(ABLATION_PREFIX.length()).replace('-', '_').toUpperCase(Locale.ROOT);
      return new CostBasedPlanner(measurements.getDeployment(), Set.of(CostTerm.valueOf(term)));
    }
    PlacementStrategy even = new EvenPlacement(measurements.getDeployment());
    return switch (name) {
      case "cpu-threshold" -> new BaselinePlanner(new CpuThresholdRule(measurements), even);
      case "ds2" ->
          new BaselinePlanner(new TrueRateRule(measurements, selection.offeredRate()), even);
      case "clasp" -> {
        var clasp = new ClaspScheduler(measurements, selection.offeredRate());
        yield new BaselinePlanner(clasp, clasp);
      }
      case "even" -> new BaselinePlanner(CountRule.FIXED, even);
      case "balanced" ->
          new BaselinePlanner(CountRule.FIXED, new BalancedPlacement(measurements, task -> task));
      case "aligned" ->
          new BaselinePlanner(CountRule.FIXED, new BalancedPlacement(measurements, TaskId::shard));
      case "staged" -> new BaselinePlanner(CountRule.FIXED, new StagedPlacement(measurements));
      default -> throw new IllegalArgumentException("unknown planner '" + name + "'");
    };
  }
}
