package dev.ebb.runtime.operator;

import dev.ebb.api.Stage;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.call.UserCode;
import dev.ebb.runtime.eventtime.BatchSender;
import dev.ebb.runtime.graph.Edge;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stateless stages that begin a source chain, if they form a line. They usually parse, so their
 * outputs are a smaller account of a block than its inputs, and the log can hold those instead. A
 * replay then skips these stages, and gives the outputs back to the last of them to route.
 */
public final class ParsePrefix {
  private final List<Operator> operators;
  private final Operator last;
  private final boolean isReplayExact;
  private @Nullable List<Bytes> recordedBatches;
  private long failureCountAtStart;
  private int previousBatchBytes;

  private ParsePrefix(List<Operator> operators) {
    this.operators = operators;
    last = operators.getLast();
    isReplayExact = last.outputs.listPorts().stream().allMatch(OutputPort::preservesOrder);
  }

  /** Returns the prefix of a source chain with {@code operators}, or null if it has none. */
  static @Nullable ParsePrefix find(Operator[] operators, List<Edge> edges) {
    int length = 1;
    while (length < operators.length
        && isOnlyReader(operators[length].stage, operators[length - 1].stage, edges)) {
      length++;
    }
    return length > 1 ? new ParsePrefix(List.of(operators).subList(0, length)) : null;
  }

  /** Starts to record the outputs of each batch. */
  public void startRecording() {
    recordedBatches = isReplayExact ? new ArrayList<>() : null;
    failureCountAtStart = countFailures();
    last.outputs.observeBatches(this::recordBatch);
  }

  /** Returns the encoded outputs of each batch, or null if they do not tell all that happened. */
  public @Nullable List<Bytes> finishRecording() {
    last.outputs.observeBatches(null);
    List<Bytes> batches = recordedBatches;
    recordedBatches = null;
    if (batches == null || countFailures() != failureCountAtStart) {
      return null;
    }
    return PrefixCounts.tryPrependCounts(operators, batches) ? batches : null;
  }

  void discardRecording() {
    recordedBatches = null;
  }

  /** Makes a recording include the next batch even if that has no outputs. */
  void recordNextBatch() {
    last.outputs.routeAtNextDrain();
  }

  /** Gives one recorded batch to the last stage, and returns its number of records. */
  int restoreBatch(Bytes batch) {
    Decoder decoder = PrefixCounts.restoreCounts(operators, batch);
    int recordCount = 0;
    for (OutputPort port : last.outputs.listPorts()) {
      recordCount += port.decodeBatch(decoder, last.chain::takeInputPosition);
    }
    if (decoder.getRemaining() > 0) {
      last.chain.sender = BatchSender.decodeSender(decoder.readRaw(decoder.getRemaining()));
    }
    last.outputs.routeAtNextDrain();
    return recordCount;
  }

  private void recordBatch() {
    List<Bytes> batches = recordedBatches;
    if (batches == null) {
      return;
    }
    var encoder = new Encoder(previousBatchBytes + previousBatchBytes / 4 + 64);
    if (!UserCode.tryRun(
        () -> last.outputs.listPorts().forEach(port -> port.encodeBatch(encoder)))) {
      recordedBatches = null; // Only a handoff may fail for a codec.
      return;
    }
    if (last.chain.sender != null) {
      last.chain.sender.encodeSender(encoder);
    }
    previousBatchBytes = encoder.getSize();
    batches.add(encoder.asBytes());
  }

  private long countFailures() {
    long failureCount = 0;
    for (Operator operator : operators) {
      failureCount += operator.getFailureCount();
    }
    return failureCount;
  }

  private static boolean isOnlyReader(Stage stage, Stage upstream, List<Edge> edges) {
    return stage.operation() instanceof Stage.FlatMap
        && stage.keyType() == null
        && stage.inputs().size() == 1
        && edges.stream()
            .filter(edge -> edge.upstream().index() == upstream.index())
            .map(edge -> edge.target().index())
            .toList()
            .equals(List.of(stage.index()));
  }
}
