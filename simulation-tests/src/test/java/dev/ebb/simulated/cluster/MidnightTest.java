package dev.ebb.simulated.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.ebb.coordinator.timeline.Event;
import dev.ebb.coordinator.timeline.History;
import dev.ebb.simulated.workload.HashChainWorkload;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The history's pages are stored by the day in UTC. */
class MidnightTest {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  private final Simulation simulation = new Simulation(1);

  @Test
  void givesTheNextLeaderTheHistoryOfBothDays() {
    long startMs = simulation.addMachine("clock").getLoop().getWallTimeMs();
    long midnightMs = (startMs / DAY_MS + 2) * DAY_MS;
    simulation.runFor(Duration.ofMillis(midnightMs - 60_000 - startMs));
    var cluster =
        new SimulatedCluster(
            simulation,
            new ClusterConfig(3, true, 3, 4, true, 1 << 20),
            new HashChainWorkload().createPipeline());
    simulation.runFor(Duration.ofSeconds(100));
    cluster.getLeader().stop(Machine::crash);
    simulation.runFor(Duration.ofSeconds(20));

    History first = readHistory(cluster, midnightMs - DAY_MS, midnightMs);
    History second = readHistory(cluster, midnightMs, midnightMs + DAY_MS);
    History both = readHistory(cluster, midnightMs - DAY_MS, midnightMs + DAY_MS);

    // An election takes seconds, and a crash loses up to 10 s.
    assertThat(3600 * first.cost().recordedHours()).isBetween(54.0, 60.0);
    assertThat(3600 * second.cost().recordedHours()).isBetween(44.0, 61.0);
    assertThat(first.cost().coreHours() + second.cost().coreHours())
        .isCloseTo(both.cost().coreHours(), within(1e-9));
    assertThat(first.events()).map(Event::kind).isNotEmpty().doesNotContain("failure");
    assertThat(second.events()).map(Event::kind).containsOnlyOnce("failure");
  }

  private History readHistory(SimulatedCluster cluster, long startMs, long endMs) {
    return simulation.await(cluster.getLeader().getCoordinator().readHistory(startMs, endMs));
  }
}
