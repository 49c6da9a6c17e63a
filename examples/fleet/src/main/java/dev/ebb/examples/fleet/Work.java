package dev.ebb.examples.fleet;

import dev.ebb.api.Parameters;

/** The artificial CPU cost that the parameter {@code work.<stage>} adds. It changes no output. */
final class Work {
  private final int roundCount;

  /** A field, so that the JIT compiler cannot drop the computation. */
  private long hash = 1;

  Work(Parameters parameters, String stageName) {
    String name = "work." + stageName;
    roundCount = parameters.getInt(name, 0);
    if (roundCount < 0) {
      throw new IllegalArgumentException(
          "parameter '" + name + "' must not be negative, but is " + roundCount);
    }
  }

  void runRounds() {
    long value = hash;
    for (int round = 0; round < roundCount; round++) {
      value = (value ^ (value >>> 31)) * 0x9E3779B97F4A7C15L;
    }
    hash = value;
  }
}
