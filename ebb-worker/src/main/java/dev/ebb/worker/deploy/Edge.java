package dev.ebb.worker.deploy;

import dev.ebb.api.Stage;

/**
 * The path from one stage's output to another stage.
 *
 * @param id names the edge in handoffs; the index in {@link StageGraph#getEdges}
 */
public record Edge(int id, Stage upstream, Stage.Input input, Stage target) {
  /** Returns whether records get their first key here. Until then, their order rests on ingress. */
  public boolean assignsFirstKey() {
    return upstream.keyType() == null && target.keyType() != null;
  }
}
