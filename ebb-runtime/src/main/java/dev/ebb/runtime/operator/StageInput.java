package dev.ebb.runtime.operator;

import dev.ebb.api.Stage;
import dev.ebb.runtime.call.RecordPositions;
import dev.ebb.runtime.graph.Edge;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A record in the batch of a stage. If its codec refuses it, the input that it was made of can be
 * its dead letter.
 */
record StageInput(ChainContext chain, RecordBatch batch, int index) {
  Edge getEdge() {
    return chain.getEdge(batch.getEdgeId(index));
  }

  Object getRecord() {
    return batch.getRecord(index);
  }

  /**
   * Returns the input of the previous stage, if a second call on it would repeat nothing but this
   * record: that stage is stateless, has one reader, and has emitted no other record for it.
   */
  Optional<StageInput> findSoleCause() {
    Edge edge = getEdge();
    Operator upstream = chain.operatorsByStage.get(edge.upstream().index());
    RecordBatch causes = upstream == null ? null : upstream.findLatestInputs();
    if (causes == null
        || !(edge.upstream().operation() instanceof Stage.FlatMap)
        || chain.topology.graph().crossesTasks(edge)
        || chain.topology.graph().getEdges().stream()
            .anyMatch(
                other ->
                    other.upstream().index() == edge.upstream().index()
                        && other.id() != edge.id())) {
      return Optional.empty();
    }
    return IntStream.range(0, causes.size())
        .filter(cause -> getOutputPosition(causes, cause, 0) == batch.getPosition(index))
        .filter(cause -> !containsPosition(getOutputPosition(causes, cause, 1)))
        .mapToObj(cause -> new StageInput(chain, causes, cause))
        .findFirst();
  }

  private boolean containsPosition(long position) {
    return IntStream.range(0, batch.size()).anyMatch(other -> batch.getPosition(other) == position);
  }

  private static long getOutputPosition(RecordBatch inputs, int inputIndex, int outputIndex) {
    return RecordPositions.derivePosition(inputs.getPositionOnEdge(inputIndex), outputIndex);
  }
}
