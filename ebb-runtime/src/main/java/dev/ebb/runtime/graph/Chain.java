package dev.ebb.runtime.graph;

import dev.ebb.api.KeyType;
import dev.ebb.api.Stage;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stages that run in one task, joined by method calls. They are in topological order. A chain that
 * a deploy has removed has none.
 */
public record Chain(int index, List<Stage> stages) {
  /**
   * Returns the type of the one key that the chain's keyed stages share, or null if it has none.
   */
  public @Nullable KeyType<Object> findKeyType() {
    return stages.stream().map(Stage::keyType).filter(Objects::nonNull).findFirst().orElse(null);
  }

  /** Returns whether the chain begins at an input topic. */
  public boolean isSource() {
    return !stages.isEmpty() && stages.getFirst().operation() instanceof Stage.Source;
  }
}
