package dev.ebb.planner;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Improves a {@link Placement} by local search, moving as few bytes as it can. */
final class Balancer {
  private static final int CANDIDATE_COUNT = 12;
  private static final int MAX_MOVE_COUNT = 1_000;

  /** The load that counts against a worker for each task it has to adopt at the same time. */
  private static final double ADOPTION_LOAD = 0.01;

  // A worker starts to give up tasks when its load exceeds the lowest by a fraction of the mean,
  // and stops at a smaller fraction. The difference keeps noise from moving tasks.
  private static final double START_GAP = 0.35;
  private static final double OVERLOADED_START_GAP = 0.18;
  private static final double STOP_GAP = 0.1;
  private static final double MIN_MEAN_LOAD = 0.15;

  /**
   * An unsettled worker speeds up by itself, so it keeps its tasks until it is nearly saturated.
   */
  private static final double UNSETTLED_OVERLOAD = 0.95;

  // A move must lower the load by this much, or by this fraction of the source's load per task.
  private static final double MIN_GAIN = 0.01;
  private static final double MIN_RELATIVE_GAIN = 0.1;

  /** A chain's additional host is an additional peer for every worker that talks to the chain. */
  private static final double NEW_HOST_DISCOUNT = 0.25;

  private record RankedBin(Bin bin, int index, double load) {}

  private record Move(TaskProfile task, RankedBin target, double score) {}

  private static final Comparator<RankedBin> BY_LOAD =
      Comparator.comparingDouble(RankedBin::load).thenComparingInt(RankedBin::index);

  private final Placement placement;
  private final TreeSet<RankedBin> ranking = new TreeSet<>(BY_LOAD);

  Balancer(Placement placement) {
    this.placement = placement;
    for (Bin bin : placement.getBins()) {
      ranking.add(new RankedBin(bin, ranking.size(), placement.predictLoad(bin)));
    }
  }

  /** Adds {@code tasks}, largest first, spread over the least loaded workers that have space. */
  void placeTasks(List<TaskProfile> tasks) {
    int[] adoptedCounts = new int[ranking.size()];
    var byLoad = Comparator.<TaskProfile>comparingDouble(placement.getModel()::getProcessingLoad);
    for (TaskProfile task : tasks.stream().sorted(byLoad.reversed()).toList()) {
      RankedBin target =
          listTargets(task).stream()
              .min(
                  Comparator.comparingDouble(
                      ranked ->
                          placement.predictLoadWith(ranked.bin(), task)
                              + ADOPTION_LOAD * adoptedCounts[ranked.index()]))
              .orElseGet(
                  () ->
                      Collections.max(
                          ranking,
                          Comparator.comparingDouble(ranked -> ranked.bin().getFreeDiskBytes())));
      adoptedCounts[target.index()]++;
      placement.addTask(target.bin(), task);
      updateRank(target);
    }
  }

  /** Moves tasks off every worker whose disk limit is exceeded, while another has space. */
  void enforceDiskLimits() {
    for (Bin bin : placement.getBins()) {
      for (TaskProfile task :
          bin.getFreeDiskBytes() < 0 ? List.copyOf(bin.getTasks()) : List.<TaskProfile>of()) {
        if (bin.getFreeDiskBytes() < 0 && task.stateBytes() > 0 && !listTargets(task).isEmpty()) {
          placement.removeTask(bin, task);
          placeTasks(List.of(task));
        }
      }
    }
    List.copyOf(ranking).forEach(this::updateRank);
  }

  /** Moves tasks from workers that are much more loaded than others. */
  void balanceLoads(double targetLoad) {
    double meanLoad =
        Math.max(MIN_MEAN_LOAD, ranking.stream().mapToDouble(RankedBin::load).average().orElse(0));
    var sources = new PriorityQueue<>(BY_LOAD.reversed());
    ranking.stream()
        .filter(ranked -> shouldUnload(ranked, meanLoad, targetLoad))
        .forEach(sources::add);
    int moveCount = 0;
    while (!sources.isEmpty() && moveCount < MAX_MOVE_COUNT) {
      RankedBin source = sources.remove();
      // A source whose rank is outdated has since received a task.
      Move move = ranking.contains(source) ? findBestMove(source.bin(), STOP_GAP * meanLoad) : null;
      if (move != null) {
        placement.removeTask(source.bin(), move.task());
        placement.addTask(move.target().bin(), move.task());
        updateRank(move.target());
        sources.add(updateRank(source));
        moveCount++;
      }
    }
  }

  private boolean shouldUnload(RankedBin source, double meanLoad, double targetLoad) {
    if (!source.bin().getCapacity().canUnload()
        && source.load() < UNSETTLED_OVERLOAD
        && !hasEmptyBin()) {
      return false;
    }
    double startGap = source.load() > targetLoad ? OVERLOADED_START_GAP : START_GAP;
    return source.load() - ranking.first().load() > startGap * meanLoad;
  }

  private boolean hasEmptyBin() {
    return ranking.stream().limit(CANDIDATE_COUNT).anyMatch(ranked -> ranked.bin().isEmpty());
  }

  /** Returns the move that lowers the higher of two loads by the most per byte, if there is one. */
  private @Nullable Move findBestMove(Bin source, double stopGap) {
    double sourceLoad = placement.predictLoad(source);
    double minGain =
        Math.min(MIN_GAIN, MIN_RELATIVE_GAIN * sourceLoad / Math.max(1, source.getTasks().size()));
    Move best = null;
    for (TaskProfile task : source.getTasks()) {
      double remainingLoad = placement.predictLoadWithout(source, task);
      for (RankedBin target : listTargets(task)) {
        if (target.load() > sourceLoad - stopGap) {
          break;
        }
        double targetLoad = placement.predictLoadWith(target.bin(), task);
        double gain = sourceLoad - Math.max(remainingLoad, targetLoad);
        if (gain < minGain || targetLoad > sourceLoad - stopGap / 2) {
          continue;
        }
        double score =
            gain
                / task.getMigrationBytes()
                * (target.bin().hostsChain(task.getChain()) ? 1 : NEW_HOST_DISCOUNT);
        if (best == null || score > best.score()) {
          best = new Move(task, target, score);
        }
      }
    }
    return best;
  }

  /** Returns the least loaded workers that have space for {@code task}, in ascending order. */
  private List<RankedBin> listTargets(TaskProfile task) {
    var targets = new ArrayList<RankedBin>(CANDIDATE_COUNT);
    for (var iterator = ranking.iterator();
        iterator.hasNext() && targets.size() < CANDIDATE_COUNT; ) {
      RankedBin ranked = iterator.next();
      if (ranked.bin().hasSpaceFor(task)) {
        targets.add(ranked);
      }
    }
    return targets;
  }

  private RankedBin updateRank(RankedBin previous) {
    var current =
        new RankedBin(previous.bin(), previous.index(), placement.predictLoad(previous.bin()));
    ranking.remove(previous);
    ranking.add(current);
    return current;
  }
}
