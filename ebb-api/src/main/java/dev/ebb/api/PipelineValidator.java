package dev.ebb.api;

import java.util.HashMap;
import java.util.List;

/** Finds the mistakes that show only in the finished graph. */
final class PipelineValidator {
  private final List<Stage> stages;

  PipelineValidator(List<Stage> stages) {
    this.stages = stages;
  }

  void validateStages() {
    if (stages.isEmpty()) {
      throw new InvalidPipelineException("the pipeline reads no topic");
    }
    for (Stage stage : stages) {
      List<Stage.Input> readers =
          stages.stream()
              .flatMap(reader -> reader.inputs().stream())
              .filter(input -> input.upstreamIndex() == stage.index())
              .toList();
      if (readers.isEmpty() && !hasOwnEffect(stage)) {
        throw new InvalidPipelineException(
            stage,
            "has no reader, so its records would be discarded; each method returns a new stream,"
                + " which must lead to sinkTo or process");
      }
      validateSideOutputs(stage, readers);
      validateKeys(stage);
    }
  }

  private static boolean hasOwnEffect(Stage stage) {
    return stage.operation() instanceof Stage.Sink
        || stage.operation() instanceof Stage.KeyedProcess;
  }

  private static void validateSideOutputs(Stage stage, List<Stage.Input> readers) {
    var tagsByName = new HashMap<String, OutputTag<?>>();
    for (Stage.Input reader : readers) {
      OutputTag<?> tag = reader.tag();
      if (tag == null) {
        continue;
      }
      if (!canEmitSideOutputs(stage)) {
        throw new InvalidPipelineException(
            stage,
            "cannot emit side output '"
                + tag.name()
                + "'; call getSideOutput on the result of the stage that emits it");
      }
      if (!tagsByName.computeIfAbsent(tag.name(), _ -> tag).equals(tag)) {
        throw new InvalidPipelineException(
            stage, "has two side outputs named '" + tag.name() + "', with different codecs");
      }
    }
  }

  private static boolean canEmitSideOutputs(Stage stage) {
    return stage.operation() instanceof Stage.KeyedProcess
        || (stage.operation() instanceof Stage.FlatMap(var function)
            && !(function instanceof SingleOutputFunction));
  }

  private static void validateKeys(Stage stage) {
    if (stage.keyType() == null
        && stage.inputs().stream().anyMatch(input -> input.keySelector() != null)) {
      throw new InvalidPipelineException(
          stage, "reads a union of a keyed and an unkeyed stream; call keyBy after union");
    }
  }
}
