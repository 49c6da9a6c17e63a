package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.CpuTime;
import dev.ebb.cluster.control.EchoServer;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.trace.TraceReport;
import dev.ebb.coordinator.latency.SlowLinkDetector;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first of four workers always reports slow commits. */
class SlowLinkDetectorTest {
  private final Simulation simulation = new Simulation(1);
  private final Machine leader = simulation.addMachine("leader");
  private final Machine suspect = simulation.addMachine("suspect");
  private final EventLoop faultLoop = simulation.addMachine("faults").getLoop();
  private final ClusterState state = new ClusterState();
  private final List<Incarnation> workers =
      IntStream.rangeClosed(1, 4).mapToObj(id -> new Incarnation(new NodeId(id), 10)).toList();

  @BeforeEach
  void joinSuspect() {
    state.apply(new Command.Deploy("cluster", Fixtures.createDeployment(1)));
    var descriptor =
        Fixtures.createDescriptor(workers.getFirst(), suspect.getNetwork().getAddress(), false);
    state.apply(new Command.Join(descriptor, 0, false));
    EchoServer.listen(suspect.getLoop(), suspect.getNetwork(), workers.getFirst());
  }

  @Test
  void keepsAWorkerWhoseMachineStallsHalfOfTheTime() {
    faultLoop.schedulePeriodically(
        Duration.ofMillis(600),
        () -> {
          suspect.pause();
          faultLoop.schedule(Duration.ofMillis(300), suspect::resume);
        });

    assertThat(runChecks(30)).isEmpty();
  }

  @Test
  void evictsAWorkerWhoseNetworkDelaysPackets() {
    simulation.delayLink(suspect, leader, Duration.ofMillis(300));

    assertThat(runChecks(4)).containsExactly(workers.getFirst());
  }

  private List<Incarnation> runChecks(int checkCount) {
    var detector =
        new SlowLinkDetector(
            leader.getLoop(), leader.getNetwork(), state.getMembership(), Duration.ofMillis(300));
    var victims = new ArrayList<Incarnation>();
    for (int index = 0; index < checkCount; index++) {
      var reports = new LinkedHashMap<Incarnation, WorkerReport>();
      for (Incarnation worker : workers) {
        reports.put(worker, createReport(worker.equals(workers.getFirst()) ? 175 + index : 5));
      }
      detector.checkReports(reports).ifPresent(verdict -> victims.add(verdict.worker()));
      simulation.runFor(Duration.ofSeconds(1));
    }
    return victims;
  }

  private static WorkerReport createReport(long commitMs) {
    var traces =
        new TraceReport(List.of(), Map.of(), Map.of(), Map.of(new NodeId(2), commitMs), List.of());
    return new WorkerReport(
        1,
        1,
        0,
        0,
        CpuTime.ofLoop(0),
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        List.of(),
        List.of(),
        List.of(),
        traces);
  }
}
