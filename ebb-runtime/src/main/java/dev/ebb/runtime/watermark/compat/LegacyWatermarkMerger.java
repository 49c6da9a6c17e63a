package dev.ebb.runtime.watermark.compat;

import dev.ebb.api.Stage;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.compat.ReplayRules;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.StageGraph;
import dev.ebb.runtime.keyed.TaskValue;
import dev.ebb.runtime.watermark.EventTimeCodec;
import dev.ebb.runtime.watermark.MergedWatermark;
import dev.ebb.runtime.watermark.Watermark;
import dev.ebb.runtime.watermark.WatermarkPaths;
import dev.ebb.runtime.watermark.WindowLag;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/**
 * A stage's watermark over all tasks that send to it. A sender that is down is not idle, and is
 * waited for.
 */
public final class LegacyWatermarkMerger {
  /**
   * A new version may have other senders, so it discards {@code inputs}, and all senders repeat
   * theirs.
   */
  private record Progress(
      int version, List<Watermark> inputs, LegacyMergedWatermark merged, InputOutage outage) {}

  private record Version1Progress(
      int version, List<Watermark> inputs, LegacyMergedWatermark merged) {
    Progress upgrade() {
      return new Progress(version, inputs, merged, InputOutage.NONE);
    }
  }

  private record LegacyProgress(
      int version, List<BasicWatermark> inputs, BasicWatermark merged, long holdEndMs) {
    Version1Progress upgrade() {
      return new Version1Progress(
          version,
          inputs.stream().map(BasicWatermark::extend).toList(),
          new LegacyMergedWatermark(merged.extend(), holdEndMs));
    }
  }

  /**
   * The tasks that send along one edge.
   *
   * @param areSiblings whether they all read the watermarks of the same partitions
   * @param isTrailing whether their watermarks have a {@link WindowLag}
   * @param origins the indexes of the {@code trackEventTime} stages that precede the edge
   */
  private record Senders(
      int firstIndex,
      int endIndex,
      boolean areSiblings,
      boolean isTrailing,
      Set<Integer> origins) {}

  public static final String TABLE_PREFIX = "watermark-inputs/";

  private static final EventTimeCodec<Progress> PROGRESS_CODEC =
      EventTimeCodec.of(Version1Progress.class, LegacyProgress.class, LegacyProgress::upgrade)
          .addVersion(Progress.class, Version1Progress::upgrade);

  private final ReplayedChain chain;
  private final int version;
  private final List<Senders> senders = new ArrayList<>();
  private final Map<Integer, Integer> firstIndexesByEdge = new HashMap<>();
  private final List<Integer> sourceChains;
  private final int inputCount;
  private final MergedWatermark.Limits limits;
  private final TaskValue<Progress> progress;
  private final Map<Integer, Watermark> offered = new HashMap<>();

  public LegacyWatermarkMerger(ReplayedChain chain, Stage stage) {
    this.chain = chain;
    StageGraph graph = chain.getTopology().graph();
    for (Edge edge : WatermarkPaths.listIncomingEdges(stage, graph)) {
      int upstream = edge.upstream().index();
      int firstIndex = senders.isEmpty() ? 0 : senders.getLast().endIndex;
      int senderCount =
          graph.crossesTasks(edge)
              ? chain.getTopology().getShardCount(graph.getChainIndex(edge.upstream()))
              : 1;
      firstIndexesByEdge.put(edge.id(), firstIndex);
      senders.add(
          new Senders(
              firstIndex,
              firstIndex + senderCount,
              WatermarkPaths.findStagesAfterHandoff(graph).get(upstream),
              WindowLag.findTrailingStages(graph).get(upstream),
              graph.getEventTimePaths().getOrigins(edge.upstream())));
    }
    inputCount = senders.getLast().endIndex;
    sourceChains =
        graph.getStages().stream()
            .filter(each -> senders.stream().anyMatch(edge -> edge.origins.contains(each.index())))
            .map(graph::getChainIndex)
            .toList();
    limits = MergedWatermark.Limits.of(graph.getStages());
    version = chain.getTopology().getVersion();
    progress =
        new TaskValue<>(
            chain.getState(),
            TABLE_PREFIX + stage.name(),
            PROGRESS_CODEC,
            new Progress(version, List.of(), LegacyMergedWatermark.INITIAL, InputOutage.NONE));
  }

  /** Returns a codec of {@code type} that also reads this class's stored values. */
  public static <V extends Record> Codec<V> extendCodec(
      Class<V> type, Function<MergedWatermark, V> upgrade) {
    return PROGRESS_CODEC.addLevels(type, stored -> upgrade.apply(stored.merged.upgrade()));
  }

