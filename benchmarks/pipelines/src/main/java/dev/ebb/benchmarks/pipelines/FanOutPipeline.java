package dev.ebb.benchmarks.pipelines;

import dev.ebb.api.Context;
import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.api.Stream;

/**
 * Three branches that differ in traffic, cost and skew.
 *
 * <pre>
 * parse, split -+- every item ----- group (skewed keys)
 *               +- three copies --- tag (cheap)
 *               +- one in ten ----- inspect (costly) --- audit (16 keys)
 * </pre>
 */
public final class FanOutPipeline implements PipelineDefinition {
  private static final int SAMPLE_INTERVAL = 500;
  private static final int COPY_COUNT = 3;
  private static final int INSPECTION_INTERVAL = 10;
  private static final int AUDIT_KEY_COUNT = 16;
  private static final int GROUP_LEVEL_COUNT = 10;

  @Override
  public String getName() {
    return "fan-out";
  }

  @Override
  public void define(Pipeline pipeline, Parameters parameters) {
    Stream<Item> positions = pipeline.readFrom("telemetry").map("parse", Item::parse, Item.CODEC);
    Stream<Item> items = DigestStage.addTo(positions, "split", Item::getFlow, parameters, 2);

    Stream<Item> grouped =
        DigestStage.addTo(items, "group", FanOutPipeline::getGroup, parameters, 8);
    Sinks.addTo(grouped, "group", SAMPLE_INTERVAL);

    Stream<Item> copies = items.flatMap("copy", FanOutPipeline::emitCopies, Item.CODEC);
    Stream<Item> tagged = DigestStage.addTo(copies, "tag", item -> item.hashFlow(1), parameters, 1);
    Sinks.addTo(tagged, "tag", SAMPLE_INTERVAL);

    Stream<Item> selected = items.filter("select", item -> item.isSampled(INSPECTION_INTERVAL));
    Stream<Item> inspected =
        DigestStage.addTo(selected, "inspect", item -> item.hashFlow(2), parameters, 60);
    Stream<Item> audited =
        DigestStage.addTo(
            inspected, "audit", item -> item.getFlow() % AUDIT_KEY_COUNT, parameters, 10);
    Sinks.addTo(audited, "audit", SAMPLE_INTERVAL);
    StageWork.checkStepStage(pipeline, parameters);
  }

  /** Follows Zipf's law with exponent 1: a tenth of the trucks each in 1, 2, 4, ... 512 groups. */
  private static long getGroup(Item item) {
    long groupCount = 1L << (item.truck() % GROUP_LEVEL_COUNT);
    return groupCount + item.truck() / GROUP_LEVEL_COUNT % groupCount;
  }

  private static void emitCopies(Item item, Context<Item> context) {
    for (int copy = 0; copy < COPY_COUNT; copy++) {
      context.emit(item.createCopy(copy));
    }
  }
}
