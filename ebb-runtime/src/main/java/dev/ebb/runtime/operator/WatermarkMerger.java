package dev.ebb.runtime.operator;

import dev.ebb.api.Stage;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.compat.ReplayRules;
import dev.ebb.runtime.graph.StageGraph;
import dev.ebb.runtime.keyed.TaskValue;
import dev.ebb.runtime.watermark.EventTimeCodec;
import dev.ebb.runtime.watermark.MergedWatermark;
import dev.ebb.runtime.watermark.Watermark;
import dev.ebb.runtime.watermark.compat.BasicWatermark;
import dev.ebb.runtime.watermark.compat.LegacyMergedWatermark;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * A stage's watermark over all tasks that send to it. A sender that is down is not idle, and is
 * waited for.
 */
final class WatermarkMerger implements WatermarkSource {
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
  record Senders(
      int firstIndex,
      int endIndex,
      boolean areSiblings,
      boolean isTrailing,
      Set<Integer> origins) {}

  static final String TABLE_PREFIX = "watermark-inputs/";

  private static final Codec<Progress> PROGRESS_CODEC =
      EventTimeCodec.of(Version1Progress.class, LegacyProgress.class, LegacyProgress::upgrade)
          .addVersion(Progress.class, Version1Progress::upgrade);

  private final ChainContext chain;
  private final int version;
  private final List<Senders> senders;
  private final List<Integer> sourceChains;
  private final int inputCount;
  private final MergedWatermark.Limits limits;
  private final TaskValue<Progress> progress;
  private final Map<Integer, Watermark> offered = new HashMap<>();

  WatermarkMerger(ChainContext chain, Stage stage, List<Senders> senders) {
    this.chain = chain;
    this.senders = senders;
    inputCount = senders.getLast().endIndex;
    StageGraph graph = chain.topology.graph();
    sourceChains =
        graph.getStages().stream()
            .filter(each -> senders.stream().anyMatch(edge -> edge.origins.contains(each.index())))
            .map(graph::getChainIndex)
            .toList();
    limits = MergedWatermark.Limits.of(graph.getStages());
    version = chain.topology.getVersion();
    progress =
        new TaskValue<>(
            chain.state,
            TABLE_PREFIX + stage.name(),
            PROGRESS_CODEC,
            new Progress(version, List.of(), LegacyMergedWatermark.INITIAL, InputOutage.NONE));
  }

  /**
   * Returns the stored value of a task that takes keys from those with {@code values}. It has the
   * latest of their watermarks, so that no closed window opens again, and awaits all its senders.
   */
  static byte[] mergeStoredValues(List<byte[]> values) {
    long timeMs =
        values.stream()
            .mapToLong(value -> PROGRESS_CODEC.fromByteArray(value).merged.current().timeMs())
            .max()
            .orElse(0);
    var merged = new LegacyMergedWatermark(new BasicWatermark(timeMs, false).extend(), 0);
    return PROGRESS_CODEC.toByteArray(new Progress(0, List.of(), merged, InputOutage.NONE));
  }

  /** Notes a watermark, which takes effect after the records that precede it. */
  void offerWatermark(int inputIndex, Watermark watermark) {
    offered.put(Objects.checkIndex(inputIndex, inputCount), watermark);
  }

  @Override
  public Watermark loadWatermark() {
    return progress.get().merged.current();
  }

  @Override
  public void applyStall(Stall stall) {
    Progress previous = progress.get();
    boolean isInputDown = stall.isInputDown() && !stall.availableChains().containsAll(sourceChains);
    boolean skipsIdleInput =
        !previous.merged.current().isIdle() && previous.inputs.stream().anyMatch(Watermark::isIdle);
    progress.set(
        new Progress(
            previous.version,
            previous.inputs,
            previous.merged.applyStall(stall.durationMs(), limits, chain.timeMs),
            isInputDown && skipsIdleInput
                ? previous.outage.renewExpiry(chain.timeMs)
                : previous.outage));
  }

  @Override
  public Watermark updateWatermark() {
    Progress previous = progress.get();
    if (!offered.isEmpty() || chain.timeMs >= getUpdateTimeMs()) {
      var inputs =
          new ArrayList<>(
              previous.version == version && previous.inputs.size() == inputCount
                  ? previous.inputs
                  : Collections.nCopies(inputCount, BasicWatermark.INITIAL));
      offered.forEach(inputs::set);
      InputOutage outage = previous.outage.advanceTime(chain.timeMs);
      List<Watermark> branches = mergeSiblings(inputs);
      if (outage.holdsWatermark(chain.timeMs)) {
        branches = branches.stream().map(branch -> branch.limitConfirmedTime(0)).toList();
      }
      LegacyMergedWatermark merged = previous.merged.mergeInputs(branches, limits, chain.timeMs);
      if (merged.isHolding() && !previous.merged.isHolding()) {
        chain.requestWatermarkRepeat(); // It reveals an idle partition's task that is down.
      }
      progress.set(new Progress(version, inputs, merged, outage));
      offered.clear();
    }
    return progress.get().merged.current();
  }

  /** A deploy can lower or remove an input, whose former time each task has seen differently. */
  @Override
  public Watermark createReport(Watermark current) {
    if (!current.isIdle()) {
      return current;
    }
    long latestInputMs =
        progress.get().inputs.stream().mapToLong(Watermark::timeMs).reduce(0, Math::max);
    return current.withTime(Math.min(current.timeMs(), latestInputMs));
  }

  @Override
  public long getUpdateTimeMs() {
    Progress current = progress.peek();
    return current == null
        ? 0
        : Math.min(current.merged.getUpdateTimeMs(), current.outage.getUpdateTimeMs());
  }

  private List<Watermark> mergeSiblings(List<Watermark> inputs) {
    if (chain.follows(ReplayRules.UNMERGED_SIBLING_WATERMARKS)) {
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
