package dev.ebb.benchmarks.search;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Warms a cluster up, and then runs steps on it, one after the other, under one checked load. */
public final class Experiment {
  /**
   * The bounds of an experiment.
   *
   * @param initialWorkers the offline best at the workload's rate, as far as it is known
   */
  public record Config(
      int maxWorkers,
      int initialWorkers,
      List<String> strategies,
      List<Integer> flushMillis,
      Duration warmUp,
      Duration plannerTimeout) {}

  private record Result(String title, Optional<Measurement> measurement) {}

  private final Testbed testbed;
  private final Config config;
  private final Consumer<String> log;
  private final Candidate evenPlacement;
  private final OfflineSearch search;
  private final List<Result> results = new ArrayList<>();

  /** The latest offline best, per position per second. */
  private double workersPerRate;

  public Experiment(Testbed testbed, Config config, Consumer<String> log) {
    this.testbed = testbed;
    this.config = config;
    this.log = log;
    evenPlacement = new Candidate("even", config.flushMillis().getFirst());
    List<Candidate> candidates =
        config.strategies().stream()
            .flatMap(
                strategy ->
                    config.flushMillis().stream().map(flush -> new Candidate(strategy, flush)))
            .toList();
    search = new OfflineSearch(new ClusterTrials(testbed, log), candidates, config.maxWorkers());
    workersPerRate = config.initialWorkers() / testbed.getMaxRate();
  }

  /** Runs {@code steps}, and ends the load. */
  public void runSteps(List<Step> steps) throws IOException, InterruptedException {
    warmUpWorkers(getRate(steps.getFirst()));
    for (Step step : steps) {
      String title = "%s at %.0f/s".formatted(step.name(), getRate(step));
      log.accept("starting " + title);
      results.add(new Result(title, runStep(step)));
      log.accept("unverified: " + describeResult(results.getLast()));
    }
    testbed.endLoad();
  }

  /**
   * Describes every step's outcome. Once all output has arrived, this counts the stragglers too.
   */
  public List<String> describeResults() {
    return results.stream().map(this::describeResult).toList();
  }

  /** Ramps the load up on all workers, so that their code is compiled before any trial. */
  private void warmUpWorkers(double rate) throws IOException, InterruptedException {
    testbed.applyCandidate(evenPlacement, config.maxWorkers());
    long seconds = config.warmUp().toSeconds();
    for (int second = 1; second <= seconds; second++) {
      testbed.setRate(rate * Math.min(1, 2.0 * second / seconds));
      Thread.sleep(1_000);
      testbed.drainBacklogAbove(Duration.ofSeconds(2));
    }
  }

  private Optional<Measurement> runStep(Step step) throws IOException, InterruptedException {
    double rate = getRate(step);
    int initialCount =
        Math.clamp(
            Math.round(step.initialFactor() * workersPerRate * rate), 1, config.maxWorkers());
    testbed.setRate(rate);
    if (step.name().equals(Step.OFFLINE)) {
      Optional<Measurement> best = search.findBest(initialCount);
      best.ifPresent(measurement -> workersPerRate = measurement.workerCount() / rate);
      return best;
    }
    testbed.applyCandidate(evenPlacement, initialCount);
    return Optional.of(new PlannerRun(testbed, config.plannerTimeout()).runPlanner(step.name()));
  }

  private double getRate(Step step) {
    return step.rate() == 0 ? testbed.getMaxRate() : step.rate();
  }

  private String describeResult(Result result) {
    return result.title()
        + ": "
        + result
            .measurement()
            .map(measurement -> measurement.describe(testbed.timeline))
            .orElse("no count up to " + config.maxWorkers() + " holds");
  }
}
