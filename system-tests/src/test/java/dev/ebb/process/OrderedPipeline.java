package dev.ebb.process;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;

/**
 * Copies lines of a key and its sequence number, and never returns for one that is out of order.
 */
public final class OrderedPipeline implements PipelineDefinition {
  private static final ValueState.Descriptor<Long> COUNT =
      new ValueState.Descriptor<>("count", Codecs.LONG, 0L);

  /** Stands for a static table that an abandoned call has left half built. */
  private static boolean isInCall;

  @Override
  public String getName() {
    return "ordered";
  }

  @Override
  public void define(Pipeline pipeline, Parameters parameters) {
    parameters.getInt("version", 1); // Another value is a new version.
    pipeline
        .readFrom("lines")
        .map("parse", Format.TEXT::readValue, Codecs.STRING)
        .keyBy(line -> line.split(" ", -1)[0], KeyType.STRING)
        .process("check", OrderedPipeline::checkLine, Codecs.STRING)
        .sinkTo("copies", Format.TEXT::toMessage);
  }

  private static void checkLine(String line, KeyedContext<String, String> context) {
    long sequence = Long.parseLong(line.split(" ", -1)[1]);
    long count = context.getState(COUNT).get();
    boolean wasAbandoned = isInCall;
    isInCall = true;
    while (sequence != count) {
      Thread.onSpinWait();
    }
    isInCall = wasAbandoned;
    context.getState(COUNT).set(count + 1);
    context.emit(wasAbandoned ? "half built" : line);
  }
}
