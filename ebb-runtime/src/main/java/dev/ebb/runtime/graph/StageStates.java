package dev.ebb.runtime.graph;

import dev.ebb.api.Stage;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.SortedMapState;
import dev.ebb.api.state.ValueState;
import dev.ebb.cluster.metadata.Layout.StateDescriptor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The state descriptors that a deploy compares for each stage of a graph. {@link StateFinder} can
 * miss a use, so an <em>unattributed</em> descriptor, whose name it finds in no stage, counts for
 * every stage in whose class {@link ConstantScanner} finds it.
 */
public final class StageStates {
  private final Map<Integer, StateFinder> findersByStage = new HashMap<>();
  private final Set<String> usedNames;

  public StageStates(StageGraph graph) {
    for (Stage stage : graph.getStages()) {
      if (stage.operation() instanceof Stage.KeyedProcess(var function)) {
        findersByStage.put(stage.index(), new StateFinder(function));
      }
    }
    usedNames =
        findersByStage.values().stream()
            .flatMap(finder -> finder.listDescriptors().stream())
            .map(StageStates::formatName)
            .collect(Collectors.toSet());
  }

  public List<Object> listDescriptors(Stage stage) {
    return Stream.concat(streamUsed(stage), streamUnattributed(stage)).toList();
  }

  Stream<Object> streamUsed(Stage stage) {
    StateFinder finder = findersByStage.get(stage.index());
    return finder == null ? Stream.empty() : finder.listDescriptors().stream();
  }

  List<String> listCreatedStates(Stage stage) {
    StateFinder finder = findersByStage.get(stage.index());
    return finder == null ? List.of() : finder.listCreatedStates();
  }

  Stream<Object> streamUnattributed(Stage stage) {
    return stage.operation() instanceof Stage.KeyedProcess(var function)
        ? ConstantScanner.findDescriptors(function).stream()
            .filter(descriptor -> !usedNames.contains(formatName(descriptor)))
        : Stream.empty();
  }

  private static String formatName(Object descriptor) {
    return switch (descriptor) {
      case ValueState.Descriptor<?> value -> StateDescriptor.formatName("value", value.name());
      case ListState.Descriptor<?> list -> StateDescriptor.formatName("list", list.name());
      case MapState.Descriptor<?, ?> map -> StateDescriptor.formatName("map", map.name());
      case SortedMapState.Descriptor<?, ?> map -> StateDescriptor.formatName("sorted", map.name());
      case BlobState.Descriptor<?> blobs -> StateDescriptor.formatName("blob", blobs.name());
      default -> throw new IllegalArgumentException(descriptor + " is not a state descriptor");
    };
  }
}
