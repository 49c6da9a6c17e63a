package dev.ebb.runtime.watermark;

import dev.ebb.api.Stage;
import dev.ebb.api.Windows;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.EventTimePaths;
import dev.ebb.runtime.graph.StageGraph;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an idle stage must fire a timer that its {@link FollowedWatermark} has passed.
 * Firing makes a backlog of the stage's own inputs late, so it waits until a later stage with
 * further topics would otherwise miss the timer's outputs.
 */
public final class EarlyFiringCheck {
  /** A stage's outputs are complete up to {@code startMs}, and it reports {@code endMs}. */
  private record Gap(long startMs, long endMs) {
    Gap applyLag(LongUnaryOperator lag) {
      return new Gap(lag.applyAsLong(startMs), lag.applyAsLong(endMs));
    }

    Gap mergeWith(@Nullable Gap other) {
      return other == null
          ? this
          : new Gap(Math.min(startMs, other.startMs), Math.max(endMs, other.endMs));
    }

    /** A window without a lateness notices only the advances that reach one of its ends. */
    boolean affects(Stage stage) {
      if (stage.findWindows() instanceof Windows.Sliding(long sizeMs, long slideMs)
          && !stage.allowsLateness()) {
        return Math.floorDiv(startMs - sizeMs, slideMs) < Math.floorDiv(endMs - sizeMs, slideMs);
      }
      return startMs < endMs;
    }
  }

  private final Stage follower;
  private final StageGraph graph;
  private final LongUnaryOperator[] lagsByStage;

  public EarlyFiringCheck(Stage follower, StageGraph graph) {
    this.follower = follower;
    this.graph = graph;
    lagsByStage =
        graph.getStages().stream()
            .map(stage -> WindowLag.createFunction(stage, graph))
            .toArray(LongUnaryOperator[]::new);
  }

  /** It stays true for an earlier {@code dueTimeMs}, and for a later {@code followedMs}. */
  public boolean mustFireTimer(long dueTimeMs, long followedMs) {
    if (!follower.emitsFromTimers()) {
      return false;
    }
    EventTimePaths paths = graph.getEventTimePaths();
    @Nullable Gap[] gapsByStage = new Gap[lagsByStage.length];
    gapsByStage[follower.index()] =
        new Gap(dueTimeMs - 1, followedMs).applyLag(lagsByStage[follower.index()]);
    for (Edge edge : graph.getEdges()) {
      Gap gap = gapsByStage[edge.upstream().index()];
      Stage target = edge.target();
      if (gap != null && graph.carriesEventTime(edge) && gap.affects(target)) {
        if (target.usesEventTime()
            && !paths.getOrigins(target).equals(paths.getOrigins(follower))) {
          return true;
        }
        gapsByStage[target.index()] =
            gap.applyLag(lagsByStage[target.index()]).mergeWith(gapsByStage[target.index()]);
      }
    }
    return false;
  }
}
