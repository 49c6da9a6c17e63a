package dev.ebb.planner.synthetic;

import static dev.ebb.planner.synthetic.SyntheticCluster.createSettled;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.function.LongFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;

/**
 * Prints what the planner costs and misses in synthetic scenarios. The arguments are the first
 * seed, the number of seeds, and a regular expression for the scenarios' names.
 */
final class ScenarioBenchmark {
  private static final int DAY_SECONDS = 1_440;

  private ScenarioBenchmark() {}

  public static void main(String[] arguments) {
    long firstSeed = Long.parseLong(arguments[0]);
    long seedCount = Long.parseLong(arguments[1]);
    System.out.println(
        "scenario          core-hours  late windows  runs with none  moves  optional  repeated  to"
            + " standbys  most workers  final workers  slowest plan, ms");
    listScenarios()
        .forEach(
            (name, scenario) -> {
              if (name.matches(arguments[2])) {
                printMeans(
                    name,
                    LongStream.range(firstSeed, firstSeed + seedCount)
                        .parallel()
                        .mapToObj(scenario)
                        .toList());
              }
            });
  }

  private static Map<String, LongFunction<Run>> listScenarios() {
    Platform low = Platform.LOW_OVERHEAD;
    Platform high = Platform.HIGH_OVERHEAD;
    Workload light = Workload.createLight(72);
    IntToDoubleFunction day = new Day(60, 2_000_000)::getRate;
    var scenarios = new LinkedHashMap<String, LongFunction<Run>>();
    Platform vms = Platform.SHARED_VMS;
    Workload lean = Workload.createFleet(72, 9, 1_200, 59_000_000_000L);
    Platform leanVms = vms.withRecordNanos(550);
    scenarios.put("vm-day", seed -> runFullDay(light, vms, day, DAY_SECONDS, seed));
    scenarios.put("vm-lean-day", seed -> runFullDay(lean, leanVms, day, DAY_SECONDS, seed));
    scenarios.put(
        "flash-crowd",
        seed -> createSettled(lean, leanVms, 3, 300_000, 100, seed).runAtRate(120, 1_500_000));
    scenarios.put(
        "tripled-cost",
        seed -> {
          var cluster = createSettled(Workload.createHeavy(72), low, 4, 30_000, 90, seed);
          cluster.workload = Workload.createFleet(72, 180_000, 1L << 30);
          return cluster.runAtRate(120, 30_000);
        });
    scenarios.put(
        "costly-links",
        seed ->
            new SyntheticCluster(
                    Workload.createHeavy(160),
                    low.withNoise(0.5).withLinkNanos(970_000),
                    36,
                    36,
                    seed)
                .runAtRate(360, 207_000)
                .skipSeconds(120));
    scenarios.put(
        "vm-long-ramp",
        seed ->
            runFullDay(
                lean,
                leanVms,
                second -> new Day(3_600, 2_000_000).getRate(14_000 + second),
                11_400,
                seed));
    scenarios.put(
        "shifting-hot-keys",
        seed -> {
          var cluster = createSettled(lean, leanVms, 8, 1_000_000, 100, seed);
          var steps = new ArrayList<Run.Step>();
          for (int shard = 0; shard < 6; shard++) {
            cluster.concentrateRecords(new TaskId(0, 11 * shard), 0.08);
            steps.addAll(cluster.runAtRate(60, 1_000_000).steps());
          }
          return new Run(steps);
        });
    scenarios.put("day", seed -> runDay(light, low, day, seed));
    scenarios.put("day-half-noise", seed -> runDay(light, low.withNoise(0.5), day, seed));
    scenarios.put("day-36-shards", seed -> runDay(Workload.createLight(36), low, day, seed));
    scenarios.put("day-144-shards", seed -> runDay(Workload.createLight(144), low, day, seed));
    scenarios.put("day-high-overhead", seed -> runDay(Workload.createLight(144), high, day, seed));
    scenarios.put(
        "day-heavy",
        seed -> runDay(Workload.createHeavy(72), low, new Day(60, 150_000)::getRate, seed));
    scenarios.put(
        "shape-two-peaks",
        seed ->
            runDay(
                light,
                low,
                second -> 900_000 - 700_000 * Math.cos(4 * Math.PI * second / DAY_SECONDS),
                seed));
    scenarios.put(
        "shape-sawtooth",
        seed -> runDay(light, low, second -> 200_000 + 2_000 * (second % 800), seed));
    scenarios.put(
        "short-sawtooth",
        seed ->
            createSettled(Workload.createHeavy(72), low.withNoise(0.3), 4, 20_000, 60, seed)
                .runProfile(360, second -> 20_000 + 80_000 * (second % 120) / 120.0));
    scenarios.put(
        "short-two-peaks",
        seed ->
            createSettled(Workload.createHeavy(72), low.withNoise(0.3), 4, 15_000, 60, seed)
                .runProfile(360, second -> 57_500 - 42_500 * Math.cos(Math.PI * second / 90)));
    scenarios.put(
        "failure-on-ramp",
        seed -> {
          var cluster = createSettled(light, low, 12, day.applyAsDouble(0), 100, seed);
          cluster.runProfile(330, day);
          cluster.failWorker(new NodeId(1));
          return cluster.runProfile(120, second -> day.applyAsDouble(330 + second));
        });
    scenarios.put(
        "steady",
        seed -> createSettled(light, low, 13, 1_500_000, 300, seed).runAtRate(600, 1_500_000));
    scenarios.put(
        "from-half",
        seed -> createSettled(light, low, 5, 1_500_000, 60, seed).runAtRate(60, 1_500_000));
    scenarios.put(
        "from-triple",
        seed -> createSettled(light, low, 30, 1_500_000, 60, seed).runAtRate(60, 1_500_000));
    scenarios.put(
        "unchained",
        seed ->
            createSettled(Workload.createUnchained(36, 2_000), low, 16, 300_000, 120, seed)
                .runAtRate(300, 300_000));
    scenarios.put(
        "many-producers",
        seed ->
            createSettled(light, low.withClientNanos(10e6), 16, 1_500_000, 120, seed)
                .runAtRate(300, 1_500_000));
    scenarios.put(
        "doubling",
        seed -> createSettled(light, low, 6, 800_000, 200, seed).runAtRate(180, 1_600_000));
    scenarios.put(
        "night-after-load",
        seed ->
            createSettled(Workload.createLight(144), high, 36, 75_000, 60, seed)
                .runAtRate(60, 75_000));
    scenarios.put(
        "fixed-count",
        seed ->
            new SyntheticCluster(Workload.createFleet(144, 1_600, 1L << 30), high, 12, 12, seed)
                .runProfile(180, second -> 5_000 + 200_000 * (second / 45)));
    scenarios.put(
        "steady-200-workers",
        seed -> {
          var cluster = new SyntheticCluster(Workload.createHeavy(500), low, 200, 200, seed);
          cluster.runAtRate(30, 1_300_000);
          cluster.policy = SyntheticCluster.createPolicy(3, 250);
          cluster.runAtRate(120, 1_300_000);
          return cluster.runAtRate(300, 1_300_000);
        });
    scenarios.put(
        "overload-at-maximum",
        seed ->
            new SyntheticCluster(Workload.createHeavy(400), low, 200, 200, seed)
                .runAtRate(240, 2_500_000)
                .skipSeconds(120));
    scenarios.put(
        "thousand-workers",
        seed -> {
          var cluster = new SyntheticCluster(Workload.createHeavy(4_000), low, 1_000, 1_000, seed);
          cluster.runAtRate(30, 5_000_000);
          cluster.policy = SyntheticCluster.createPolicy(3, 1_000);
          return cluster.runProfile(180, second -> second / 60 == 1 ? 4_000_000 : 6_000_000);
        });
    return scenarios;
  }

