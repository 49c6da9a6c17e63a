package dev.ebb.worker.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class CoreBalancerTest {
  private final Map<String, Integer> coresByTask = new HashMap<>();
  private final CoreBalancer<String> balancer =
      new CoreBalancer<>(2, coresByTask::get, coresByTask::put);

  @Test
  void movesTheTaskThatEvensTheCores() {
    addTask("large", 0, 500);
    addTask("medium", 0, 300);
    addTask("small", 0, 50);
    addTask("other", 1, 250);

    balancer.rebalanceIfDue(CoreBalancer.INTERVAL_NANOS);

    assertThat(coresByTask).isEqualTo(Map.of("large", 0, "medium", 1, "small", 0, "other", 1));
  }

  @Test
  void movesNothingForANegligibleGain() {
    addTask("large", 0, 1000);
    addTask("small", 0, 10);

    balancer.rebalanceIfDue(CoreBalancer.INTERVAL_NANOS);

    assertThat(coresByTask).isEqualTo(Map.of("large", 0, "small", 0));
  }

  private void addTask(String task, int coreIndex, long nanos) {
    coresByTask.put(task, coreIndex);
    balancer.recordExecution(task, nanos);
  }
}
