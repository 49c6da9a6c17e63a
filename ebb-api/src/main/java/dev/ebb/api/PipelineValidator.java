package dev.ebb.api;

import java.util.HashMap;
import java.util.List;
import java.util.TreeSet;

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
      if (stage.operation() instanceof Stage.EventTime) {
        validatePartitionOrder(stage);
      } else if (stage.usesEventTime()) {
        validateWatermarkPaths(stage);
        validateLateOutput(stage, readers);
      }
    }
  }

  /** After a handoff, a slow or recovering partition would look like disorder. */
  private void validatePartitionOrder(Stage tracker) {
    for (Stage stage = tracker; !stage.inputs().isEmpty(); ) {
      Stage.Input input = stage.inputs().getFirst();
      if (stage.inputs().size() > 1 || stage.keyType() != null || input.startsNewChain()) {
        throw new InvalidPipelineException(
            tracker, "must track event time before any keyBy, union or startNewChain");
      }
      stage = stages.get(input.upstreamIndex());
    }
  }

  private void validateWatermarkPaths(Stage user) {
    var upstreamIndexes = new TreeSet<>(List.of(user.index()));
    while (!upstreamIndexes.isEmpty()) {
      Stage stage = stages.get(upstreamIndexes.removeLast());
      switch (stage.operation()) {
        case Stage.EventTime _ -> {}
        case Stage.Source _ ->
            throw new InvalidPipelineException(
                user,
                "uses event time, but topic '"
                    + stage.name()
                    + "' reaches it without trackEventTime");
        case Stage.Combine _ ->
            throw new InvalidPipelineException(
                stage,
                "holds records back, which would make them late at stage '" + user.name() + "'");
        default -> stage.inputs().forEach(input -> upstreamIndexes.add(input.upstreamIndex()));
      }
    }
  }

  private static void validateLateOutput(Stage stage, List<Stage.Input> readers) {
    if (stage.operation() instanceof Stage.KeyedProcess(Object function)
        && function instanceof EventTimeFunction<?, ?, ?> builtIn) {
      for (OutputTag<?> tag : builtIn.listLateTags()) {
        if (readers.stream().noneMatch(reader -> tag.equals(reader.tag()))) {
          throw new InvalidPipelineException(
              stage, "sends late records to side output '" + tag.name() + "', which has no reader");
        }
      }
    }
  }

  private static boolean hasOwnEffect(Stage stage) {
    return stage.operation() instanceof Stage.Sink
        || stage.operation() instanceof Stage.AsyncMap
        || (stage.operation() instanceof Stage.KeyedProcess(Object function)
            && !(function instanceof EventTimeFunction<?, ?, ?>)
            && !(function instanceof Deduplication.ArrivalDeduplicator<?, ?, ?>));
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
