package dev.ebb.cli.options;

import dev.ebb.cluster.control.Prices;
import dev.ebb.cluster.system.ConfigurationException;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The limits within which the coordinators choose the worker count. */
public final class ScalingOptions {
  private static final int DEFAULT_MIN_WORKERS = 3;

  /** An inclusive range of worker counts. */
  public record WorkerRange(int min, int max) {}

  @Option(names = "--workers", paramLabel = "N", description = "A fixed worker count.")
  private @Nullable Integer workerCount;

  @Option(
      names = "--min-workers",
      paramLabel = "N",
      description = "Default: " + DEFAULT_MIN_WORKERS + ".")
  private @Nullable Integer minWorkers;

  @Option(
      names = "--max-workers",
      paramLabel = "N",
      description = "Default: the CPU count for 'ebb local', 16 for 'ebb node'.")
  private @Nullable Integer maxWorkers;

  @Option(
      names = "--latency-limit",
      paramLabel = "DURATION",
      description = "The p99 latency to stay under. Default: 300ms.")
  private Duration latencyLimit = Duration.ofMillis(300);

  @Option(
      names = "--provision-delay",
      paramLabel = "DURATION",
      description = "A wait before each new worker, to model a machine's start. Default: 0s.")
  private Duration provisionDelay = Duration.ZERO;

  /**
   * Saves the standbys' memory, CPU time and traffic, and makes moves and failovers take seconds.
   * It suits a pipeline whose latency does not matter: see journal/decisions/standby-protocol.md.
   */
  @Option(
      names = "--no-task-standbys",
      description = "Keep no standbys of tasks. Moves and failovers then take seconds.")
  private boolean omitsStandbys;

  @Mixin private PriceOptions priceOptions = new PriceOptions();

  public WorkerRange getWorkerRange(int defaultMaxWorkers) {
    if (workerCount != null && (minWorkers != null || maxWorkers != null)) {
      throw new ConfigurationException("--workers excludes --min-workers and --max-workers");
    }
    Integer givenMin = workerCount != null ? workerCount : minWorkers;
    Integer givenMax = workerCount != null ? workerCount : maxWorkers;
    int min = Objects.requireNonNullElse(givenMin, DEFAULT_MIN_WORKERS);
    int max = Objects.requireNonNullElse(givenMax, Math.max(min, defaultMaxWorkers));
    if (givenMin == null) {
      min = Math.min(min, max);
    }
    if (min < 1) {
      throw new ConfigurationException("the worker count must be at least 1, but is " + min);
    }
    if (min > max) {
      throw new ConfigurationException("--min-workers " + min + " exceeds --max-workers " + max);
    }
    return new WorkerRange(min, max);
  }

  public Duration getLatencyLimit() {
    if (!latencyLimit.isPositive()) {
      throw new ConfigurationException("--latency-limit must be positive");
    }
    return latencyLimit;
  }

  public Duration getProvisionDelay() {
    return provisionDelay;
  }

  public Prices getPrices() {
    return priceOptions.getPrices();
  }

  public boolean keepsStandbys() {
    return !omitsStandbys;
  }
}
