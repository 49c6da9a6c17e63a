package dev.ebb.runtime.operator;

import dev.ebb.api.Stage;
import dev.ebb.api.codec.Codec;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.StageGraph;
import dev.ebb.runtime.keyed.TaskValue;
import dev.ebb.runtime.watermark.LinkWatermark;
import dev.ebb.runtime.watermark.MergedWatermark;
import dev.ebb.runtime.watermark.OldShardWatermarks;
import dev.ebb.runtime.watermark.Watermark;
import dev.ebb.runtime.watermark.WatermarkPaths;
import dev.ebb.runtime.watermark.WatermarkRange;
import dev.ebb.runtime.watermark.compat.LegacyWatermarkMerger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A stage's watermark over all tasks that send to it. */
final class WatermarkMerger implements WatermarkSource {
  /**
   * The stored state.
   *
   * @param reportedTimeMs the confirmed time for the stage's readers. It does not pass an advance
   *     that is still a candidate, whose timers' outputs a later join must wait for.
   * @param inherited what {@code merged} has not reached since a change of the shard count
   */
  private record Progress(
      Map<Integer, List<WatermarkRange>> rangesByLink,
      MergedWatermark merged,
      long reportedTimeMs,
      OldShardWatermarks inherited) {
    /** Returns a state that awaits all senders. */
    static Progress create(long timeMs, OldShardWatermarks inherited) {
      var merged = new MergedWatermark(Watermark.INITIAL.withTime(timeMs), 0);
      return new Progress(Map.of(), merged, 0, inherited);
    }
  }

  /**
   * An incoming edge that crosses tasks.
   *
   * @param hasSiblings whether its senders all read the same partitions, so that their watermarks
   *     differ only while some are behind
   */
  private record Link(int index, boolean hasSiblings) {}

  static final String TABLE_PREFIX = LegacyWatermarkMerger.TABLE_PREFIX;

  private static final Codec<Progress> PROGRESS_CODEC =
      LegacyWatermarkMerger.extendCodec(
          Progress.class, merged -> new Progress(Map.of(), merged, 0, OldShardWatermarks.NONE));

  private static final WatermarkRange UNREPORTED = WatermarkRange.of(Watermark.INITIAL);

  private final ChainContext chain;
  private final List<Operator> earlierTimerOperators;
  private final List<Link> links = new ArrayList<>();
  private final MergedWatermark.Limits limits;
  private final TaskValue<Progress> progress;
  private final Map<Integer, List<WatermarkRange>> offeredByLink = new HashMap<>();

  /** They are not stored, since the task's earlier stages publish them before each update. */
  private final Map<Integer, WatermarkRange> localRangesByEdge = new HashMap<>();

  private WatermarkRange allInputs = UNREPORTED;
  private boolean hasNewLocalRange;
  private long mergeTimeMs = Long.MIN_VALUE;

  WatermarkMerger(ChainContext chain, Stage stage, List<Operator> earlierTimerOperators) {
    this.chain = chain;
    this.earlierTimerOperators = earlierTimerOperators;
    StageGraph graph = chain.topology.graph();
    BitSet siblingStages = WatermarkPaths.findStagesAfterHandoff(graph);
    for (Edge edge : WatermarkPaths.listIncomingEdges(stage, graph)) {
      if (graph.crossesTasks(edge)) {
        links.add(
            new Link(
                chain.topology.getLinkIndex(edge), siblingStages.get(edge.upstream().index())));
      }
    }
    limits = MergedWatermark.Limits.of(graph.getStages());
    progress =
        new TaskValue<>(
            chain.state,
            TABLE_PREFIX + stage.name(),
            PROGRESS_CODEC,
            Progress.create(0, OldShardWatermarks.NONE));
  }

  /**
   * Returns the stored value of a task that takes keys from the shards in {@code valuesByShard}.
   */
  static byte[] mergeStoredValues(Map<Integer, byte[]> valuesByShard, int oldShardCount) {
    var timesByShard = new TreeMap<Integer, Long>();
    var earlier = new ArrayList<OldShardWatermarks>();
    valuesByShard.forEach(
        (shard, value) -> {
          Progress old = PROGRESS_CODEC.fromByteArray(value);
          timesByShard.put(shard, old.merged.current().timeMs());
          earlier.add(old.inherited);
        });
    long earliestMs = timesByShard.values().stream().min(Long::compare).orElse(0L);
    return PROGRESS_CODEC.toByteArray(
        Progress.create(
            earliestMs, OldShardWatermarks.create(oldShardCount, timesByShard, earlier)));
  }

  /** Returns the watermarks that some keys have reached, and the stage has not. */
  OldShardWatermarks getInheritedWatermarks() {
    Progress current = progress.peek();
    return current == null ? OldShardWatermarks.NONE : current.inherited;
  }

  void offerLocalWatermark(Edge edge, WatermarkRange range) {
    hasNewLocalRange |= !range.equals(localRangesByEdge.put(edge.id(), range));
  }

