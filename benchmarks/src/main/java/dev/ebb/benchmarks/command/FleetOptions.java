package dev.ebb.benchmarks.command;

import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that decide the fences. */
final class FleetOptions {
  private static final int MAX_TRUCKS = 10_000_000;

  @Option(
      names = "--seed",
      description = "The workload's seed. 'fleet' and 'fences' choose a fresh one by default.")
  private @Nullable Long seed;

  @Option(
      names = "--trucks",
      description = "The fleet's size. It also scales drivers, depots, regions and fences.")
  private int truckCount = 40_000;

  static long createSeed() {
    return ThreadLocalRandom.current().nextLong(1_000_000_000_000L);
  }

  long getOrCreateSeed() {
    if (seed == null) {
      seed = createSeed();
    }
    return seed;
  }

  long requireSeed() {
    if (seed == null) {
      throw new IllegalArgumentException(
          "--seed is required: use the seed of the engine's fences file");
    }
    return seed;
  }

  int getTruckCount() {
    return OptionChecks.requireInRange("--trucks", truckCount, 1, MAX_TRUCKS);
  }
}
