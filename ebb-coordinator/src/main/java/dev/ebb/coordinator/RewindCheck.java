package dev.ebb.coordinator;

import dev.ebb.api.Stage;
import dev.ebb.cluster.metadata.Layout;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Refuses a rewind that would give event-time stages their records a second time. */
final class RewindCheck {
  private RewindCheck() {}

  /** Throws {@link IllegalArgumentException} if such a stage follows {@code inputTopic}. */
  static void checkRewind(Layout layout, String inputTopic) {
    Set<Integer> chains = findReachedChains(layout, inputTopic);
    List<String> names =
        layout.stages().stream()
            .filter(stage -> !stage.isRemoved() && stage.kind() == Layout.Kind.KEYED)
            .filter(
                stage ->
                    chains.contains(stage.chain()) && !stage.timing().equals(Stage.TASK_TIMING))
            .map(Layout.StageDescriptor::name)
            .toList();
    if (!names.isEmpty()) {
      throw new IllegalArgumentException(
          ("the stages %s use event time, so a rewind of '%s' recomputes none of their results:"
               + " open windows count its records twice, and closed ones reject them as late. Add"
               + " --allow-duplicates to accept that, or deploy a copy of those stages with an"
               + " input topic of its own, and start a source for it")
              .formatted(names, inputTopic));
    }
  }

  private static Set<Integer> findReachedChains(Layout layout, String inputTopic) {
    var pending = new ArrayDeque<Integer>();
    layout.stages().stream()
        .filter(stage -> stage.kind() == Layout.Kind.INPUT_TOPIC && stage.name().equals(inputTopic))
        .forEach(stage -> pending.add(stage.chain()));
    var reached = new HashSet<Integer>();
    while (!pending.isEmpty()) {
      int chain = pending.remove();
      if (reached.add(chain)) {
        pending.addAll(layout.chains().get(chain).downstreamChains());
      }
    }
    return reached;
  }
}
