package dev.ebb.runtime.graph;

import dev.ebb.api.Stage;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.StageOutline;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/** Keeps a stage from using a state that its layout lacks, and so no deploy could protect. */
public final class StateCheck {
  static final String REMEDY =
      "make it a constant or a field of the function, or return it from listStates. Replace"
          + " computed names by the keys of one MapState";

  private StateCheck() {}

  /** Returns a check of a state's kind and name, which throws for an undeclared one. */
  public static BiConsumer<String, String> createCheck(Layout layout, Stage stage) {
    int index = StageGraph.findStage(stage, layout).orElseThrow();
    StageOutline outline = layout.outlines().get(index);
    if (outline == null || !outline.declaresAllStates()) {
      return (_, _) -> {};
    }
    Set<String> names =
        layout.stages().get(index).states().stream()
            .filter(state -> !state.isRemoved())
            .map(Layout.StateDescriptor::name)
            .collect(Collectors.toUnmodifiableSet());
    return (kind, stateName) -> {
      String name = Layout.StateDescriptor.formatName(kind, stateName);
      if (!names.contains(name)) {
        throw new IllegalStateException(
            "stage '%s' has not declared %s; %s".formatted(stage.name(), name, REMEDY));
      }
    };
  }
}
