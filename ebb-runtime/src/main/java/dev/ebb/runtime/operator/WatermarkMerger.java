package dev.ebb.runtime.operator;

import static java.util.Objects.requireNonNull;

import dev.ebb.api.Stage;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.compat.Revision;
import dev.ebb.api.compat.Since;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.keyed.TaskValue;
import dev.ebb.runtime.operator.WatermarkInputs.Link;
import dev.ebb.runtime.watermark.EarlyFiringCheck;
import dev.ebb.runtime.watermark.FollowedWatermark;
import dev.ebb.runtime.watermark.LinkWatermark;
import dev.ebb.runtime.watermark.MergedWatermark;
import dev.ebb.runtime.watermark.OldShardWatermarks;
import dev.ebb.runtime.watermark.Watermark;
import dev.ebb.runtime.watermark.WatermarkRange;
import dev.ebb.runtime.watermark.compat.LegacyWatermarkMerger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A stage's watermark over all tasks that send to it. */
final class WatermarkMerger implements WatermarkSource {
  /**
   * The stored state.
   *
   * @param reportedTimeMs the confirmed time for the stage's readers. It does not pass an advance
   *     that is still a candidate, whose timers' outputs a later join must wait for.
   * @param inherited what {@code merged} has not reached since a change of the shard count
   * @param followed null unless other topics are ahead of inputs that the stage would all skip
   * @param retainedLimitMs the highest firing limit of {@code followed} since an active input last
   *     advanced. The timers up to it only wait for {@link EarlyFiringCheck}, so a delayed record
   *     suspends the limit until {@code followed} next advances, and does not cancel it.
   */
  private record Progress(
      Map<Integer, List<WatermarkRange>> rangesByLink,
      MergedWatermark merged,
      long reportedTimeMs,
      OldShardWatermarks inherited,
      @Since(Revision.V5) @Nullable FollowedWatermark followed,
      @Since(Revision.V5) long retainedLimitMs) {
    /** Returns a state that awaits all senders. */
    static Progress create(long timeMs, OldShardWatermarks inherited) {
      var merged = new MergedWatermark(Watermark.INITIAL.withTime(timeMs), 0);
      return new Progress(Map.of(), merged, 0, inherited, /* followed= */ null, 0);
    }

    List<WatermarkRange> getRanges(Link link) {
      return rangesByLink.getOrDefault(link.index(), List.of(UNREPORTED));
    }
  }

  static final String TABLE_PREFIX = LegacyWatermarkMerger.TABLE_PREFIX;

  private static final Codec<Progress> PROGRESS_CODEC =
      LegacyWatermarkMerger.extendCodec(
          Progress.class,
          merged ->
              new Progress(Map.of(), merged, 0, OldShardWatermarks.NONE, /* followed= */ null, 0));

  private static final WatermarkRange UNREPORTED = WatermarkRange.of(Watermark.INITIAL);

  private final ChainContext chain;
  private final List<Operator> earlierTimerOperators;
  private final boolean delaysOutputs;
  private final WatermarkInputs edges;

  /** Null if the stage follows no topic. */
  private final @Nullable EarlyFiringCheck earlyFiring;

  private final TaskValue<Progress> progress;
  private final Map<Integer, List<WatermarkRange>> offeredByLink = new HashMap<>();

  /** They are not stored, since the task's earlier stages publish them before each update. */
  private final Map<Integer, WatermarkRange> localRangesByEdge = new HashMap<>();

  private WatermarkRange allInputs = UNREPORTED;
  private long followedMs;
  private boolean hasNewLocalRange;
  private boolean hasNewRecords;
  private long mergeTimeMs = Long.MIN_VALUE;

