package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.Stage;
import dev.ebb.cluster.metadata.Deployment.ChainDescriptor;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.Layout.Kind;
import dev.ebb.cluster.metadata.Layout.StageDescriptor;
import java.util.List;
import org.junit.jupiter.api.Test;

class RewindCheckTest {
  private static final Layout LAYOUT =
      new Layout(
          1,
          List.of(
              new ChainDescriptor(List.of("clicks"), 2, true, List.of(2)),
              new ChainDescriptor(List.of("orders", "latest"), 2, true, List.of()),
              new ChainDescriptor(List.of("enrich"), 2, false, List.of(3)),
              new ChainDescriptor(List.of("sessions"), 2, false, List.of())),
          List.of(
              createStage("clicks", Kind.INPUT_TOPIC, 0, Stage.TASK_TIMING),
              createStage("orders", Kind.INPUT_TOPIC, 1, Stage.TASK_TIMING),
              createStage("latest", Kind.KEYED, 1, Stage.TASK_TIMING),
              createStage("former", Kind.KEYED, 1, "event time").markRemoved(),
              createStage("enrich", Kind.KEYED, 2, Stage.TASK_TIMING),
              createStage("sessions", Kind.KEYED, 3, "event time")),
          List.of());

  @Test
  void refusesAnInputThatReachesAnEventTimeStageThroughOtherChains() {
    assertThatThrownBy(() -> RewindCheck.checkRewind(LAYOUT, "clicks"))
        .hasMessageContainingAll("[sessions]", "--allow-duplicates");
  }

  @Test
  void acceptsAnInputThatReachesNone() {
    assertThatNoException().isThrownBy(() -> RewindCheck.checkRewind(LAYOUT, "orders"));
  }

  private static StageDescriptor createStage(String name, Kind kind, int chain, String timing) {
    return new StageDescriptor(name, kind, chain, null, timing, List.of(), false);
  }
}
