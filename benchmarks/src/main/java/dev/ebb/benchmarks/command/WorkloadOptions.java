package dev.ebb.benchmarks.command;

import dev.ebb.benchmarks.workload.LegScan;
import dev.ebb.benchmarks.workload.PipelineKind;
import dev.ebb.benchmarks.workload.RateProfile;
import dev.ebb.benchmarks.workload.Workload;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that decide the input. All processes of one run must agree on them. */
final class WorkloadOptions {
  static final double DEFAULT_RATE = 200_000;
  private static final Duration DEFAULT_DURATION = Duration.ofSeconds(40);
  private static final int MAX_LEGS = 10_000;

  @Option(names = "--pipeline", description = "The pipeline that runs: fleet, rekey or fan-out.")
  private PipelineKind pipeline = PipelineKind.FLEET;

  @Mixin final FleetOptions fleet = new FleetOptions();

  @Option(names = "--legs", description = "Legs per truck, at 2 KiB of state each.")
  private int legCount = 8;

  @Option(
      names = "--scan-percent",
      description =
          "The share of the trucks that send one position on every leg, to read cold state.")
  private int scanPercent = 0;

  @Option(
      names = "--scan-start",
      defaultValue = "0s",
      description = "When in the timed phase they begin.")
  private Duration scanStart = Duration.ZERO;

  @Option(
      names = "--rate",
      description =
          "A constant rate in positions per second. Default: 200000, or 20000 with --profile"
              + " heavy.")
  private @Nullable Double rate;

  @Option(
      names = "--duration",
      description = "The length of the timed phase at a constant rate. Default: 40s.")
  private @Nullable Duration duration;

  @Option(
      names = "--rate-points",
      paramLabel = "<seconds:rate,...>",
      description = "A rate that is linear between the given points.")
  private @Nullable RateProfile ratePoints;

  @Option(
      names = "--day-peak-rate",
      description = "Play the specification's day, scaled to this peak rate.")
  private @Nullable Double dayPeakRate;

  @Option(names = "--seconds-per-hour", description = "The speed of the day.")
  private double secondsPerHour = 60;

  @Option(
      names = "--warm-up",
      defaultValue = "20s",
      description = "Load before the timed phase, which is checked but not measured.")
  private Duration warmUp = Duration.ZERO;

  /** Creates the workload for an engine that was started with this seed's fences. */
  Workload createWorkload() {
    return createWorkload(fleet.requireSeed(), DEFAULT_RATE);
  }

  Workload createWorkload(long seed, double defaultRate) {
    return createWorkload(seed, warmUp, createProfile(defaultRate));
  }

  /** Creates a workload at {@code --rate}, for a caller that does its own warm-up. */
  Workload createConstantWorkload(Duration length) {
    if (rate == null || duration != null || ratePoints != null || dayPeakRate != null) {
      throw new IllegalArgumentException(
          "give --rate, and none of --duration, --rate-points and --day-peak-rate");
    }
    return createWorkload(fleet.requireSeed(), Duration.ZERO, RateProfile.ofConstant(rate, length));
  }

  Duration getWarmUp() {
    return warmUp;
  }

  private Workload createWorkload(long seed, Duration warmUpLength, RateProfile profile) {
    OptionChecks.requireInRange("--legs", legCount, 1, MAX_LEGS);
    OptionChecks.requireInRange("--scan-percent", scanPercent, 0, 100);
    var workload =
        new Workload(pipeline, seed, fleet.getTruckCount(), legCount, warmUpLength, profile);
    workload.setLegScan(new LegScan(warmUpLength.plus(scanStart).toMillis(), scanPercent));
    return workload;
  }

  private RateProfile createProfile(double defaultRate) {
    boolean isConstant = rate != null || duration != null;
    if ((isConstant ? 1 : 0) + (ratePoints != null ? 1 : 0) + (dayPeakRate != null ? 1 : 0) > 1) {
      throw new IllegalArgumentException(
          "give only one of --rate with --duration, --rate-points and --day-peak-rate");
    }
    if (ratePoints != null) {
      return ratePoints;
    }
    if (dayPeakRate != null) {
      return RateProfile.ofDay(dayPeakRate, secondsPerHour);
    }
    return RateProfile.ofConstant(
        Objects.requireNonNullElse(rate, defaultRate),
        Objects.requireNonNullElse(duration, DEFAULT_DURATION));
  }
}
