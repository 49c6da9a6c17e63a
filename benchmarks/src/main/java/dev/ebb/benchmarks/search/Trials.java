package dev.ebb.benchmarks.search;

import java.io.IOException;
import java.util.Optional;

/** Runs a candidate at a fixed worker count. */
interface Trials {
  /** Returns the measurement if the {@link Criterion} holds for {@code minSeconds} or longer. */
  Optional<Measurement> runTrial(Candidate candidate, int workerCount, int minSeconds)
      throws IOException, InterruptedException;
}
