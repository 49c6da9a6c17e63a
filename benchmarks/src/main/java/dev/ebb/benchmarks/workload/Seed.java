package dev.ebb.benchmarks.workload;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.SplittableRandom;

/** A node in a tree of seeds. It gives random access to the random values of a workload. */
record Seed(long value) {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  /** Returns the child seed with the given index. */
  Seed derive(long index) {
    return new Seed(HashCommon.murmurHash3(value + (index + 1) * GOLDEN_RATIO));
  }

  Seed derive(String purpose) {
    return derive(purpose.hashCode());
  }

  /** Maps this seed to a uniform integer in [0, bound). */
  int toInt(int bound) {
    return (int) Math.unsignedMultiplyHigh(value, bound);
  }

  SplittableRandom createRandom() {
    return new SplittableRandom(value);
  }
}
