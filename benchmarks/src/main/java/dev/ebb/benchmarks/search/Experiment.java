package dev.ebb.benchmarks.search;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Warms a cluster up, and then runs steps on it, one after the other, under one checked load. */
public final class Experiment {
  /**
   * The bounds of an experiment.
   *
   * @param initialWorkers the offline best, as far as it is known
   * @param timeout the time after which no further step starts
   */
  public record Config(
      int maxWorkers,
      int initialWorkers,
      List<String> strategies,
      List<Integer> flushMillis,
      Duration warmUp,
      Duration plannerTimeout,
      Duration timeout) {}

  private record Result(String title, Optional<Measurement> measurement) {}

  private static final double CALIBRATION_FACTOR = 1.15;
  private static final int MAX_CALIBRATION_DECREASES = 10;

  private final Testbed testbed;
  private final Config config;
  private final Consumer<String> log;
  private final Candidate evenPlacement;
  private final Instant deadline;
  private final OfflineSearch search;
  private final List<Result> results = new ArrayList<>();
  private double fullRate;

  /** The latest offline best, scaled to the full rate. */
  private double bestCount;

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
    deadline = Instant.now().plus(config.timeout());
    search =
        new OfflineSearch(
            new ClusterTrials(testbed, log), candidates, config.maxWorkers(), deadline);
    fullRate = testbed.getMaxRate();
    bestCount = config.initialWorkers();
  }

  /** Runs {@code steps}, and ends the load. */
  public void runSteps(List<Step> steps) throws IOException, InterruptedException {

    warmUpWorkers(getRate(steps.getFirst()));
    for (Step step : steps) {
      String title = "%s at %d/s".formatted(step.name(), Math.round(getRate(step)));
      if (Instant.now().isAfter(deadline)) {
        log.accept("skipping " + title + " after the timeout");
        continue;
      }
      log.accept("starting " + title);
      if (step.name().equals(Step.CALIBRATE)) {
        fullRate = findSustainedRate(getRate(step));
      } else {
        results.add(new Result(title, runStep(step)));
        log.accept("unverified: " + describeResult(results.getLast()));
      }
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
    Instant start = Instant.now();
    for (long second = 1;
        second <= seconds;
        second = 1 + Duration.between(start, Instant.now()).toSeconds()) {
      testbed.setRate(rate * Math.min(1, 2.0 * second / seconds));
      Thread.sleep(1_000);
      testbed.drainBacklogAbove(Duration.ofSeconds(2));
    }
  }

  /** Returns a rate that roughly needs {@code initialWorkers}, whatever the machines' speed. */
  private double findSustainedRate(double initialRate) throws IOException, InterruptedException {
    double rate = initialRate;
    int decreaseCount = 0;
    for (; !sustainsRate(rate); rate /= CALIBRATION_FACTOR) {
      if (++decreaseCount > MAX_CALIBRATION_DECREASES) {
        throw new IOException(
            config.initialWorkers()
                + " workers do not sustain even "
                + Math.round(rate)
                + " positions/s");
      }
    }
    while (rate * CALIBRATION_FACTOR <= testbed.getMaxRate()
        && sustainsRate(rate * CALIBRATION_FACTOR)) {
      rate *= CALIBRATION_FACTOR;
    }
    return rate;
  }

  private boolean sustainsRate(double rate) throws IOException, InterruptedException {
    testbed.setRate(rate);
    return search.tryBestStrategy(config.initialWorkers());
  }

  private Optional<Measurement> runStep(Step step) throws IOException, InterruptedException {
    double rateFraction = step.ratePercent() / 100.0;
    int initialCount =
        Math.clamp(
            Math.round(step.initialFactor() * bestCount * rateFraction), 1, config.maxWorkers());
    testbed.setRate(getRate(step));
    if (step.name().equals(Step.OFFLINE)) {
      Optional<Measurement> best = search.findBest(initialCount);
      best.ifPresent(measurement -> bestCount = measurement.workerCount() / rateFraction);
      return best;
    }
    testbed.setRate(getRate(step) / 2);
    testbed.applyCandidate(evenPlacement, initialCount);
    testbed.setRate(getRate(step));
    return Optional.of(new PlannerRun(testbed, config.plannerTimeout()).runPlanner(step.name()));
  }

  private double getRate(Step step) {
    return fullRate * step.ratePercent() / 100;
  }

  private String describeResult(Result result) {
    return result.title()
        + ": "
        + result
            .measurement()
            .map(measurement -> measurement.describe(testbed.timeline))
            .orElse("found no count that holds");
  }
}
