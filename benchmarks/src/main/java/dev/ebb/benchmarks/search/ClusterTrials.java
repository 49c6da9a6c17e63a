package dev.ebb.benchmarks.search;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;

/** Trials on a running cluster. One ends as soon as its outcome is known. */
record ClusterTrials(Testbed testbed, Consumer<String> log) implements Trials {
  /** The time in which the queues fill after a pause. */
  private static final int LEAD_SECONDS = 2;

  @Override
  public Optional<Measurement> runTrial(Candidate candidate, int workerCount, int minSeconds)
      throws IOException, InterruptedException {
    testbed.applyCandidate(candidate, workerCount);
    LatencyTimeline timeline = testbed.timeline;
    long startSecond = timeline.getCurrentSecond() + LEAD_SECONDS;
    for (int seconds = 1; ; seconds++) {
      long endSecond = startSecond + seconds;
      // An output that has not arrived a second later is late, whatever follows.
      while (timeline.getCurrentSecond() <= endSecond) {
        Thread.sleep(100);
      }
      testbed.fetchStatus();
      boolean holds = seconds >= minSeconds && Criterion.isMet(timeline, startSecond, endSecond);
      if (holds
          || seconds == Criterion.HOLD_SECONDS
          || Criterion.isOutOfReach(timeline, startSecond, endSecond)) {
        var measurement =
            new Measurement(workerCount, candidate.toString(), startSecond, endSecond);
        log.accept("trial: " + measurement.describe(timeline));
        return holds ? Optional.of(measurement) : Optional.empty();
      }
    }
  }
}
