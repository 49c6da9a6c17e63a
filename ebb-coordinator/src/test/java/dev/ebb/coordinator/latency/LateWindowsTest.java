package dev.ebb.coordinator.latency;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.CpuTime;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.trace.Stall;
import dev.ebb.cluster.trace.Trace;
import dev.ebb.cluster.trace.Trace.Span;
import dev.ebb.cluster.trace.TraceReport;
import dev.ebb.cluster.trace.WaitKind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LateWindowsTest {
  private static final NodeId HEALTHY = new NodeId(1);
  private static final NodeId OTHER = new NodeId(2);
  private static final NodeId FAULTY = new NodeId(3);

  private final LateWindows windows = new LateWindows(Duration.ofMillis(300), 0);

  @BeforeEach
  void reportTimelyOutputs() {
    reportTrace(1000, new Span(WaitKind.FLUSH, HEALTHY, HEALTHY, 200));
  }

  @Test
  void blamesAFailedNodeForAsLongAsProducersWaitForIt() {
    var failover = new LateWindows(Duration.ofMillis(300), 0);
    failover.addFailure(FAULTY);
    for (long nowMs = 10_000; nowMs <= 30_000; nowMs += 10_000) {
      failover.addAdmissionLag(nowMs);
      failover.advanceTime(nowMs);
    }

    assertThat(failover.listWindows())
        .map(window -> window.latencyP99Ms() + " " + window.cause())
        .containsExactly("10000 failover", "20000 failover", "30000 failover");
  }

  @Test
  void ignoresAWindowWithLessThanOnePercentOfLateOutputs() {
    reportTrace(5, new Span(WaitKind.QUEUE, FAULTY, FAULTY, 5000));

    assertThat(windows.advanceTime(10_000)).isEmpty();
  }

  @Test
  void namesTheDiskOfTheReplicaThatWritersWaitFor() {
    reportTrace(50, new Span(WaitKind.COMMIT, FAULTY, HEALTHY, 400));
    reportStalls(Map.of(Stall.DISK, 150L, Stall.GARBAGE_COLLECTION, 20L));

    assertThat(endWindow()).startsWith("p99 400 ms: commit on node-3, cause disk;");
    assertThat(windows.advanceTime(20_000)).isEmpty();
    assertThat(windows.listWindows()).hasSize(1);
  }

  @Test
  void namesTheSenderOfAllSlowHandoffsAndIgnoresItsSteadyStalls() {
    reportTrace(50, new Span(WaitKind.HANDOFF, HEALTHY, FAULTY, 400));
    reportTrace(50, new Span(WaitKind.HANDOFF, OTHER, FAULTY, 400));
    reportStalls(Map.of(Stall.CPU_CONTENTION, 200L));
    reportStalls(Map.of(Stall.CPU_CONTENTION, 220L));

    assertThat(endWindow()).contains("handoff on node-3, cause network;");
  }

  @Test
  void namesAStallThatWasReportedJustBeforeTheWindow() {
    reportStalls(Map.of(Stall.GARBAGE_COLLECTION, 350L));
    assertThat(windows.advanceTime(20_000)).isEmpty();
    reportStalls(Map.of(Stall.GARBAGE_COLLECTION, 0L));
    reportTrace(50, new Span(WaitKind.QUEUE, FAULTY, FAULTY, 400));

    assertThat(endWindow()).contains("queue on node-3, cause garbage_collection;");
  }

  @Test
  void namesTheFailedWorkerAndNotItsSuccessor() {
    windows.addFailure(FAULTY);
    reportTrace(50, new Span(WaitKind.PRODUCER, HEALTHY, HEALTHY, 3000));

    assertThat(endWindow()).contains("producer on node-3, cause failover;");
  }

  @Test
  void namesALostQuorumAndNotTheFailoverThatFollowsIt() {
    windows.addLostQuorum(HEALTHY);
    windows.addFailure(FAULTY);
    reportTrace(50, new Span(WaitKind.PRODUCER, OTHER, OTHER, 30_000));

    assertThat(endWindow()).contains("producer on node-1, cause lost_quorum;");
  }

  @Test
  void listsALateWindowWithoutTraces() {
    windows.advanceTime(10_000);
    var latencies = List.of(new WorkerReport.LatencyCount(6000, 1000));
    windows.addReport(
        FAULTY,
        new WorkerReport(
            0,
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
            latencies,
            List.of(),
            List.of(),
            TraceReport.EMPTY));
    assertThat(windows.advanceTime(20_000)).isPresent();
  }

  @Test
  void namesTheFailedReplicaAndNotItsReplacement() {
    windows.addReplicaFailure(FAULTY);
    reportTrace(50, new Span(WaitKind.COMMIT, OTHER, HEALTHY, 3000));

    assertThat(windows.computeOpenP99Ms()).isEqualTo(3000);
    assertThat(endWindow()).contains("commit on node-3, cause failover;");
  }

  @Test
  void namesADiskWhoseWriteHasNotReturned() {
    windows.addHungWrite(FAULTY);
    reportTrace(50, new Span(WaitKind.COMMIT, FAULTY, HEALTHY, 3000));

    assertThat(endWindow()).contains("commit on node-3, cause disk;");
  }

  @Test
  void namesTheOverloadedWorkerBehindAHandoffsReceiver() {
    reportTrace(50, new Span(WaitKind.HANDOFF, OTHER, HEALTHY, 3000));
    addReport(FAULTY, TraceReport.EMPTY, Duration.ofSeconds(1).toNanos());

    assertThat(endWindow()).contains("handoff on node-3, cause overload;");
  }

  @Test
  void namesColdStateForTheQueueOfAWorkerWithIdleTime() {
    reportTrace(50, new Span(WaitKind.QUEUE, FAULTY, FAULTY, 400));
    reportStalls(Map.of(Stall.COLD_STATE, 0L));
    reportStalls(Map.of(Stall.COLD_STATE, 300L));

    assertThat(endWindow()).contains("queue on node-3, cause cold_state;");
  }

  @Test
  void namesTheOverloadThatDelaysAWorkersStateReads() {
    reportTrace(50, new Span(WaitKind.QUEUE, FAULTY, FAULTY, 400));
    reportStalls(Map.of(Stall.COLD_STATE, 0L));
    reportStalls(Map.of(Stall.COLD_STATE, 300L));
    addReport(FAULTY, TraceReport.EMPTY, Duration.ofSeconds(1).toNanos());

    assertThat(endWindow()).contains("queue on node-3, cause overload;");
  }

  @Test
  void namesAnOverloadThatBeginsAfterAFailoverHasEnded() {
    windows.addFailure(FAULTY);
    addDelays(1, 2, 2000);
    addDelays(3, 10, 100);
    reportTrace(50, new Span(WaitKind.HANDOFF, OTHER, HEALTHY, 3000));
    addReport(OTHER, TraceReport.EMPTY, Duration.ofSeconds(1).toNanos());

    assertThat(endWindow()).contains("handoff on node-2, cause overload;");
  }

  @Test
  void namesTheFailureBehindTheOverloadOfItsSuccessor() {
    windows.addFailure(FAULTY);
    reportTrace(50, new Span(WaitKind.QUEUE, OTHER, OTHER, 900));
    addReport(OTHER, TraceReport.EMPTY, Duration.ofSeconds(1).toNanos());

    assertThat(endWindow()).contains("queue on node-3, cause failover;");
  }

  @Test
  void namesTheFailureUntilItsBacklogIsProcessed() {
    windows.addFailure(FAULTY);
    addDelays(1, 35, 2000);
    reportTrace(50, new Span(WaitKind.QUEUE, OTHER, OTHER, 2000));

    assertThat(windows.advanceTime(40_000).orElseThrow().cause()).isEqualTo("failover");
  }

  @Test
  void namesTheFailureForARecordThatHasWaitedSinceIt() {
    windows.addFailure(FAULTY);
    addDelays(1, 30, 100);
    reportTrace(50, new Span(WaitKind.PRODUCER, OTHER, OTHER, 31_000));

    assertThat(windows.advanceTime(40_000).orElseThrow().cause()).isEqualTo("failover");
  }

  @Test
  void blamesNoFailureForADelayThatPrecededIt() {
    for (int second = 0; second < 50; second++) {
      if (second == 25) {
        windows.addFailure(FAULTY);
      }
      reportTrace(50, new Span(WaitKind.HANDOFF, OTHER, HEALTHY, 60_000));
      addReport(OTHER, TraceReport.EMPTY, Duration.ofSeconds(1).toNanos());
      addDelays(second + 1, second + 1, 60_000);
    }

    assertThat(windows.listWindows()).map(LateWindow::cause).containsOnly("overload");
  }

  @Test
  void namesTheAcknowledgementsThatAProducerHasWaitedFor() {
    reportTrace(50, new Span(WaitKind.PRODUCER, OTHER, OTHER, 400));
    addThrottlingReport(OTHER, /* latencyMs= */ 100, List.of());

    assertThat(endWindow())
        .contains(
            "producer on node-2, cause slow_acknowledgement;",
            "max.in.flight.requests.per.connection");
  }

  @Test
  void namesTheSettingsOfASlowProducer() {
    reportTrace(50, new Span(WaitKind.PRODUCER, OTHER, OTHER, 400));

    assertThat(endWindow())
        .contains("cause slow_producer;", "max.in.flight.requests.per.connection", "linger.ms");
  }

  @Test
  void blamesNoShortPauseOfAMigrationForALongBacklog() {
    reportTrace(
        50,
        new Span(WaitKind.PRODUCER, OTHER, OTHER, 8000),
        new Span(WaitKind.HANDOFF, HEALTHY, OTHER, 60));
    addThrottlingReport(OTHER, /* latencyMs= */ 400, List.of(450));

    assertThat(endWindow()).contains("producer on node-2, cause backlog;");
  }

  @Test
  void namesAMigrationWhosePauseIsMostOfTheDelay() {
    reportTrace(50, new Span(WaitKind.PRODUCER, OTHER, OTHER, 600));
    addThrottlingReport(FAULTY, /* latencyMs= */ 100, List.of(450));

    assertThat(endWindow()).contains("producer on node-3, cause migration;");
  }

  /** Passes the seconds from {@code firstSecond} to {@code lastSecond}, while all tasks run. */
  private void addDelays(int firstSecond, int lastSecond, long delayMs) {
    for (long second = firstSecond; second <= lastSecond; second++) {
      windows.addDelay(delayMs, () -> true, 1000 * second - 1);
      windows.advanceTime(1000 * second - 1);
    }
  }

  private void addThrottlingReport(NodeId node, int latencyMs, List<Integer> migrationPausesMs) {
    windows.addReport(
        node,
        new WorkerReport(
            0,
            1,
            0,
            0,
            CpuTime.ofLoop(0),
            0,
            0,
            0,
            0,
            0,
            /* throttledBatches= */ 10,
            0,
            List.of(new WorkerReport.LatencyCount(latencyMs, 1000)),
            migrationPausesMs,
            List.of(),
            TraceReport.EMPTY));
  }

  private String endWindow() {
    return windows.advanceTime(10_000).orElseThrow().describeDiagnosis();
  }

  private void reportTrace(long weight, Span... spans) {
    addReport(
        HEALTHY,
        new TraceReport(
            List.of(new Trace(weight, 0, List.of(spans))),
            Map.of(),
            Map.of(),
            Map.of(),
            List.of()));
  }

  private void reportStalls(Map<Stall, Long> stallsMs) {
    addReport(
        FAULTY,
        new TraceReport(
            List.of(), stallsMs, Map.of(0, Map.of("parse", 100_000_000L)), Map.of(), List.of()));
  }

  private void addReport(NodeId node, TraceReport traces) {
    addReport(node, traces, 0);
  }

  private void addReport(NodeId node, TraceReport traces, long saturatedNanos) {
    windows.addReport(
        node,
        new WorkerReport(
            0,
            1,
            0,
            saturatedNanos,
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
            traces));
  }
}
