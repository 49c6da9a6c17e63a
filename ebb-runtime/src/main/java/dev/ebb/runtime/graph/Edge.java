package dev.ebb.runtime.graph;

import dev.ebb.api.KeyType;
import dev.ebb.api.OutputTag;
import dev.ebb.api.Stage;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The path from one stage's output to another stage.
 *
 * @param id the index in {@link StageGraph#getEdges}
 * @param inputIndex the index in the target's inputs, which a table's updates follow
 */
public record Edge(int id, Stage upstream, Stage.Input input, Stage target, int inputIndex) {
  /** Returns whether the records are a table's updates, which go to every task of the target. */
  public boolean isBroadcast() {
    return inputIndex == target.inputs().size();
  }

  /** Returns the type of the key that selects a record's task, or null if there is none. */
  public @Nullable KeyType<Object> getKeyType() {
    return isBroadcast() ? null : target.keyType();
  }

  /** Returns whether records get their first key here. Until then, their order rests on ingress. */
  public boolean assignsFirstKey() {
    return upstream.keyType() == null && target.keyType() != null;
  }

  /** Returns a name that distinguishes this edge from the other inputs of its target. */
  public String getOutputName() {
    OutputTag<?> tag = input.tag();
    long earlierUseCount =
        target.inputs().stream()
            .limit(inputIndex)
            .filter(
                other ->
                    other.upstreamIndex() == upstream.index() && Objects.equals(other.tag(), tag))
            .count();
    return (tag == null ? "" : "side output '" + tag.name() + "' of ")
        + (upstream.isTopic()
            ? "topic '" + upstream.name() + "'"
            : formatOutputName(upstream.name()))
        + (earlierUseCount == 0 ? "" : ", use " + (earlierUseCount + 1));
  }

  /** Returns the {@link #getOutputName} of the first use of a stage's main output. */
  public static String formatOutputName(String stageName) {
    return "stage '" + stageName + "'";
  }
}
