package dev.ebb.coordinator.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.Counters;
import dev.ebb.cluster.control.CpuTime;
import dev.ebb.cluster.control.ErrorTypes;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.metadata.Deployment.ChainDescriptor;
import dev.ebb.cluster.trace.TaskDiagnostics;
import dev.ebb.cluster.trace.TaskDiagnostics.KeyLoad;
import dev.ebb.cluster.trace.TraceReport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DiagnosticianTest {
  private static final TaskId TASK = new TaskId(0, 0);
  private static final long SECOND_NANOS = 1_000_000_000;

  private final Diagnostician diagnostician = new Diagnostician(Duration.ofMillis(300));
  private final Counters counters = new Counters();
  private long nowMs = 1_800_000_000_000L;

  @Test
  void estimatesTheOfferedRateAndTheDelayOfAThrottledProducer() {
    addSteadyInput();
    long timestampMs = nowMs;
    for (int second = 0; second < 30; second++) {
      timestampMs += 200;
      addReport(500, timestampMs, new TaskDiagnostics(TASK, 0, true, List.of()));
    }
    for (int second = 0; second < 10; second++) {
      addReport(0, 0, new TaskDiagnostics(TASK, 0, true, List.of()));
    }

    Diagnosis diagnosis = diagnose(false);
    assertThat(diagnosis.offeredRate()).isCloseTo(2500, within(400.0));
    assertThat(diagnosis.delayMs()).isEqualTo(34_000);
  }

  @Test
  void ignoresTimestampsThatAreNotTimesOfCreation() {
    for (int second = 0; second < 30; second++) {
      addReport(500, 1_700_000_000_000L, new TaskDiagnostics(TASK, 0, true, List.of()));
    }

    assertThat(diagnose(false).offeredRate()).isCloseTo(500, within(1.0));
    assertThat(diagnose(false).delayMs()).isNull();
  }

  @Test
  void countsTheWaitForAPausedWorkerUntilItsProducersReachTheNextOwner() {
    addSteadyInput();
    nowMs += 3000;
    diagnostician.addFailure(new NodeId(2), nowMs);
    assertThat(diagnose(false).delayMs()).isEqualTo(3000);

    for (int second = 0; second < 17; second++) {
      addReport(0, 0);
    }
    assertThat(diagnose(false).delayMs()).isEqualTo(20_000);

    addReport(8400, nowMs + 1000);
    assertThat(diagnose(false).delayMs()).isNull();
    assertThat(diagnose(false).offeredRate()).isCloseTo(400, within(10.0));
  }

  @Test
  void countsTheWaitOfAProducerThatAnotherNodesFailureBlocksLater() {
    addSteadyInput();
    diagnostician.addFailure(new NodeId(2), nowMs);
    addSteadyInput();
    for (int second = 0; second < 20; second++) {
      addReport(0, 0);
    }

    assertThat(diagnose(false).delayMs()).isEqualTo(20_000);

    nowMs += 25_000;
    addReport(0, 0);
    assertThat(diagnose(false).delayMs()).isNull();
  }

  @Test
  void seesNoDelayWhenAProducerStops() {
    addSteadyInput();
    for (int second = 0; second < 30; second++) {
      addReport(0, 0);
    }

    assertThat(diagnose(false).delayMs()).isNull();
    assertThat(diagnose(false).offeredRate()).isLessThan(1);
  }

  @Test
  void namesALimitingKeyOnlyToItsReaders() {
    addReport(
        100,
        nowMs,
        new TaskDiagnostics(TASK, 4000, false, List.of(new KeyLoad("alice", 50, 0.85))));

    assertThat(diagnose(true).hotKeys())
        .singleElement()
        .extracting(Diagnosis.HotKey::key)
        .isEqualTo("alice");
    assertThat(diagnose(false).keyLimit()).contains("more workers cannot help");
    assertThat(diagnose(false).toString()).doesNotContain("alice");
  }

  @Test
  void blamesNoKeyThatSharesItsWorkerOrIsOnTime() {
    addReport(
        100, nowMs, new TaskDiagnostics(TASK, 4000, true, List.of(new KeyLoad("a", 50, 0.5))));
    assertThat(diagnose(true).keyLimit()).isNull();

    addReport(100, nowMs, new TaskDiagnostics(TASK, 0, false, List.of(new KeyLoad("a", 50, 0.85))));
    assertThat(diagnose(true).keyLimit()).isNull();
  }

  @Test
  void quotesTheReplayCommandForAShell() {
    counters.addCount(new Counters.Count("it's", ErrorTypes.getCounterName("a.B$C: secret"), 3));
    counters.addCount(new Counters.Count("parse", ErrorTypes.getCounterName("secret: 7"), 1));
    counters.addCount(new Counters.Count("parse", "own", 9));

    assertThat(diagnose(false).deadLetterGroups())
        .map(Diagnosis.DeadLetterGroup::replayCommand)
        .containsExactly(
            "ebb dead-letters replay --stage='it'\\''s' --error='a.B$C'",
            "ebb dead-letters replay --stage=parse");
  }

  private void addSteadyInput() {
    for (int second = 0; second < 10; second++) {
      addReport(400, nowMs + 1000);
    }
  }

  private Diagnosis diagnose(boolean includesKeys) {
    var chain = new ChainDescriptor(List.of("count"), 1, true, List.of());
    return diagnostician.createDiagnosis(List.of(chain), counters, includesKeys, nowMs);
  }

  /** Adds the next second, in which the task has executed for 0.9 s. */
  private void addReport(long recordCount, long timestampMs, TaskDiagnostics... diagnostics) {
    nowMs += 1000;
    var task =
        new TaskReport(
            TASK,
            TaskReport.Phase.RUNNING,
            "",
            recordCount,
            timestampMs,
            recordCount,
            0,
            9 * SECOND_NANOS / 10,
            List.of(),
            0,
            0,
            0,
            false,
            0);
    var traces = new TraceReport(List.of(), Map.of(), Map.of(), Map.of(), List.of(diagnostics));
    diagnostician.addReport(
        new NodeId(1),
        new WorkerReport(
            SECOND_NANOS,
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
            List.of(task),
            traces),
        nowMs);
  }
}
