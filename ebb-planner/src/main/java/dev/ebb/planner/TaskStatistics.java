package dev.ebb.planner;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.metadata.Deployment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Every task's average arrival rate and latest size. They persist while a task has no owner. */
final class TaskStatistics {
  private static final double HALF_LIFE_SECONDS = 8;

  /** Added to every rate, so that the tasks of an idle chain have equal shares. */
  private static final double MIN_RECORDS_PER_SECOND = 0.1;

  private record Entry(NodeId reporter, TaskReport report, double arrivalRate) {}

  private final Deployment deployment;
  private final Map<TaskId, Entry> entries = new HashMap<>();

  TaskStatistics(Deployment deployment) {
    this.deployment = deployment;
  }

  void recordReport(NodeId worker, TaskReport report, double seconds) {
    if (report.phase() != TaskReport.Phase.RUNNING) {
      return;
    }
    Entry previous = entries.get(report.task());
    double rate;
    if (previous == null) {
      rate = report.processedRecords() / seconds;
    } else if (!previous.reporter().equals(worker)) {
      rate = previous.arrivalRate(); // A new owner's first report covers part of its interval.
    } else {
      long arrivals =
          report.processedRecords() + report.backlogRecords() - previous.report().backlogRecords();
      rate =
          Rates.updateAverage(
              previous.arrivalRate(), Math.max(0, arrivals) / seconds, seconds, HALF_LIFE_SECONDS);
    }
    entries.put(report.task(), new Entry(worker, report, rate));
  }

  /**
   * Returns every task in ascending order. One that has not reported gets its chain's mean rate.
   */
  List<TaskProfile> listProfiles() {
    var profiles = new ArrayList<TaskProfile>();
    for (int chain = 0; chain < deployment.chains().size(); chain++) {
      appendProfiles(chain, profiles);
    }
    return profiles;
  }

  private void appendProfiles(int chain, List<TaskProfile> profiles) {
    int shardCount = deployment.chains().get(chain).shardCount();
    List<TaskId> tasks =
        IntStream.range(0, shardCount).mapToObj(shard -> new TaskId(chain, shard)).toList();
    double meanRate =
        tasks.stream()
            .map(entries::get)
            .filter(Objects::nonNull)
            .mapToDouble(Entry::arrivalRate)
            .average()
            .orElse(0);
    double totalRate = (meanRate + MIN_RECORDS_PER_SECOND) * shardCount;
    for (TaskId task : tasks) {
      Entry entry = entries.get(task);
      profiles.add(
          entry == null
              ? new TaskProfile(task, 1.0 / shardCount, 0, 0)
              : new TaskProfile(
                  task,
                  (entry.arrivalRate() + MIN_RECORDS_PER_SECOND) / totalRate,
                  entry.report().stateBytes(),
                  entry.report().cachedBytes()));
    }
  }
}
