package dev.ebb.worker.deploy;

import dev.ebb.api.Stage;
import java.util.List;

/** Stages that run in one task, joined by method calls. They are in topological order. */
public record Chain(int index, List<Stage> stages) {
  /** Returns whether the chain begins at an input topic. */
  public boolean isSource() {
    return stages.getFirst().operation() instanceof Stage.Source;
  }
}
