package dev.ebb.worker.deploy;

import dev.ebb.api.Stage;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.Layout.Kind;
import dev.ebb.cluster.metadata.Layout.StageDescriptor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Tells which stages lie before and after each <em>buffering</em> stage. A combine and a stage that
 * uses event time take records in one version, and emit them into the stages of a later one.
 *
 * @param inputsByStage the topics whose records reach each stage, and the stages that they pass
 */
record BufferSides(List<StageId> buffers, Map<StageId, Inputs> inputsByStage) {
  static final BufferSides UNKNOWN = new BufferSides(List.of(), Map.of());

  record StageId(String name, Kind kind) {
    static StageId of(Stage stage) {
      return new StageId(stage.name(), StageGraph.getKind(stage));
    }
  }

  /**
   * What precedes a stage.
   *
   * @param ancestors the stages on any path to it
   * @param dominatorsByTopic the stages on every path to it from each input topic
   */
  record Inputs(Set<StageId> ancestors, Map<String, Set<StageId>> dominatorsByTopic) {}

  static BufferSides of(StageGraph graph) {
    var sides = new BufferSides(new ArrayList<>(), new HashMap<>());
    for (Stage stage : graph.getStages()) {
      if (stage.operation() instanceof Stage.Combine || stage.usesEventTime()) {
        sides.buffers.add(StageId.of(stage));
      }
      var inputs = new Inputs(new HashSet<>(), new HashMap<>());
      if (stage.inputs().isEmpty()) {
        inputs.dominatorsByTopic.put(stage.name(), new HashSet<>());
      }
      for (Stage.Input input : stage.inputs()) {
        sides.addInput(inputs, StageId.of(graph.getStages().get(input.upstreamIndex())));
      }
      sides.inputsByStage.put(StageId.of(stage), inputs);
    }
    return sides;
  }

  /**
   * Returns the name of a buffering stage whose records would pass {@code stage} twice or never.
   *
   * @param layout this version's, which contains {@code stage}
   */
  Optional<String> findCrossedBuffer(Layout layout, StageDescriptor stage, BufferSides next) {
    var id = new StageId(stage.name(), stage.kind());
    List<String> order = layout.chains().get(stage.chain()).stageNames();
    return next.buffers.stream()
        .filter(
            buffer ->
                inputsByStage.isEmpty()
                    ? next.reversesOrder(id, buffer, order) || next.reversesOrder(buffer, id, order)
                    : buffers.contains(buffer)
                        && (movesBehind(id, buffer, next) || next.movesBehind(id, buffer, this)))
        .map(StageId::name)
        .findFirst();
  }

  /** A layout shows no edges, but lists each stage of a chain after its inputs. */
  private boolean reversesOrder(StageId first, StageId second, List<String> earlierOrder) {
    return earlierOrder.contains(first.name)
        && earlierOrder.lastIndexOf(first.name) < earlierOrder.indexOf(second.name)
        && getInputs(first).ancestors.contains(second);
  }

  private boolean movesBehind(StageId stage, StageId buffer, BufferSides other) {
    Inputs before = inputsByStage.get(stage);
    Inputs after = other.inputsByStage.get(stage);
    if (before == null || after == null || before.ancestors.contains(buffer)) {
      return false;
    }
    if (getInputs(buffer).ancestors.contains(stage)) {
      return after.ancestors.contains(buffer);
    }
    // A stage on another branch may gain the buffer as a further input, but not replace one by it.
    return before.dominatorsByTopic.keySet().stream()
        .anyMatch(topic -> after.dominatorsByTopic.getOrDefault(topic, Set.of()).contains(buffer));
  }

  private void addInput(Inputs inputs, StageId upstream) {
    Inputs inherited = getInputs(upstream);
    inputs.ancestors.add(upstream);
    inputs.ancestors.addAll(inherited.ancestors);
    inherited.dominatorsByTopic.forEach(
        (topic, dominators) -> {
          var passed = new HashSet<>(dominators);
          passed.add(upstream);
          inputs.dominatorsByTopic.computeIfAbsent(topic, _ -> passed).retainAll(passed);
        });
  }

  private Inputs getInputs(StageId stage) {
    return Objects.requireNonNull(inputsByStage.get(stage));
  }
}