  WatermarkMerger(ChainContext chain, Stage stage, List<Operator> earlierTimerOperators) {
    this.chain = chain;
    this.earlierTimerOperators = earlierTimerOperators;
    delaysOutputs = stage.delaysOutputs();
    edges = new WatermarkInputs(chain, stage);
    earlyFiring =
        edges.followedGroups.isEmpty() ? null : new EarlyFiringCheck(stage, chain.topology.graph());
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

  @Override
  public void offerRecords() {
    hasNewRecords = !edges.followedGroups.isEmpty();
  }

  /** Notes a watermark, which takes effect at the next update if this stage reads its link. */
  void offerLinkWatermark(LinkWatermark link) {
    offeredByLink.put(link.linkIndex(), link.ranges());
  }

  /** Returns the time that skipped senders must confirm, or the largest long. */
  long getAwaitedTimeMs() {
    Progress stored = progress.get();
    return Math.min(
        getAwaitedTimeMs(stored.merged),
        stored.followed == null ? Long.MAX_VALUE : getAwaitedTimeMs(stored.followed.merged()));
  }

  /** See {@link FollowedWatermark#firingLimitMs}. */
  long getFiringLimitMs() {
    Progress current = progress.peek();
    return current == null || current.followed == null ? 0 : current.followed.firingLimitMs();
  }

  /** Advances the watermark to the stage's next timer, if other topics must not pass that. */
  boolean tryAdvanceToTimer(long dueTimeMs) {
    Progress stored = progress.get();
    if (stored.followed == null
        || dueTimeMs > stored.followed.firingLimitMs()
        || dueTimeMs <= stored.merged.current().timeMs()
        || earlyFiring == null
        || !earlyFiring.mustFireTimer(dueTimeMs, stored.followed.merged().current().timeMs())) {
      return false;
    }
    progress.set(
        new Progress(
            stored.rangesByLink,
            stored.merged.advanceTo(dueTimeMs),
            stored.reportedTimeMs,
            stored.inherited,
            stored.followed,
            stored.retainedLimitMs));
    mergeTimeMs = Long.MIN_VALUE; // A restarted task would merge again.
    return true;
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
        || (hasNewRecords && previous.followed != null)
        || !offeredByLink.isEmpty()
        || previous.inherited.latestMs() > previous.merged.current().timeMs()) {
      progress.set(mergeInputs(previous));
      mergeTimeMs = chain.timeMs;
      hasNewLocalRange = false;
      offeredByLink.clear();
    }
    hasNewRecords = false;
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
    long holdMs = edges.minHoldMs;
    boolean hasActiveLink = false;
    for (Link link : edges.ownLinks) {
      WatermarkRange all = WatermarkRange.mergeAll(requireNonNull(rangesByLink.get(link.index())));
      if (mustHoldFor(link, WatermarkRange.mergeAll(previous.getRanges(link)), all, merged)) {
        merged = merged.startHold(link.holdMs(), chain.timeMs);
      }
      if (!all.isIdle()) {
        holdMs = hasActiveLink ? Math.max(holdMs, link.holdMs()) : link.holdMs();
        hasActiveLink = true;
      }
    }
    List<WatermarkRange> inputs = listInputs(edges.ownLinks, rangesByLink);
    var limits = new MergedWatermark.Limits(holdMs, edges.maxLagMs);
    merged =
        merged.mergeRanges(
            inputs, limits, findLimitMs(rangesByLink, /* isFollowing= */ false), chain.timeMs);
    allInputs = WatermarkRange.mergeAll(inputs);
    long reportedTimeMs = computeReportedTimeMs(previous.merged, merged, previous.reportedTimeMs);
    long limitMs = findLimitMs(rangesByLink, /* isFollowing= */ true);
    followedMs = delaysOutputs || limitMs == Long.MAX_VALUE ? 0 : limitMs;
    // An input that advances may be a delayed feed, whose new windows must stay open.
    boolean hasAdvancingInput =
        !allInputs.isIdle() && allInputs.latestMs() > previous.merged.current().timeMs();
    long retainedLimitMs = hasAdvancingInput ? 0 : previous.retainedLimitMs;
    FollowedWatermark followed = null;
    List<WatermarkRange> followedInputs =
        merged.isHolding() ? null : selectFollowedInputs(inputs, rangesByLink);
    if (followedInputs != null) {
      FollowedWatermark earlier =
          previous.followed == null ? FollowedWatermark.of(merged.current()) : previous.followed;
      earlier = hasNewRecords ? earlier.addRecords(chain.timeMs) : earlier;
      followed =
          earlier.mergeRanges(
              followedInputs, edges.followedMaxLagMs, limitMs, allInputs.lagMs(), chain.timeMs);
      followedMs = followed.merged().current().timeMs();
      retainedLimitMs = Math.max(retainedLimitMs, followed.firingLimitMs());
      if (followedMs > earlier.merged().current().timeMs()) {
        followed =
            new FollowedWatermark(
                followed.merged(), Math.min(retainedLimitMs, followedMs), followed.isPostponed());
      }
      reportedTimeMs =
          Math.min(
              reportedTimeMs,
              computeReportedTimeMs(earlier.merged(), followed.merged(), previous.reportedTimeMs));
    }
    return new Progress(
        rangesByLink,
        merged,
        reportedTimeMs,
        previous.inherited.removeIfReached(merged.current().timeMs()),
        followed,
        retainedLimitMs);
  }

  /** See {@link WatermarkInputs#findLimitMs}. */
  private long findLimitMs(Map<Integer, List<WatermarkRange>> rangesByLink, boolean isFollowing) {
    long limitMs = Long.MAX_VALUE;
    for (Link link : edges.ownLinks) {
      WatermarkRange all = WatermarkRange.mergeAll(requireNonNull(rangesByLink.get(link.index())));
      limitMs = Math.min(limitMs, edges.findLimitMs(link.edgeId(), all, isFollowing));
    }
    for (Map.Entry<Integer, WatermarkRange> local : localRangesByEdge.entrySet()) {
      limitMs = Math.min(limitMs, edges.findLimitMs(local.getKey(), local.getValue(), isFollowing));
    }
    return limitMs;
  }

  /**
   * Returns {@code ownInputs} with the followed ones that take the stage furthest beyond those, or
   * null if none do.
   */
  private @Nullable List<WatermarkRange> selectFollowedInputs(
      List<WatermarkRange> ownInputs, Map<Integer, List<WatermarkRange>> rangesByLink) {
    List<WatermarkRange> selected = null;
    for (List<Link> group : edges.followedGroups) {
      List<WatermarkRange> extended =
          listInputs(Stream.concat(edges.ownLinks.stream(), group.stream()).toList(), rangesByLink);
      if (MergedWatermark.findTargetMs(extended, edges.followedMaxLagMs)
          > MergedWatermark.findTargetMs(
              selected == null ? ownInputs : selected, edges.followedMaxLagMs)) {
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
  public long getFollowedMs() {
    return followedMs;
  }

  @Override
  public long getLagMs() {
    return allInputs.lagMs();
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

  private static long getAwaitedTimeMs(MergedWatermark merged) {
    return merged.hasCandidate() ? merged.candidateTimeMs() : Long.MAX_VALUE;
  }

  private static long computeReportedTimeMs(
      MergedWatermark previous, MergedWatermark merged, long previousReportMs) {
    long confirmedTimeMs = merged.current().confirmedTimeMs();
    if (!merged.hasCandidate() || merged.isHolding()) {
      return confirmedTimeMs;
    }
    boolean hasAdoptedCandidate =
        previous.hasCandidate() && previous.candidateTimeMs() != merged.candidateTimeMs();
    return Math.min(
        confirmedTimeMs, hasAdoptedCandidate ? previous.candidateTimeMs() : previousReportMs);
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
