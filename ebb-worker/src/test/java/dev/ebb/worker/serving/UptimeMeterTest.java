package dev.ebb.worker.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class UptimeMeterTest {
  private final Simulation simulation = new Simulation(1);

  @Test
  void expectsNoBackoffAfterStartWithoutOutage() {
    UptimeMeter meter = createMeter(/* startsAfterOutage= */ false);
    simulation.runFor(IsolationDetector.CHECK_INTERVAL);
    meter.recordCheck(/* isIsolated= */ false);

    assertThat(meter.hasRecentOutage()).isFalse();
  }

  @Test
  void expectsBackoffsForTwiceThePause() {
    UptimeMeter meter = createMeter(/* startsAfterOutage= */ false);
    simulation.runFor(Duration.ofSeconds(3));
    meter.recordCheck(/* isIsolated= */ false);

    assertThat(measureBackoffSeconds(meter)).isEqualTo(6);
  }

  @Test
  void expectsBackoffsForTheReconnectTimeoutAfterIsolation() {
    UptimeMeter meter = createMeter(/* startsAfterOutage= */ false);
    meter.recordCheck(/* isIsolated= */ true);

    assertThat(measureBackoffSeconds(meter)).isEqualTo(72);
  }

  @Test
  void keepsTheBackoffOfAnOutageThroughAShortPause() {
    UptimeMeter meter = createMeter(/* startsAfterOutage= */ true);
    simulation.runFor(Duration.ofSeconds(2));
    meter.recordCheck(/* isIsolated= */ false);

    assertThat(measureBackoffSeconds(meter)).isEqualTo(70);
  }

  private UptimeMeter createMeter(boolean startsAfterOutage) {
    return new UptimeMeter(simulation.addMachine("worker").getLoop(), startsAfterOutage);
  }

  private long measureBackoffSeconds(UptimeMeter meter) {
    Duration start = simulation.getElapsedTime();
    while (meter.hasRecentOutage()) {
      simulation.runFor(IsolationDetector.CHECK_INTERVAL);
      meter.recordCheck(/* isIsolated= */ false);
    }
    return simulation.getElapsedTime().minus(start).toSeconds();
  }
}
