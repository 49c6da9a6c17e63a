package dev.ebb.benchmarks.search;

/** A worker count, and the interval of the timeline in which it was measured. */
record Measurement(int workerCount, String details, long startSecond, long endSecond) {
  String describe(LatencyTimeline timeline) {
    return "%d workers, %s; %s"
        .formatted(
            workerCount, Criterion.describeInterval(timeline, startSecond, endSecond), details);
  }
}
