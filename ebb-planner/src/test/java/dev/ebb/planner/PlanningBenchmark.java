package dev.ebb.planner;

import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.IntToDoubleFunction;

/**
 * Times the plans for about 1,000 workers and 20,000 tasks. See docs/planner.md for the command.
 */
final class PlanningBenchmark {
  private static final double RATE = 11_000_000;

  private PlanningBenchmark() {}

  public static void main(String[] arguments) {
    var cluster =
        new SyntheticCluster(new Workload(5_000, 60_000, 1_000, 1L << 30), 1_000, 1_000, 1);
    timePhase("start", cluster, 30, _ -> RATE);
    cluster.policy = SyntheticCluster.createPolicy(3, 1_500);
    timePhase("steady", cluster, 30, _ -> RATE);
    timePhase("ramp", cluster, 30, second -> RATE * (1 + 0.005 * second));
    timePhase("halving", cluster, 40, _ -> RATE / 2);
    timePhase("doubling", cluster, 40, _ -> RATE);
  }

  private static void timePhase(
      String name, SyntheticCluster cluster, int seconds, IntToDoubleFunction rate) {
    cluster.planningNanos.clear();
    IntSummaryStatistics workers =
        cluster.runProfile(seconds, rate).stream()
            .mapToInt(SyntheticCluster.Step::workerCount)
            .summaryStatistics();
    List<Long> nanos = cluster.planningNanos.stream().sorted().toList();
    System.out.printf(
        "%-8s %,5d to %,5d workers: median %d ms, longest %d ms%n",
        name,
        workers.getMin(),
        workers.getMax(),
        nanos.get(nanos.size() / 2) / 1_000_000,
        nanos.getLast() / 1_000_000);
  }
}
