package dev.ebb.clients;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;

/** Writes for each line its first word, and the number of earlier lines with that word, as JSON. */
public final class JsonCountingPipeline implements PipelineDefinition {
  private static final ValueState.Descriptor<Long> COUNT =
      new ValueState.Descriptor<>("count", Codecs.LONG, 0L);

  @Override
  public String getName() {
    return "counting";
  }

  @Override
  public void define(Pipeline pipeline, Parameters parameters) {
    pipeline
        .readFrom("lines")
        .map("parse", Format.TEXT::readValue, Codecs.STRING)
        .keyBy(line -> line.split(" ")[0], KeyType.STRING)
        .process("count", JsonCountingPipeline::countLine, Codecs.STRING)
        .sinkTo("counted", Format.TEXT::toMessage);
  }

  private static void countLine(String line, KeyedContext<String, String> context) {
    ValueState<Long> count = context.getState(COUNT);
    context.emit("{\"word\": \"%s\", \"number\": %d}".formatted(context.getKey(), count.get()));
    count.set(count.get() + 1);
  }
}
