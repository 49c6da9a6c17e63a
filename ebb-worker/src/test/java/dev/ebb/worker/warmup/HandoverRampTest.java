package dev.ebb.worker.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandoverRampTest {
  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = simulation.addMachine("worker").getLoop();
  private boolean hasBacklog;
  private final HandoverRamp ramp = new HandoverRamp(loop, () -> hasBacklog);
  private int handoverCount;

  @Test
  void admitsAnyNumberOfHandoversInFourSteps() {
    addHandovers(100);

    assertThat(countHandoversAfter(200)).isEqualTo(25);
    assertThat(countHandoversAfter(400)).isEqualTo(50);
    assertThat(countHandoversAfter(800)).isEqualTo(100);
  }

  @Test
  void waitsForABacklogOnlyBriefly() {
    hasBacklog = true;
    addHandovers(3);

    assertThat(countHandoversAfter(1000)).isEqualTo(1);
    assertThat(countHandoversAfter(400)).isEqualTo(2);
  }

  @Test
  void admitsALaterHandoverAtOnce() {
    addHandovers(1);
    simulation.runFor(Duration.ofSeconds(1));
    addHandovers(1);

    assertThat(countHandoversAfter(20)).isEqualTo(2);
  }

  private void addHandovers(int count) {
    loop.execute(
        () -> IntStream.range(0, count).forEach(_ -> ramp.addHandover(() -> handoverCount++)));
  }

  private int countHandoversAfter(long delayMs) {
    simulation.runFor(Duration.ofMillis(delayMs));
    return handoverCount;
  }
}
