package dev.ebb.benchmarks.command;

import dev.ebb.benchmarks.cluster.LocalCluster;
import dev.ebb.benchmarks.noise.CpuNoise;
import dev.ebb.benchmarks.workload.RateProfile;
import dev.ebb.benchmarks.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** A short day on an elastic cluster that fits this machine. */
@Command(
    name = "demo",
    description = "Play a two-minute day on an elastic local cluster, and verify every answer.")
public final class DemoCommand implements Callable<Integer> {
  /**
   * Fractions of the peak rate. The ramp is gentler than that of the specification's day, which at
   * this speed would be shorter than the warm-up of a new worker's JVM.
   */
  private static final RateProfile DAY = RateProfile.parse("0:0.1,10:0.1,55:1,70:1,85:0.1,135:0.1");

  private static final Duration WARM_UP = Duration.ofSeconds(25);
  private static final int TRUCK_COUNT = 4_000;
  private static final int LEG_COUNT = 4;

  /** The rate triples before the first new worker has started, so the night's must hold that. */
  private static final int MAX_WORKERS_PER_NIGHT_WORKER = 3;

  /** Costly user code lets a low event rate, and so a cheap generator, occupy several workers. */
  private static final Duration POSITION_COST = Duration.ofNanos(100_000);

  /** The cores that are left to the generator, the JIT compilers and the workers' base load. */
  private static final double RESERVED_CORES = 0.5;

  /** The share of the other cores that user code takes at the peak. */
  private static final double PEAK_UTILIZATION = 0.5;

  private static final double MIN_PEAK_CORES = 0.2;
  private static final double MAX_PEAK_CORES = 4.5;

  @Mixin private final ClusterOptions cluster = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    int cpuCount = Runtime.getRuntime().availableProcessors();
    double peakCores =
        Math.clamp(PEAK_UTILIZATION * (cpuCount - RESERVED_CORES), MIN_PEAK_CORES, MAX_PEAK_CORES);
    int maxWorkers = Math.max(2, (int) Math.ceil(2 * peakCores));
    int minWorkers = Math.ceilDiv(maxWorkers, MAX_WORKERS_PER_NIGHT_WORKER);
    double peakRate = peakCores * 1e9 / POSITION_COST.toNanos();
    var workload =
        new Workload(
            FleetOptions.createSeed(), TRUCK_COUNT, LEG_COUNT, WARM_UP, DAY.scale(1, peakRate));

    var arguments = new ArrayList<String>();
    arguments.addAll(List.of("--min-workers", Integer.toString(minWorkers)));
    arguments.addAll(List.of("--max-workers", Integer.toString(maxWorkers)));
    arguments.addAll(StageWork.calibrate(POSITION_COST).toArguments());
    LocalCluster.Config config =
        cluster.createConfig(workload.getPipeline().toString(), maxWorkers, arguments);
    return new ClusterBenchmark(
            workload,
            config,
            CpuNoise.Config.NONE,
            new ClientOptions(),
            new LatencyTraceOption(),
            List.of())
        .runBenchmark();
  }
}
