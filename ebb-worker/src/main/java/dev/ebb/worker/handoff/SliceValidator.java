package dev.ebb.worker.handoff;

import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.worker.deploy.StageGraph;
import dev.ebb.worker.deploy.Topology;
import dev.ebb.worker.task.Input;

/**
 * Checks a slice before it is logged, since a logged slice that its task cannot read would stop
 * every later owner too. It does not run the pipeline's codecs, whose failures are dead letters.
 */
final class SliceValidator {
  private final Topology topology;
  private final int[] sourceChainsByEdge;
  private final int[] targetChainsByEdge;

  SliceValidator(Topology topology) {
    this.topology = topology;
    StageGraph graph = topology.graph();
    sourceChainsByEdge =
        graph.getEdges().stream().mapToInt(edge -> graph.getChainIndex(edge.upstream())).toArray();
    targetChainsByEdge =
        graph.getEdges().stream().mapToInt(edge -> graph.getChainIndex(edge.target())).toArray();
  }

  /** Throws {@link DecodingException} unless the source could have sent {@code slice}. */
  void validate(Input.Slice slice) {
    if (!topology.hasTask(slice.source()) || !topology.hasTask(slice.target())) {
      throw new DecodingException("the pipeline lacks " + slice.source() + " or " + slice.target());
    }
    var records = new Decoder(slice.payload());
    int recordCount = 0;
    for (; records.getRemaining() > 0; recordCount++) {
      int length = records.readLength();
      int remainingAfterRecord = records.getRemaining() - length;
      long edge = records.readVarLong();
      if (records.getRemaining() < remainingAfterRecord || !connectsTasks(edge, slice)) {
        throw new DecodingException(
            "record "
                + recordCount
                + " names no edge from "
                + slice.source()
                + " to "
                + slice.target());
      }
      records.readRaw(records.getRemaining() - remainingAfterRecord);
    }
    if (recordCount != slice.recordCount()) {
      throw new DecodingException(
          "a slice declares " + slice.recordCount() + " records, but has " + recordCount);
    }
  }

  private boolean connectsTasks(long id, Input.Slice slice) {
    // The ids after those of the edges stand for their watermarks.
    long edge = id < sourceChainsByEdge.length ? id : id - sourceChainsByEdge.length;
    return edge >= 0
        && edge < sourceChainsByEdge.length
        && sourceChainsByEdge[(int) edge] == slice.source().chain()
        && targetChainsByEdge[(int) edge] == slice.target().chain();
  }
}