  /** Notes a watermark, which takes effect after the records that precede it. */
  public void offerWatermark(Edge edge, int senderShard, Watermark watermark) {
    int inputIndex =
        Objects.requireNonNull(firstIndexesByEdge.get(edge.id()))
            + (chain.getTopology().graph().crossesTasks(edge) ? senderShard : 0);
    offered.put(Objects.checkIndex(inputIndex, inputCount), watermark);
  }

  public Watermark loadWatermark() {
    return progress.get().merged.current();
  }

  public void applyStall(long stallMs, boolean isAnyInputDown, List<Integer> availableChains) {
    Progress previous = progress.get();
    boolean isInputDown = isAnyInputDown && !availableChains.containsAll(sourceChains);
    boolean skipsIdleInput =
        !previous.merged.current().isIdle() && previous.inputs.stream().anyMatch(Watermark::isIdle);
    progress.set(
        new Progress(
            previous.version,
            previous.inputs,
            previous.merged.applyStall(stallMs, limits, chain.getBlockTimeMs()),
            isInputDown && skipsIdleInput
                ? previous.outage.renewExpiry(chain.getBlockTimeMs())
                : previous.outage));
  }

  public Watermark updateWatermark() {
    Progress previous = progress.get();
    if (!offered.isEmpty() || chain.getBlockTimeMs() >= getUpdateTimeMs()) {
      var inputs =
          new ArrayList<>(
              previous.version == version && previous.inputs.size() == inputCount
                  ? previous.inputs
                  : Collections.nCopies(inputCount, BasicWatermark.INITIAL));
      offered.forEach(inputs::set);
      InputOutage outage = previous.outage.advanceTime(chain.getBlockTimeMs());
      List<Watermark> branches = mergeSiblings(inputs);
      if (outage.holdsWatermark(chain.getBlockTimeMs())) {
        branches = branches.stream().map(branch -> branch.limitConfirmedTime(0)).toList();
      }
      LegacyMergedWatermark merged =
          previous.merged.mergeInputs(branches, limits, chain.getBlockTimeMs());
      if (merged.isHolding() && !previous.merged.isHolding()) {
        chain.requestWatermarkRepeat(); // It reveals an idle partition's task that is down.
      }
      progress.set(new Progress(version, inputs, merged, outage));
      offered.clear();
    }
    return progress.get().merged.current();
  }

  /** A deploy can lower or remove an input, whose former time each task has seen differently. */
  public Watermark createReport(Watermark current) {
    if (!current.isIdle()) {
      return current;
    }
    long latestInputMs =
        progress.get().inputs.stream().mapToLong(Watermark::timeMs).reduce(0, Math::max);
    return current.withTime(Math.min(current.timeMs(), latestInputMs));
  }

  public long getUpdateTimeMs() {
    Progress current = progress.peek();
    return current == null
        ? 0
        : Math.min(current.merged.getUpdateTimeMs(), current.outage.getUpdateTimeMs());
  }

  private List<Watermark> mergeSiblings(List<Watermark> inputs) {
    if (ReplayRules.UNMERGED_SIBLING_WATERMARKS.isActive()) {
      return inputs;
    }
    var merged = new ArrayList<Watermark>();
    for (Senders edge : senders) {
      List<Watermark> watermarks = inputs.subList(edge.firstIndex, edge.endIndex);
      if (edge.areSiblings) {
        Watermark branch = mergeBranch(watermarks);
        boolean isIdle = branch.isIdle() && !isBehindOtherBranch(edge, branch.timeMs(), inputs);
        merged.add(
            new Watermark(branch.timeMs(), isIdle, branch.isSkewed(), branch.confirmedTimeMs()));
      } else {
        merged.addAll(watermarks);
      }
    }
    return merged;
  }

  /** Tasks that read the same inputs differ only while some are behind, and may seem idle. */
  private static Watermark mergeBranch(List<Watermark> watermarks) {
    Watermark merged = watermarks.getFirst();
    for (Watermark other : watermarks) {
      if (!other.equals(merged)) {
        merged =
            new Watermark(
                Math.min(merged.timeMs(), other.timeMs()),
                merged.isIdle() && other.isIdle() && merged.timeMs() == other.timeMs(),
                merged.isSkewed() && other.isSkewed(),
                Math.min(merged.confirmedTimeMs(), other.confirmedTimeMs()));
      }
    }
    return merged;
  }

  /** Returns whether another edge shows records of partitions that {@code edge} reports as idle. */
  private boolean isBehindOtherBranch(Senders edge, long timeMs, List<Watermark> inputs) {
    return senders.stream()
        .filter(other -> edge.origins.containsAll(other.origins))
        .flatMap(other -> inputs.subList(other.firstIndex, other.endIndex).stream())
        .anyMatch(
            watermark -> !watermark.isIdle() || (!edge.isTrailing && watermark.timeMs() > timeMs));
  }
}
