package dev.ebb.benchmarks.pipelines;

import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.api.Stream;

/** Seven stages of equal cost in a row. Each has another key, so every edge is a shuffle. */
public final class RekeyPipeline implements PipelineDefinition {
  private static final int STAGE_COUNT = 7;
  private static final int SAMPLE_INTERVAL = 100;

  @Override
  public String getName() {
    return "rekey";
  }

  @Override
  public void define(Pipeline pipeline, Parameters parameters) {
    Stream<Item> items = pipeline.readFrom("telemetry").map("parse", Item::parse, Item.CODEC);
    items = DigestStage.addTo(items, "stage-1", Item::getFlow, parameters, 1);
    for (int number = 2; number <= STAGE_COUNT; number++) {
      int salt = number;
      items =
          DigestStage.addTo(items, "stage-" + number, item -> item.hashFlow(salt), parameters, 1);
    }
    Sinks.addTo(items, "rekey", SAMPLE_INTERVAL);
    StageWork.checkStepStage(pipeline, parameters);
  }
}