  private static Run runDay(
      Workload workload, Platform platform, IntToDoubleFunction rate, long seed) {
    return createSettled(workload, platform, 12, rate.applyAsDouble(0), 100, seed)
        .runProfile(DAY_SECONDS, rate);
  }

  /** Starts like the day on VMs: on 24 workers, and then 180 s at the first rate. */
  private static Run runFullDay(
      Workload workload, Platform platform, IntToDoubleFunction rate, int seconds, long seed) {
    return createSettled(workload, platform, 24, rate.applyAsDouble(0), 150, seed)
        .runProfile(seconds, rate);
  }

  private static void printMeans(String name, List<Run> runs) {
    ToDoubleFunction<ToDoubleFunction<Run>> mean =
        metric -> runs.stream().mapToDouble(metric).average().orElseThrow();
    System.out.printf(
        "%-17s %10.2f %13.1f %14.0f%% %6.0f %9.0f %9.0f %12.0f %13.1f %14.1f %17.0f%n",
        name,
        mean.applyAsDouble(Run::sumCoreHours),
        mean.applyAsDouble(Run::countLateWindows),
        mean.applyAsDouble(run -> run.countLateWindows() == 0 ? 100 : 0),
        mean.applyAsDouble(Run::countMoves),
        mean.applyAsDouble(run -> run.listMoves().stream().filter(Run.Move::isOptional).count()),
        mean.applyAsDouble(run -> run.countRepeatedMoves(30)),
        mean.applyAsDouble(run -> run.listMoves().stream().filter(Run.Move::hadStandby).count()),
        mean.applyAsDouble(run -> run.summarizeWorkerCounts().getMax()),
        mean.applyAsDouble(Run::getFinalWorkerCount),
        mean.applyAsDouble(
            run ->
                run.steps().stream().mapToLong(Run.Step::planningNanos).max().orElseThrow() / 1e6));
  }
}
