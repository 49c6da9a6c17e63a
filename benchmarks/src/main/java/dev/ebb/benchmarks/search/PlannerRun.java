package dev.ebb.benchmarks.search;

import dev.ebb.benchmarks.cluster.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Lets a planner choose the count until it has kept one for a minute. The load never pauses. */
record PlannerRun(Testbed testbed, Duration timeout) {
  /** A planner that falls this far behind has failed, and waiting would only delay the next run. */
  private static final Duration MAX_BACKLOG = Duration.ofSeconds(20);

  /** The time after a change of the count in which its workers start and its migrations end. */
  private static final int SETTLING_SECONDS = 40;

  /** Returns the highest count of the last minute. */
  Measurement runPlanner(String planner) throws IOException, InterruptedException {
    LatencyTimeline timeline = testbed.timeline;
    var statuses = new TreeMap<Long, ClusterStatus>();
    long startSecond = timeline.getCurrentSecond();
    var counts = new ArrayList<>(List.of(testbed.fetchStatus().workerCount()));
    testbed.selectPlanner(planner);
    long changeSecond = startSecond;
    long second;
    do {
      Thread.sleep(1_000);
      second = timeline.getCurrentSecond();
      ClusterStatus status = testbed.fetchStatus();
      statuses.put(second, status);
      if (status.workerCount() != counts.getLast()) {
        counts.add(status.workerCount());
        changeSecond = second;
      }
    } while (second - changeSecond <= SETTLING_SECONDS + Criterion.HOLD_SECONDS
        && second - startSecond < timeout.toSeconds()
        && timeline.estimateBacklog().compareTo(MAX_BACKLOG) < 0);

    long endSecond = second - 1;
    long holdSecond = Math.max(startSecond, endSecond - Criterion.HOLD_SECONDS);
    List<ClusterStatus> lastMinute = List.copyOf(statuses.tailMap(holdSecond).values());
    String details =
        "counts %s, the last after %d s of %d s; %d migrations in the last minute"
            .formatted(
                counts,
                changeSecond - startSecond,
                second - startSecond,
                lastMinute.getLast().migrationCount() - lastMinute.getFirst().migrationCount());
    int workerCount = lastMinute.stream().mapToInt(ClusterStatus::workerCount).max().orElseThrow();
    return new Measurement(workerCount, details, holdSecond, endSecond);
  }
}
