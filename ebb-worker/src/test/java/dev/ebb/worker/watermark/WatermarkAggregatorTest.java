package dev.ebb.worker.watermark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.Network;
import dev.ebb.runtime.watermark.LinkWatermark;
import dev.ebb.runtime.watermark.Watermark;
import dev.ebb.runtime.watermark.WatermarkRange;
import dev.ebb.runtime.watermark.WatermarkReport;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.output.PublishedWatermarks;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class WatermarkAggregatorTest {
  private static final Incarnation OLD_OWNER = new Incarnation(new NodeId(1), 1);
  private static final Incarnation NEW_OWNER = new Incarnation(new NodeId(2), 2);
  private static final Incarnation FENCED = new Incarnation(new NodeId(3), 3);
  private static final int SHARD_COUNT = 3;

  private final Simulation simulation = new Simulation(1);
  private final Connection<WatermarkMessage> connection;
  private WatermarkMessage.Summary summary = WatermarkMessage.Summary.EMPTY;

  WatermarkAggregatorTest() {
    Machine machine = simulation.addMachine("aggregator");
    Network network = machine.getNetwork();
    var aggregator = new WatermarkAggregator(machine.getLoop(), peer -> !peer.equals(FENCED));
    network.listen(WatermarkMessage.PROTOCOL, machine.getLoop(), aggregator);
    connection =
        network.connect(
            network.getAddress(),
            WatermarkMessage.PROTOCOL,
            machine.getLoop(),
            (_, message) -> summary = (WatermarkMessage.Summary) message);
  }

  @Test
  void usesReportOfOldOwnerWhileTaskMoves() {
    assertThat(sendReport(OLD_OWNER, 100, List.of(0, 1))).isEmpty();
    assertThat(sendReport(OLD_OWNER, 200, List.of(0))).isEmpty();
    assertThat(sendReport(NEW_OWNER, 200, List.of(2))).containsExactly(100L);
    assertThat(sendReport(NEW_OWNER, 200, List.of(1, 2))).containsExactly(200L);
  }

  @Test
  void ignoresFencedWorker() {
    sendReport(NEW_OWNER, 200, List.of(0, 1, 2));

    assertThat(sendReport(FENCED, 100, List.of(1))).containsExactly(200L);
  }

  /** Returns the earliest time of each link in the next summary. */
  private List<Long> sendReport(Incarnation sender, long timeMs, List<Integer> shards) {
    var link =
        new LinkWatermark(0, 1, List.of(WatermarkRange.of(Watermark.INITIAL.withTime(timeMs))));
    var report =
        new WatermarkReport(
            List.of(new WatermarkReport.Senders(link, shards, SHARD_COUNT)), Long.MAX_VALUE);
    List<TaskId> tasks = shards.stream().map(shard -> new TaskId(0, shard)).toList();
    connection.send(
        new WatermarkMessage.Report(
            sender, tasks, new PublishedWatermarks(report, report, List.of())));
    simulation.runFor(Duration.ofMillis(100));
    return summary.latest().links().stream()
        .map(each -> WatermarkRange.mergeAll(each.ranges()).earliestMs())
        .toList();
  }
}
