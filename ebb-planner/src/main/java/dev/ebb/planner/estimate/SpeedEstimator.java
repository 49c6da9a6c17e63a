package dev.ebb.planner.estimate;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Splits each task's time per record into three factors: the chain's, the task's and the machine's.
 * What most tasks of a worker have in common is due to its machine. The rest is due to the task's
 * records, and moves with it. Only reports of one round are compared, so a change that affects a
 * whole chain cancels out.
 */
final class SpeedEstimator {
  /** The median of fewer tasks cannot separate a costly task from a slow machine. */
  private static final int MIN_TASK_COUNT = 3;

  /** Machines differ less than this, so a larger factor is due to the work. */
  private static final double MAX_SLOWDOWN = 3;

  /** Keeps an error in a machine's speed from staying in its tasks' costs. */
  private static final double PRIOR_WEIGHT = 0.2;

  /** {@code nanos} is the time per record, divided by the task's relative cost so far. */
  private record Sample(Observation observation, TaskId task, long recordCount, double nanos) {}

  /**
   * As logarithms, since a mean of ratios exceeds their median. All costs of a chain would grow
   * without bound, and its tasks would no longer show the speeds of their machines.
   */
  private final Map<TaskId, DecayingMean> logCosts = new HashMap<>();

  private final Map<Integer, DecayingMean> meanLogNanos = new HashMap<>();
  private final Map<NodeId, Double> latestSlowdowns = new HashMap<>();

  /** Returns the factor by which {@code node} has slowed its tasks in the latest round. */
  double getLatestSlowdown(NodeId node) {
    return latestSlowdowns.getOrDefault(node, 1.0);
  }

  /** Returns the time that a record of {@code task} takes, relative to its chain's median task. */
  private double getCost(TaskId task) {
    DecayingMean logCost = logCosts.get(task);
    return logCost == null ? 1 : StrictMath.exp(logCost.computeMean(0));
  }

  /** Learns the tasks' costs and the machines' speeds from one round of {@code observations}. */
  void addObservations(
      List<Observation> observations, Function<Observation, MachineStatistics> toMachine) {
    latestSlowdowns.clear();
    observations.forEach(
        each -> latestSlowdowns.put(each.node(), 1 / toMachine.apply(each).getCoreSpeed()));
    List<List<Sample>> samplesByReport = observations.stream().map(this::listSamples).toList();
    var medianNanos = new HashMap<Integer, Double>();
    samplesByReport.stream()
        .flatMap(List::stream)
        .collect(Collectors.groupingBy(sample -> sample.task.chain()))
        .forEach(
            (chain, samples) -> {
              double nanos = Numerics.computeMedian(samples.stream().mapToDouble(Sample::nanos));
              if (isUsual(chain, nanos)) {
                medianNanos.put(chain, nanos);
              }
            });
    for (List<Sample> samples : samplesByReport) {
      samples.removeIf(sample -> !medianNanos.containsKey(sample.task.chain()));
      if (!samples.isEmpty()) {
        addSamples(samples, medianNanos, toMachine.apply(samples.getFirst().observation));
      }
    }
  }

  /**
   * Returns false for a round such as one of many timers, in which records do not cause the time.
   */
  private boolean isUsual(int chain, double nanos) {
    double logNanos = StrictMath.log(nanos);
    DecayingMean mean = meanLogNanos.computeIfAbsent(chain, _ -> new DecayingMean());
    mean.decayWeights(Numerics.computeDecay(1, Tuning.WARM_UP_SECONDS));
    double difference = logNanos - mean.computeMean(logNanos);
    mean.addSample(logNanos, 1);
    return isPlausible(StrictMath.exp(difference));
  }

  private static boolean isPlausible(double slowdown) {
    return slowdown < MAX_SLOWDOWN && slowdown > 1 / MAX_SLOWDOWN;
  }

  private List<Sample> listSamples(Observation observation) {
    var samples = new ArrayList<Sample>();
    for (TaskReport task : observation.report().tasks()) {
      double nanos = observation.getCpuNanos(task);
      if (task.processedRecords() > 0 && nanos > 0 && observation.weight() > 0) {
        samples.add(
            new Sample(
                observation,
                task.task(),
                task.processedRecords(),
                nanos / task.processedRecords() / getCost(task.task())));
      }
    }
    return samples;
  }

  private void addSamples(
      List<Sample> samples, Map<Integer, Double> medianNanos, MachineStatistics machine) {
    record Ratio(TaskId task, double value, double typicalNanos) {}
    Observation observation = samples.getFirst().observation;
    var ratios = new ArrayList<Ratio>();
    for (Sample sample : samples) {
      double nanos = medianNanos.getOrDefault(sample.task.chain(), sample.nanos);
      ratios.add(new Ratio(sample.task, sample.nanos / nanos, sample.recordCount * nanos));
    }
    ratios.sort(Comparator.comparingDouble(Ratio::value));
    double totalNanos = ratios.stream().mapToDouble(Ratio::typicalNanos).sum();
    double median = 1;
    double remainingNanos = totalNanos / 2;
    for (int index = 0; remainingNanos > 0; index++) {
      median = ratios.get(index).value;
      remainingNanos -= ratios.get(index).typicalNanos;
    }
    if (ratios.size() >= MIN_TASK_COUNT && isPlausible(median)) {
      latestSlowdowns.put(observation.node(), median);
      machine.addSlowdown(observation, median, totalNanos);
    }
    double slowdown = getLatestSlowdown(observation.node());
    double decay =
        Numerics.computeDecay(observation.getSeconds(), 2 * Tuning.TASK_HALF_LIFE_SECONDS);
    for (Ratio ratio : ratios) {
      DecayingMean logCost =
          logCosts.computeIfAbsent(ratio.task, _ -> new DecayingMean(PRIOR_WEIGHT));
      double value = logCost.computeMean(0) + StrictMath.log(ratio.value / slowdown);
      logCost.decayWeights(decay);
      logCost.addSample(value, observation.weight());
    }
  }
}
