package dev.ebb.worker.context;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.RecoveryOverride;
import dev.ebb.worker.context.TaskLifecycle.Phase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TaskLifecycleTest {
  private final TaskLifecycle lifecycle = new TaskLifecycle(new TaskId(0, 0));

  @Test
  void refusesToRunBeforeTheEndOfTheLog() {
    assertThatIllegalStateException()
        .isThrownBy(() -> lifecycle.enterPhase(Phase.RUNNING))
        .withMessageContaining("from phase REPLAYING to RUNNING");
    assertThat(lifecycle.isServing()).isFalse();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "CLOSED")
  void refusesToLeaveTheClosedPhase(Phase next) {
    lifecycle.enterPhase(Phase.CLOSED);

    assertThatIllegalStateException().isThrownBy(() -> lifecycle.enterPhase(next));
  }

  @Test
  void returnsToItsPreviousPhaseOnlyWithASufficientOverride() {
    lifecycle.enterPhase(Phase.CATCHING_UP);
    lifecycle.stop("a gap", RecoveryOverride.LOSS, () -> {});

    assertThat(lifecycle.tryContinue(RecoveryOverride.DIVERGENCE)).isFalse();
    assertThat(lifecycle.tryContinue(RecoveryOverride.LOSS)).isTrue();
    assertThat(lifecycle.getPhase()).isEqualTo(Phase.CATCHING_UP);
  }
}
