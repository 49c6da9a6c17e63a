package dev.ebb.worker.deploy;

import dev.ebb.api.OutputTag;
import dev.ebb.api.Stage;
import java.util.Objects;

/**
 * The path from one stage's output to another stage.
 *
 * @param id the index in {@link StageGraph#getEdges}
 */
public record Edge(int id, Stage upstream, Stage.Input input, Stage target, int inputIndex) {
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
        + (upstream.isTopic() ? "topic '" : "stage '")
        + upstream.name()
        + "'"
        + (earlierUseCount == 0 ? "" : ", use " + (earlierUseCount + 1));
  }
}
