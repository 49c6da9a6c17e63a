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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DiagnosticianTest {
  private static final TaskId TASK = new TaskId(0, 0);
  private static final long SECOND_NANOS = 1_000_000_000;

  private final Diagnostician diagnostician = new Diagnostician(Duration.ofMillis(300));
  private final Counters counters = new Counters();
  private long nowMs = 1_800_000_000_000L;
  private long forwardedRecords;
  private List<TaskId> disconnectedTasks = List.of();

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
    assertThat(diagnosis.offeredRateAgeMs()).isEqualTo(34_000);
    assertThat(diagnosis.delayMs()).isEqualTo(34_000);
  }

  /** The earlier leader has failed together with the owner of the second task. */
  @Test
  void countsTheWaitForATaskThatHasNeverReportedInput() {
    var failedTask = new TaskId(0, 1);
    diagnostician.addFailure(new NodeId(2), nowMs);
    diagnostician.addFailedTasks(List.of(failedTask), nowMs);
    for (int second = 0; second < 10; second++) {
      addReport(400, nowMs + 1000);
      addReport(new NodeId(3), failedTask, 0, 0);
    }
    assertThat(diagnose(false).delayMs()).isEqualTo(10_000);
    assertThat(diagnose(false).offeredRate()).isCloseTo(800, within(40.0));

    addReport(400, nowMs + 1000);
    addReport(new NodeId(3), failedTask, 4400, nowMs);
    assertThat(diagnose(false).delayMs()).isNull();
    assertThat(diagnose(false).offeredRateAgeMs()).isZero();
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

  /** Its producer waits for another worker, so that no report of this one shows the throttling. */
  @ParameterizedTest
  @ValueSource(ints = {4, 60})
  void followsABacklogAcrossASilenceWithoutThrottling(int silenceSeconds) {
    long timestampMs = addBacklog();
    for (int second = 0; second < silenceSeconds; second++) {
      addReport(0, 0);
    }
    addReport(1200, timestampMs + 3000);

    assertThat(diagnose(false).offeredRate()).isCloseTo(400, within(10.0));
    assertThat(diagnose(false).delayMs()).isEqualTo(nowMs - timestampMs - 3000);
  }

  @Test
  void followsABacklogAcrossSlowSecondsAndTheOlderRecordsOfAnotherProducer() {
    long timestampMs = addBacklog();
    for (int second = 0; second < 4; second++) {
      addReport(200, timestampMs += 500);
    }
    addReport(20, timestampMs - 5000);
    for (int second = 0; second < 3; second++) {
      addReport(1200, timestampMs += 3000);
    }

    assertThat(diagnose(false).offeredRate()).isCloseTo(400, within(10.0));
    assertThat(diagnose(false).delayMs()).isEqualTo(nowMs - timestampMs);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 86_400_000})
  void stopsFollowingTimestampsThatNoLongerAdvance(long decreaseMs) {
    long timestampMs = addBacklog() - decreaseMs;
    for (int second = 0; second < 20; second++) {
      addReport(500, timestampMs, new TaskDiagnostics(TASK, 0, true, List.of()));
    }

    assertThat(diagnose(false).offeredRate()).isCloseTo(500, within(1.0));
    assertThat(diagnose(false).delayMs()).isNull();
  }

  /** With a full buffer, {@code send} blocks, and the later records get later timestamps. */
  @Test
  void countsTheBurstOfABlockedProducerForTheTimeOfItsBlocking() {
    addSteadyInput();
    long timestampMs = nowMs;
    for (int second = 0; second < 30; second++) {
      addReport(0, 0, new TaskDiagnostics(TASK, 0, true, List.of()));
    }
    addReport(2000, timestampMs + 5000);
    for (int second = 0; second < 12; second++) {
      addReport(second < 6 ? 2000 : 400, nowMs + 1000);

      assertThat(diagnose(false).offeredRate()).isCloseTo(400, within(40.0));
    }
  }

  @Test
  void forgetsABurstAsSoonAsTheAdmittedRateDoes() {
    for (int second = 0; second < 10; second++) {
      addReport(second < 5 ? 5000 : 400, nowMs + 1000);
    }

    assertThat(diagnose(false).offeredRate()).isEqualTo(diagnose(false).admittedRate());
  }

  @Test
  @ExpectedToFail("Without earlier reports, a backlog looks like a replay of old records")
  void estimatesTheOfferedRateOfABacklogThatPrecedesTheElection() {
    long timestampMs = nowMs - 60_000;
    for (int second = 0; second < 10; second++) {
      addReport(1200, timestampMs += 3000, new TaskDiagnostics(TASK, 0, true, List.of()));
    }

    assertThat(diagnose(false).offeredRate()).isCloseTo(400, within(40.0));
  }

  @Test
  void seesNoDelayWhenAProducerDisconnectsAfterAFailure() {
    diagnostician.addFailure(new NodeId(2), nowMs);
    addSteadyInput();
    addDisconnection(TASK);
    addSilence();

    assertThat(diagnose(false).delayMs()).isNull();
  }

  @Test
  void seesNoDelayWhenAProducerDisconnectsWhileAnotherIsThrottled() {
    addSteadyInput();
    addDisconnection(TASK);
    addSilence(new TaskDiagnostics(new TaskId(0, 1), 0, true, List.of()));

    assertThat(diagnose(false).delayMs()).isNull();
  }

  @Test
  void seesNoDelayWhenAProducerEndsBeforeItReachesTheNextOwner() {
    addSteadyInput();
    diagnostician.addFailure(new NodeId(2), nowMs);
    addDisconnection(new TaskId(0, 1));
    addSilence();

    assertThat(diagnose(false).delayMs()).isNull();
  }

  @Test
  void countsTheWaitOfAProducerThatHasReconnected() {
    diagnostician.addFailure(new NodeId(2), nowMs);
    addSteadyInput();
    addDisconnection(TASK);
    addSteadyInput();
    addSilence();

    assertThat(diagnose(false).delayMs()).isEqualTo(10_000);
  }

  @Test
  @ExpectedToFail("A connected producer that is idle looks like one that waits for the failed node")
  void seesNoDelayWhenAConnectedProducerStopsAfterAFailure() {
    diagnostician.addFailure(new NodeId(2), nowMs);
    addSteadyInput();
    addSilence();

    assertThat(diagnose(false).delayMs()).isNull();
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

  /** A producer's partitioner has sent half of the chain's records to the wrong task. */
  @Test
  void countsAForwardedRecordOnceInAKeysShare() {
    forwardedRecords = 1000;
    addReport(2000, nowMs, new TaskDiagnostics(TASK, 0, false, List.of(new KeyLoad("a", 1000, 0))));

    assertThat(diagnose(true).hotKeys().getFirst().recordShare()).isEqualTo(0.5);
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

  /** Returns the latest timestamp that is admitted after 40 s at half of the offered 400/s. */
  private long addBacklog() {
    addSteadyInput();
    long timestampMs = nowMs;
    for (int second = 0; second < 40; second++) {
      addReport(200, timestampMs += 500, new TaskDiagnostics(TASK, 0, true, List.of()));
    }
    return timestampMs;
  }

  private void addSilence(TaskDiagnostics... diagnostics) {
    for (int second = 0; second < 10; second++) {
      addReport(0, 0, diagnostics);
    }
  }

  private void addDisconnection(TaskId task) {
    disconnectedTasks = List.of(task);
    addReport(100, nowMs + 250);
    disconnectedTasks = List.of();
  }

  private Diagnosis diagnose(boolean includesKeys) {
    var chain = new ChainDescriptor(List.of("count"), 1, true, List.of());
    return diagnostician.createDiagnosis(List.of(chain), counters, includesKeys, nowMs);
  }

  /** Adds the next second, in which the task has executed for 0.9 s. */
  private void addReport(long recordCount, long timestampMs, TaskDiagnostics... diagnostics) {
    nowMs += 1000;
    addReport(new NodeId(1), TASK, recordCount, timestampMs, diagnostics);
  }

  private void addReport(
      NodeId node, TaskId id, long recordCount, long timestampMs, TaskDiagnostics... diagnostics) {
    var task =
        new TaskReport(
            id,
            TaskReport.Phase.RUNNING,
            "",
            recordCount,
            timestampMs,
            recordCount + forwardedRecords,
            0,
            9 * SECOND_NANOS / 10,
            List.of(forwardedRecords),
            0,
            0,
            0,
            false,
            0);
    var traces =
        new TraceReport(
            List.of(), Map.of(), Map.of(), Map.of(), List.of(diagnostics), disconnectedTasks);
    diagnostician.addReport(
        node,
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
