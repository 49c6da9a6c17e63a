package dev.ebb.worker.handoff;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.CpuTime;
import dev.ebb.cluster.io.Network;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.metrics.WorkerMetrics;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PeerLinkTest {
  private final Simulation simulation = new Simulation(1);
  private final Machine machine = simulation.addMachine("worker");

  static List<HandoffMessage> listAnswersToUnsentFrames() {
    return List.of(
        new HandoffMessage.Ack(1, 1, 0, false),
        new HandoffMessage.Nack(0, List.of()),
        new HandoffMessage.Nack(-1, List.of(0)));
  }

  @ParameterizedTest
  @MethodSource("listAnswersToUnsentFrames")
  void closesAfterAnAnswerToAnUnsentFrame(HandoffMessage answer) {
    Network network = machine.getNetwork();
    var link =
        new PeerLink(
            new PeerLink.Context(
                machine.getLoop(),
                new NodeId(1),
                new RelayPolicy(1),
                new WorkerMetrics(machine.getLoop(), network, () -> CpuTime.ofLoop(0), 1),
                /* isSingleMachine= */ true,
                () -> {}),
            new NodeId(1),
            1,
            () -> {},
            receiver ->
                network.connect(
                    network.getAddress(), HandoffMessage.PROTOCOL, machine.getLoop(), receiver));
    assertThat(link.isHealthy(0, 1)).isTrue();

    link.onMessage(null, answer);

    assertThat(link.isHealthy(0, 1)).isFalse();
  }
}
