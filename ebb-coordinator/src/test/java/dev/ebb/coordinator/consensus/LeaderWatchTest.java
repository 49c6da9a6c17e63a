package dev.ebb.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.NodeId;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LeaderWatchTest {
  private final Simulation simulation = new Simulation(1);
  private final Machine leader = simulation.addMachine("leader");
  private int exitCount;

  @Test
  void reportsAnExitButNeitherAResetNorAPause() {
    var answer =
        new ProbeMessage.Answer(
            new NodeId(1), null, RaftPosition.INITIAL, Map.of(), Map.of(), true, true, 1L);
    leader
        .getNetwork()
        .listen(
            ProbeMessage.PROTOCOL, leader.getLoop(), (connection, _) -> connection.send(answer));
    Machine follower = simulation.addMachine("follower");
    var _ =
        new LeaderWatch(
            follower.getLoop(),
            follower.getNetwork(),
            leader.getNetwork().getAddress(),
            () -> exitCount++);

    List<Runnable> disturbances =
        List.of(leader::resume, leader::resetConnections, leader::pause, leader::resume);
    for (Runnable disturbance : disturbances) {
      disturbance.run();
      simulation.runFor(Duration.ofSeconds(5));
    }
    assertThat(exitCount).isZero();

    leader.kill();
    simulation.runFor(Duration.ofMillis(50));
    assertThat(exitCount).isOne();
  }
}
