package dev.ebb.benchmarks.command;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The pipeline's {@code work.*} parameters, as a multiple of those of the heavy profile. */
record StageWork(double heavyFraction) {
  private static final List<Map.Entry<String, Integer>> HEAVY_ROUNDS =
      List.of(
          Map.entry("parse", 4_000),
          Map.entry("enrich", 4_000),
          Map.entry("geofence", 10_000),
          Map.entry("deviation", 12_000),
          Map.entry("scoring", 10_000),
          Map.entry("alerting", 10_000));

  /** The sum of the above without alerting, which few positions reach. */
  private static final int HEAVY_ROUNDS_PER_POSITION = 40_000;

  private static final int CALIBRATION_ROUNDS = 5_000_000;
  private static final int CALIBRATION_REPEATS = 20;

  /**
   * Times the rounds on this machine, and returns the work that costs {@code cost} per position.
   */
  static StageWork calibrate(Duration cost) {
    long fastestNanos = Long.MAX_VALUE;
    for (int i = 0; i < CALIBRATION_REPEATS; i++) {
      long startNanos = System.nanoTime();
      // A round maps only 0 to 0. The test keeps the compiler from removing the loop.
      if (runRounds(i + 1) != 0) {
        fastestNanos = Math.min(fastestNanos, System.nanoTime() - startNanos);
      }
    }
    double nanosPerRound = (double) fastestNanos / CALIBRATION_ROUNDS;
    return new StageWork(cost.toNanos() / nanosPerRound / HEAVY_ROUNDS_PER_POSITION);
  }

  /** Returns the arguments for {@code ebb local}. */
  List<String> toArguments() {
    var arguments = new ArrayList<String>();
    for (Map.Entry<String, Integer> stage : HEAVY_ROUNDS) {
      long rounds = Math.round(stage.getValue() * heavyFraction);
      if (rounds > 0) {
        arguments.addAll(List.of("--param", "work." + stage.getKey() + "=" + rounds));
      }
    }
    return arguments;
  }

  private static long runRounds(long initialHash) {
    long hash = initialHash;
    for (int round = 0; round < CALIBRATION_ROUNDS; round++) {
      hash = (hash ^ (hash >>> 31)) * 0x9E3779B97F4A7C15L;
    }
    return hash;
  }
}
