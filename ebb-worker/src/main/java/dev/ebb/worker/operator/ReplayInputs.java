package dev.ebb.worker.operator;

import dev.ebb.api.codec.Revision;
import dev.ebb.worker.deploy.Edge;
import dev.ebb.worker.topic.ReplayHeader;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the input on which a dead letter arrived, although a deploy may have renamed it. */
final class ReplayInputs {
  private final ChainContext chain;
  private final List<Edge> edges;

  ReplayInputs(ChainContext chain) {
    this.chain = chain;
    edges = chain.topology.graph().getEdges();
  }

  /** Returns the inputs that may be the original one, of which there is at least one. */
  List<Edge> listCandidates(ReplayHeader header) {
    List<Edge> inputs =
        edges.stream().filter(edge -> edge.target().name().equals(header.stage())).toList();
    if (inputs.isEmpty()) {
      throw chain.deadLetters.createOrphanError();
    }
    List<Edge> sameNamed =
        inputs.stream().filter(edge -> edge.getOutputName().equals(header.input())).toList();
    if (!sameNamed.isEmpty()) {
      return sameNamed;
    }
    // All inputs of a stage have one type, so they differ only in the key that they select.
    if (header.key() != null
        || inputs.getFirst().getKeyType() == null
        || chain.revision.isBefore(Revision.V3)) {
      return List.of(inputs.getFirst());
    }
    List<Edge> extended = inputs.stream().filter(edge -> isDownstream(edge, header)).toList();
    if (!extended.isEmpty()) {
      return extended;
    }
    if (isRemoved(header, inputs)) {
      throw new IllegalStateException(
          "stage '%s' has no input from %s, whose keyBy must select this record's key"
              .formatted(header.stage(), header.input()));
    }
    return inputs;
  }

  /** Throws unless all of {@code candidates} give {@code record} the same key. */
  static void requireOneKey(List<Edge> candidates, Object record, ReplayHeader header) {
    if (candidates.size() > 1
        && candidates.stream().map(edge -> selectKey(edge, record)).distinct().count() > 1) {
      throw new IllegalStateException(
          "stage '%s' has no input from %s, and its other inputs select different keys"
              .formatted(header.stage(), header.input()));
    }
  }

  private static @Nullable Object selectKey(Edge edge, Object record) {
    Function<Object, Object> selector = edge.input().keySelector();
    return selector == null ? null : selector.apply(record);
  }

  /** Returns whether stages lead from the output that {@code header} names to {@code edge}. */
  private boolean isDownstream(Edge edge, ReplayHeader header) {
    return edges.stream()
        .filter(earlier -> earlier.target().index() == edge.upstream().index())
        .anyMatch(
            earlier ->
                // A name ends with its output's use count, if that is over 1.
                header.input().equals(earlier.getOutputName())
                    || header.input().startsWith(earlier.getOutputName() + ",")
                    || isDownstream(earlier, header));
  }

  /** A renamed link keeps its index, so only a removed one keeps its name. */
  private boolean isRemoved(ReplayHeader header, List<Edge> inputs) {
    int targetChain = chain.topology.graph().getChainIndex(inputs.getFirst().target());
    return chain.topology.layout().links().stream()
        .anyMatch(
            link ->
                link.isRemoved()
                    && link.targetChain() == targetChain
                    && link.name().equals(header.input()));
  }
}
