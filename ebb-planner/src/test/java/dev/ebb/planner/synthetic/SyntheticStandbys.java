package dev.ebb.planner.synthetic;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The task standbys of a {@link SyntheticCluster}, and the CPU time of their seeds. A move to
 * another worker than the standby's first seeds that worker.
 */
final class SyntheticStandbys {
  /** The holder's CPU time per hot byte. A source task of the fleet takes a third of a second. */
  private static final double SEED_NANOS_PER_BYTE = 15;

  /** The owner's CPU time, relative to the holder's. */
  private static final double OWNER_FRACTION = 0.3;

  /** The most of its time that a holder with tasks spends on seeds. */
  private static final double MAX_SERVING_SEED_SECONDS = 0.15;

  /** The part of that time that delays records. The holder does the rest when it is idle. */
  private static final double FOREGROUND_FRACTION = 0.3;

  private int nextHolderIndex;

  /** Makes {@code holder} the worker with the standby of {@code task}, unless it already is. */
  static void startSeed(SyntheticTask task, SyntheticWorker holder, Workload workload) {
    if (task.standby != holder) {
      task.standby = holder;
      task.remainingSeedSeconds = task.getHotBytes(workload) * SEED_NANOS_PER_BYTE / 1e9;
    }
  }

  /** Replaces the lost standbys with ones on the hosts of their chains, in turn. */
  void placeStandbys(
      List<SyntheticTask> tasks, Collection<SyntheticWorker> workers, Workload workload) {
    List<SyntheticWorker> candidates =
        workers.stream().filter(worker -> !worker.isDraining && !worker.tasks.isEmpty()).toList();
    Map<Integer, List<SyntheticWorker>> hostsByChain = new HashMap<>();
    for (SyntheticTask task : tasks) {
      if (task.standby == null || (task.standby.isDraining && task.migrationTarget == null)) {
        List<SyntheticWorker> hosts =
            hostsByChain.computeIfAbsent(
                task.id.chain(),
                chain -> candidates.stream().filter(each -> each.chainShares[chain] > 0).toList());
        List<SyntheticWorker> holders = hosts.size() > 1 ? hosts : candidates;
        if (holders.size() > 1) {
          SyntheticWorker holder = holders.get(nextHolderIndex++ % holders.size());
          startSeed(
              task,
              holder == task.owner ? holders.get(nextHolderIndex++ % holders.size()) : holder,
              workload);
        }
      }
    }
  }

  /** Spends the next second's budget of each holder, on the seeds of migrations first. */
  static void advanceSeeds(List<SyntheticTask> tasks, Collection<SyntheticWorker> workers) {
    workers.forEach(worker -> worker.seedLoad = 0);
    var spentSeconds = new HashMap<SyntheticWorker, Double>();
    tasks.stream()
        .filter(task -> task.standby != null && task.remainingSeedSeconds > 0)
        .sorted(Comparator.comparing(task -> task.migrationTarget == null))
        .forEach(
            task -> {
              double budget = task.standby.tasks.isEmpty() ? 1 : MAX_SERVING_SEED_SECONDS;
              double seconds =
                  Math.clamp(
                      budget - spentSeconds.getOrDefault(task.standby, 0.0),
                      0,
                      task.remainingSeedSeconds);
              spentSeconds.merge(task.standby, seconds, Double::sum);
              task.remainingSeedSeconds -= seconds;
              task.standby.seedLoad += FOREGROUND_FRACTION * seconds;
              task.owner.seedLoad += FOREGROUND_FRACTION * OWNER_FRACTION * seconds;
            });
  }
}
