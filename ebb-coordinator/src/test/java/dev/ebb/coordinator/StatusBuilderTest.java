package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.control.TaskReport;
import org.junit.jupiter.api.Test;

class StatusBuilderTest {
  private final TestCluster cluster = new TestCluster(1, 3, false);

  @Test
  void dividesTheLoadOfAWorkerByItsCoreCount() {
    cluster.waitForWorkers(3);
    double singleCoreLoad = measureLoad();
    cluster.getNode(3).coreCount = 4;
    assertThat(measureLoad()).isPositive().isEqualTo(singleCoreLoad / 4);
  }

  /** A report has the whole of a turn that began in an earlier interval. */
  @Test
  void limitsTheLoadOfAWorkerToOne() {
    cluster.waitForWorkers(3);
    cluster.getNode(3).extraBusyNanos = 2_000_000_000;

    assertThat(measureLoad()).isEqualTo(1);
  }

  @Test
  void showsNoRecoveryWhileMovedTasksCatchUp() {
    cluster.waitForWorkers(3);
    cluster.scale(4);
    cluster.waitForStatus(60, _ -> cluster.listRunningWorkers().size() == 4);
    cluster.getNode(cluster.listRunningWorkers().getLast()).taskPhase = TaskReport.Phase.RECOVERING;
    cluster.waitForStatus(60, status -> status.tasks().recovering() > 0);
    cluster.runForMillis(3000);

    assertThat(getHealth().state()).as("since their producers wait").isEqualTo("late");
  }

  private Health getHealth() {
    return cluster
        .simulation
        .await(cluster.getCoordinator(cluster.getStatus().leaderId()).getOverview(false))
        .orElseThrow()
        .health();
  }

  private double measureLoad() {
    cluster.runForMillis(2000);
    return cluster.getStatus().nodes().stream()
        .filter(node -> node.id() == 3)
        .findAny()
        .orElseThrow()
        .load();
  }
}
