package dev.ebb.coordinator.timeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.ebb.cluster.control.BilledUsage;
import dev.ebb.cluster.control.Prices;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class TimelineTest {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final Prices PRICES = new Prices(0.5, 1e9, 2e6, 4e6);

  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = simulation.addMachine("leader").getLoop();

  @Test
  void keepsThirtyDaysOfAllLeadersAndDeletesOlderOnes() {
    long startMs = loop.getWallTimeMs();
    for (int day = 0; day < 40; day++) {
      recordHours(12, 2, 2);
      recordHours(12, 6, 6);
    }

    assertThat(readDay(startMs).cost()).isNull();
    History.Cost cost = readDay(startMs + 9 * DAY_MS - 60_000).cost();
    assertThat(cost).isEqualTo(new History.Cost(24, 96, 6, 144, new BilledUsage(24, 48, 72, 96)));
  }

  @Test
  void billsEachItemAtItsPrice() {
    long startMs = loop.getWallTimeMs();
    recordHours(10, 3, 3);

    Bill bill = readDay(startMs).bill();

    assertThat(
            new double[] {
              bill.cores(),
              bill.crossZoneTraffic(),
              bill.objectReads(),
              bill.objectWrites(),
              bill.total()
            })
        .containsExactly(new double[] {15, 40, 20, 80, 155}, within(1e-9));
  }

  @Test
  void doesNotCountIdleWorkersTowardsStaticProvisioning() {
    long startMs = loop.getWallTimeMs();
    recordHours(9, 2, 2);
    recordHours(1, 20, 2);

    History.Cost cost = readDay(startMs).cost();

    assertThat(cost.coreHours()).isCloseTo(38, within(1e-9));
    assertThat(cost.staticCoreHours()).isEqualTo(20);
  }

  private void recordHours(int hourCount, int cores, int neededCores) {
    var timeline = new Timeline(loop, simulation.getObjectStore(), PRICES);
    for (int hour = 0; hour < hourCount; hour++) {
      timeline.addSample(
          new Sample(
              loop.getWallTimeMs(),
              3600,
              null,
              cores,
              neededCores,
              null,
              new BilledUsage(1, 2, 3, 4),
              null));
      simulation.runFor(Duration.ofHours(1));
    }
  }

  private History readDay(long startMs) {
    return simulation.await(
        new Timeline(loop, simulation.getObjectStore(), PRICES)
            .readHistory(startMs, startMs + DAY_MS));
  }
}
