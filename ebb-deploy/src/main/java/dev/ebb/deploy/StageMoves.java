package dev.ebb.deploy;

import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.StageOutline;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the stages that a deploy moves across a handoff or a buffering stage. Records that are in
 * flight there would skip such a stage, or reach it twice.
 */
final class StageMoves {
  /**
   * What precedes a stage.
   *
   * @param handoffFlags for each path to the stage, whether it has a handoff
   */
  private record Upstream(Set<Integer> stageIndexes, Set<Boolean> handoffFlags) {}

  private static final class Version {
    final Layout layout;
    private final Map<Integer, Upstream> upstreamByStage = new HashMap<>();

    Version(Layout layout) {
      this.layout = layout;
    }

    Upstream getUpstream(int stageIndex) {
      Upstream cached = upstreamByStage.get(stageIndex);
      if (cached != null) {
        return cached;
      }
      var upstream = new Upstream(new HashSet<>(), new HashSet<>());
      List<StageOutline.Input> inputs =
          Optional.ofNullable(layout.outlines().get(stageIndex))
              .map(StageOutline::inputs)
              .orElse(List.of());
      if (inputs.isEmpty()) {
        upstream.handoffFlags.add(false);
      }
      for (StageOutline.Input input : inputs) {
        Upstream inherited = getUpstream(input.stageIndex());
        upstream.stageIndexes.add(input.stageIndex());
        upstream.stageIndexes.addAll(inherited.stageIndexes);
        upstream.handoffFlags.addAll(
            input.linkIndex() == null ? inherited.handoffFlags : Set.of(true));
      }
      upstreamByStage.put(stageIndex, upstream);
      return upstream;
    }

    boolean hasKey(int stageIndex) {
      return layout.stages().get(stageIndex).key() != null;
    }
  }

  private final Version previous;
  private final Version next;
  private final List<Integer> bufferIndexes;
  private final RecordPaths previousPaths;
  private final RecordPaths nextPaths;

  StageMoves(Layout previous, Layout next) {
    this.previous = new Version(previous);
    this.next = new Version(next);
    bufferIndexes = listBuffers(previous).stream().filter(listBuffers(next)::contains).toList();
    previousPaths = new RecordPaths(previous, next, bufferIndexes);
    nextPaths = new RecordPaths(next, previous, bufferIndexes);
  }

  /** Describes what the next version's stage at {@code stageIndex} has crossed. */
  Optional<String> findCrossedBoundary(int stageIndex) {
    if (crossesFirstKeyBy(stageIndex)) {
      return Optional.of("a keyBy");
    }
    return bufferIndexes.stream()
        .filter(buffer -> movesBehind(stageIndex, buffer) || movesBehind(buffer, stageIndex))
        .map(previousPaths::describeBuffer)
        .findFirst()
        .or(() -> previousPaths.findCrossedBoundary(stageIndex, nextPaths));
  }

  /** That handoff connects the tasks of one chain, so a stage's chain number does not show it. */
  private boolean crossesFirstKeyBy(int stageIndex) {
    if (!next.layout.chains().get(next.layout.stages().get(stageIndex).chain()).isSource()) {
      return false;
    }
    return previous.layout.outlines().containsKey(stageIndex)
        ? Collections.disjoint(
            previous.getUpstream(stageIndex).handoffFlags,
            next.getUpstream(stageIndex).handoffFlags)
        : previous.hasKey(stageIndex) != next.hasKey(stageIndex);
  }

  private boolean movesBehind(int stageIndex, int otherIndex) {
    return previous.getUpstream(otherIndex).stageIndexes.contains(stageIndex)
        && next.getUpstream(stageIndex).stageIndexes.contains(otherIndex);
  }

  private static List<Integer> listBuffers(Layout layout) {
    return layout.outlines().entrySet().stream()
        .filter(entry -> entry.getValue().isBuffering())
        .map(Map.Entry::getKey)
        .toList();
  }
}
