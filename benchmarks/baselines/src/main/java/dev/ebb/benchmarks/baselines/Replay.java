package dev.ebb.benchmarks.baselines;

import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.planner.Explanation;
import dev.ebb.planner.Numerics;
import dev.ebb.planner.Plan;
import dev.ebb.planner.Planner;
import dev.ebb.planner.control.CostBasedPlanner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/**
 * Passes a {@link Recording} to Ebb's planner, and prints what it concludes each second. The loop
 * is open: the recorded cluster does not follow the new plans.
 */
public final class Replay {
  private Replay() {}

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 1) {
      throw new IllegalArgumentException("usage: Replay RECORDING_FILE");
    }
    replayFile(Path.of(arguments[0]), Replay::printPlan);
  }

  static void replayFile(Path file, BiConsumer<Recording.Round, Plan> listener) throws IOException {
    var planners = new HashMap<List<Deployment.ChainDescriptor>, Planner>();
    Recording.readRounds(
        file,
        round -> {
          Planner planner =
              planners.computeIfAbsent(
                  round.chains(),
                  chains -> new CostBasedPlanner(Deployment.ofChains("recorded", chains)));
          round
              .reports()
              .forEach(each -> planner.observe(each.worker(), each.timeNanos(), each.report()));
          listener.accept(
              round, planner.plan(round.timeNanos(), round.toSnapshot(), round.policy()));
        });
  }

  private static void printPlan(Recording.Round round, Plan plan) {
    Explanation explanation = Objects.requireNonNull(plan.explanation());
    System.out.printf(
        Locale.ROOT,
        "%.0f s\trate %.0f, planned %.0f\tworkers %d, recorded %d\tpredicted/observed %s\t%s\t%s%n",
        Numerics.toSeconds(round.timeNanos()),
        explanation.inputRate(),
        explanation.plannedRate(),
        plan.workerCount(),
        round.workerCount(),
        explanation.workers().stream()
            .map(
                worker ->
                    Math.round(100 * worker.predictedLoad())
                        + "/"
                        + Math.round(100 * worker.observedLoad()))
            .collect(Collectors.joining(" ")),
        plan.reason(),
        explanation.costs());
  }
}
