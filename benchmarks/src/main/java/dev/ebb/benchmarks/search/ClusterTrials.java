package dev.ebb.benchmarks.search;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;

/** Trials on a running cluster. One ends as soon as its outcome is known. */
record ClusterTrials(Testbed testbed, Consumer<String> log) implements Trials {
  /** The time that moved tasks get to warm up, before their latency counts regardless. */
  private static final int MAX_SETTLING_SECONDS = 8;

  private static final Duration SATURATION_BACKLOG = Duration.ofSeconds(1);

  @Override
  public Optional<Measurement> runTrial(Candidate candidate, int workerCount, int minSeconds)
      throws IOException, InterruptedException {
    testbed.applyCandidate(candidate, workerCount);
    LatencyTimeline timeline = testbed.timeline;
    long startSecond = awaitSettling();
    for (int seconds = 1; ; seconds++) {
      long endSecond = startSecond + seconds;
      awaitOutputs(endSecond);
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

  /** Returns the first second that is under the limit, unless the cluster does not get there. */
  private long awaitSettling() throws IOException, InterruptedException {
    LatencyTimeline timeline = testbed.timeline;
    long second = timeline.getCurrentSecond() + 1;
    for (long lastSecond = second + MAX_SETTLING_SECONDS; second < lastSecond; second++) {
      awaitOutputs(second + 1);
      if (Criterion.isMet(timeline, second, second + 1)
          || timeline.estimateBacklog().compareTo(SATURATION_BACKLOG) > 0) {
        break;
      }
    }
    return second;
  }

  /** Waits a second longer than {@code endSecond}, after which a missing output is late anyway. */
  private void awaitOutputs(long endSecond) throws IOException, InterruptedException {
    while (testbed.timeline.getCurrentSecond() <= endSecond) {
      Thread.sleep(100);
    }
    testbed.fetchStatus();
  }
}
