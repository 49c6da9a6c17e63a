package dev.ebb.worker.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ArrivalGateTest {
  private static final LoadShares TASK_OF_CALM_SOURCE = new LoadShares(0.5, 0.2);

  private final Simulation simulation = new Simulation(0);
  private final ArrivalGate gate = new ArrivalGate(simulation.addMachine("target").getLoop());
  private int admittedCount;

  @Test
  void admitsTasksAsTheLoadFalls() {
    requestArrivals(3, TASK_OF_CALM_SOURCE);
    gate.setWorkerLoad(0.1);
    gate.setWorkerLoad(0.9);
    assertThat(admittedCount).isEqualTo(1);

    gate.setWorkerLoad(0.3);
    assertThat(admittedCount).isEqualTo(2);
  }

  @Test
  void relievesASourceThatIsBusier() {
    requestArrivals(1, TASK_OF_CALM_SOURCE);
    gate.setWorkerLoad(0.6);
    gate.setWorkerLoad(0.6);

    requestArrivals(1, new LoadShares(1, 0.1));

    assertThat(admittedCount).isEqualTo(2);
  }

  @Test
  void holdsNoTaskForLong() {
    requestArrivals(3, TASK_OF_CALM_SOURCE);
    simulation.runFor(Duration.ofSeconds(19));
    gate.setWorkerLoad(1);
    assertThat(admittedCount).isEqualTo(3);

    simulation.runFor(Duration.ofMinutes(1));
    requestArrivals(1, TASK_OF_CALM_SOURCE);
    assertThat(admittedCount).isEqualTo(4);
  }

  private void requestArrivals(int count, LoadShares source) {
    for (int index = 0; index < count; index++) {
      gate.whenAdmitted(source, () -> admittedCount++);
    }
  }
}
