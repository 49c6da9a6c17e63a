package dev.ebb.runtime.operator;

import static java.util.Objects.requireNonNull;

import dev.ebb.api.Stage;
import dev.ebb.api.codec.Codec;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.keyed.TaskValue;
import dev.ebb.runtime.operator.WatermarkInputs.Link;
import dev.ebb.runtime.watermark.LinkWatermark;
import dev.ebb.runtime.watermark.MergedWatermark;
import dev.ebb.runtime.watermark.OldShardWatermarks;
import dev.ebb.runtime.watermark.Watermark;
import dev.ebb.runtime.watermark.WatermarkRange;
import dev.ebb.runtime.watermark.compat.LegacyWatermarkMerger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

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

    List<WatermarkRange> getRanges(Link link) {
      return rangesByLink.getOrDefault(link.index(), List.of(UNREPORTED));
    }
  }

  static final String TABLE_PREFIX = LegacyWatermarkMerger.TABLE_PREFIX;

  private static final Codec<Progress> PROGRESS_CODEC =
      LegacyWatermarkMerger.extendCodec(
          Progress.class, merged -> new Progress(Map.of(), merged, 0, OldShardWatermarks.NONE));

  private static final WatermarkRange UNREPORTED = WatermarkRange.of(Watermark.INITIAL);

  private final ChainContext chain;
  private final List<Operator> earlierTimerOperators;
  private final WatermarkInputs edges;
  private final TaskValue<Progress> progress;
  private final Map<Integer, List<WatermarkRange>> offeredByLink = new HashMap<>();

  /** They are not stored, since the task's earlier stages publish them before each update. */
  private final Map<Integer, WatermarkRange> localRangesByEdge = new HashMap<>();

  private final Set<Integer> delayedLocalEdgeIds = new HashSet<>();
  private WatermarkRange allInputs = UNREPORTED;
  private boolean hasNewLocalRange;
  private long mergeTimeMs = Long.MIN_VALUE;

  WatermarkMerger(ChainContext chain, Stage stage, List<Operator> earlierTimerOperators) {
    this.chain = chain;
    this.earlierTimerOperators = earlierTimerOperators;
    edges = new WatermarkInputs(chain, stage);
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
    if (edges.isDelayed(edge)) {
      delayedLocalEdgeIds.add(edge.id());
    }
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
    for (Link link : edges.allLinks) {
      rangesByLink.put(
          link.index(), offeredByLink.getOrDefault(link.index(), previous.getRanges(link)));
    }
    List<Link> links = selectLinks(rangesByLink);
    long holdMs = edges.minHoldMs;
    long maxTimeMs = Long.MAX_VALUE;
    boolean hasActiveLink = false;
    for (Link link : links) {
      WatermarkRange all = WatermarkRange.mergeAll(requireNonNull(rangesByLink.get(link.index())));
      if (mustHoldFor(link, WatermarkRange.mergeAll(previous.getRanges(link)), all, merged)) {
        merged = merged.startHold(link.holdMs(), chain.timeMs);
      }
      if (!all.isIdle()) {
        holdMs = hasActiveLink ? Math.max(holdMs, link.holdMs()) : link.holdMs();
        hasActiveLink = true;
      }
      if (link.isDelayed()) {
        maxTimeMs = Math.min(maxTimeMs, all.earliestMs());
      }
    }
    for (int edgeId : delayedLocalEdgeIds) {
      maxTimeMs = Math.min(maxTimeMs, requireNonNull(localRangesByEdge.get(edgeId)).earliestMs());
    }
    List<WatermarkRange> inputs = listInputs(links, rangesByLink);
    var limits = new MergedWatermark.Limits(holdMs, edges.maxLagMs);
    merged = merged.mergeRanges(inputs, limits, maxTimeMs, chain.timeMs);
    allInputs = WatermarkRange.mergeAll(inputs);
    return new Progress(
        rangesByLink,
        merged,
        computeReportedTimeMs(previous, merged),
        previous.inherited.removeIfReached(merged.current().timeMs()));
  }

  /** Returns the stage's own links, and the followed ones that take it furthest beyond those. */
  private List<Link> selectLinks(Map<Integer, List<WatermarkRange>> rangesByLink) {
    List<Link> selected = edges.ownLinks;
    for (List<Link> group : edges.followedGroups) {
      List<Link> extended = Stream.concat(edges.ownLinks.stream(), group.stream()).toList();
      if (MergedWatermark.findTargetMs(listInputs(extended, rangesByLink), edges.maxLagMs)
          > MergedWatermark.findTargetMs(listInputs(selected, rangesByLink), edges.maxLagMs)) {
        selected = extended;
      }
    }
    return selected;
  }

  private List<WatermarkRange> listInputs(
      List<Link> links, Map<Integer, List<WatermarkRange>> rangesByLink) {
    var inputs = new ArrayList<>(localRangesByEdge.values());
    for (Link link : links) {
      List<WatermarkRange> ranges = requireNonNull(rangesByLink.get(link.index()));
      WatermarkRange all = WatermarkRange.mergeAll(ranges);
      if (!all.hasStarted()) {
        inputs.add(all.selectEarliest().markAwaited());
      } else if (link.hasSiblings()) {
        inputs.add(all.selectEarliest());
      } else {
        inputs.addAll(ranges);
      }
    }
    return inputs;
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
   * Returns whether the first partition of a topic has just started or resumed. A resumption
   * extends only the hold of a topic with a shorter timeout, or topics that resume in turn would
   * keep all windows open.
   */
  private boolean mustHoldFor(
      Link link, WatermarkRange earlier, WatermarkRange current, MergedWatermark merged) {
    boolean isTopic = current.hasStarted() && !link.hasSiblings();
    if (isTopic && !earlier.hasStarted()) {
      return true;
    }
    // A task that was down gets only the latest summary.
    if (!current.hasIdlePeriodSince(earlier)
        && !(isTopic && earlier.isIdle() && !current.isIdle())) {
      return false;
    }
    long shorterHoldMs = edges.findShorterHoldMs(link);
    return !merged.isHolding()
        || (shorterHoldMs > 0 && merged.holdEndMs() - chain.timeMs <= shorterHoldMs);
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