  /** Notes a watermark, which takes effect at the next update if this stage reads its link. */
  void offerLinkWatermark(LinkWatermark link) {
    offeredByLink.put(link.linkIndex(), link.ranges());
  }

  /** Returns the time that skipped senders must confirm, or the largest long. */
  long getAwaitedTimeMs() {
    MergedWatermark merged = progress.get().merged;
    return merged.hasCandidate() ? merged.candidateTimeMs() : Long.MAX_VALUE;
  }

  @Override
  public Watermark loadWatermark() {
    Progress stored = progress.get();
    return stored
        .merged
        .advanceTo(earlierTimerOperators.isEmpty() ? stored.inherited.latestMs() : 0)
        .current();
  }

  @Override
  public Watermark updateWatermark() {
    Progress previous = progress.get();
    // This runs after each batch of timers, and a repeated merge would change nothing.
    if (mergeTimeMs != chain.timeMs
        || hasNewLocalRange
        || !offeredByLink.isEmpty()
        || previous.inherited.latestMs() > previous.merged.current().timeMs()) {
      progress.set(mergeInputs(previous));
      mergeTimeMs = chain.timeMs;
      hasNewLocalRange = false;
      offeredByLink.clear();
    }
    return progress.get().merged.current();
  }

  private Progress mergeInputs(Progress previous) {
    MergedWatermark merged =
        previous.merged.advanceTo(canInheritTime() ? previous.inherited.latestMs() : 0);
    var rangesByLink = new TreeMap<Integer, List<WatermarkRange>>();
    var inputs = new ArrayList<>(localRangesByEdge.values());
    for (Link link : links) {
      List<WatermarkRange> earlier =
          previous.rangesByLink.getOrDefault(link.index, List.of(UNREPORTED));
      List<WatermarkRange> ranges = offeredByLink.getOrDefault(link.index, earlier);
      rangesByLink.put(link.index, ranges);
      WatermarkRange all = WatermarkRange.mergeAll(ranges);
      // A task that was down gets only the latest summary.
      if (all.hasIdlePeriodSince(WatermarkRange.mergeAll(earlier)) && !merged.isHolding()) {
        merged = merged.startHold(limits, chain.timeMs);
      }
      if (!all.hasStarted()) {
        inputs.add(all.selectEarliest().markAwaited());
      } else if (link.hasSiblings) {
        inputs.add(all.selectEarliest());
      } else {
        inputs.addAll(ranges);
        if (mustHoldFor(WatermarkRange.mergeAll(earlier), all, merged)) {
          merged = merged.startHold(limits, chain.timeMs);
        }
      }
    }
    merged = merged.mergeRanges(inputs, limits, chain.timeMs);
    allInputs = WatermarkRange.mergeAll(inputs);
    return new Progress(
        rangesByLink,
        merged,
        computeReportedTimeMs(previous, merged),
        previous.inherited.removeIfReached(merged.current().timeMs()));
  }

  /** An idle stage is still awaited until it has reached its last watermark. */
  @Override
  public Watermark createReport(Watermark current) {
    Progress stored = progress.get();
    return new Watermark(
        current.timeMs(),
        current.isIdle() && !stored.merged.hasCandidate(),
        current.isSkewed(),
        stored.reportedTimeMs);
  }

  @Override
  public long getSkippedSinceMs() {
    return allInputs.skippedSinceMs();
  }

  @Override
  public long getResumedMs() {
    return allInputs.resumedMs();
  }

  @Override
  public boolean hasStarted() {
    return allInputs.hasStarted();
  }

  @Override
  public long getUpdateTimeMs() {
    Progress current = progress.peek();
    return current == null ? 0 : current.merged.getUpdateTimeMs();
  }

  /**
   * Returns whether the first partition of a topic has just started or resumed. Only a start
   * extends a hold, or topics that resume in turn would keep all windows open.
   */
  private static boolean mustHoldFor(
      WatermarkRange earlier, WatermarkRange current, MergedWatermark merged) {
    return !earlier.hasStarted() || (earlier.isIdle() && !current.isIdle() && !merged.isHolding());
  }

  private static long computeReportedTimeMs(Progress previous, MergedWatermark merged) {
    long confirmedTimeMs = merged.current().confirmedTimeMs();
    if (!merged.hasCandidate() || merged.isHolding()) {
      return confirmedTimeMs;
    }
    boolean hasAdoptedCandidate =
        previous.merged.hasCandidate()
            && previous.merged.candidateTimeMs() != merged.candidateTimeMs();
    return Math.min(
        confirmedTimeMs,
        hasAdoptedCandidate ? previous.merged.candidateTimeMs() : previous.reportedTimeMs);
  }

  /** The old shards that were behind have timers left, whose outputs must not become late here. */
  private boolean canInheritTime() {
    for (Operator operator : earlierTimerOperators) {
      if (operator.hasPendingOutputs()) {
        return false;
      }
    }
    return true;
  }
}
