package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.StateFootprint;
import dev.ebb.cluster.control.TaskProgress;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.metadata.Deployment;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProgressSummaryTest {
  private static final long NOW_MS = 3_600_000;
  private static final Deployment DEPLOYMENT =
      Deployment.ofChains(
          "test",
          Stream.of("clicks", "orders")
              .map(topic -> new Deployment.ChainDescriptor(List.of(topic), 2, true, List.of()))
              .toList());

  private final ProgressSummary summary = new ProgressSummary();

  @Test
  void reportsNoWaitForCurrentInputWithLargerDisorder() {
    addPartition(new TaskId(0, 0), NOW_MS, 0, 5);
    addPartition(new TaskId(1, 0), NOW_MS, 600_000, 5);

    assertThat(summary.describeWaits(List.of())).isEmpty();
  }

  @Test
  void reportsNoWaitBetweenInputsOfDifferentWindows() {
    addPartition(new TaskId(0, 0), NOW_MS, 0, 5);
    addPartition(new TaskId(1, 0), NOW_MS - 600_000, 0, 6);

    assertThat(summary.describeWaits(List.of())).isEmpty();
  }

  @Test
  void reportsLagOfEventTimesWithoutDisorder() {
    addPartition(new TaskId(0, 0), NOW_MS, 0, 5, 6);
    addPartition(new TaskId(1, 0), NOW_MS, 600_000, 6);
    addPartition(new TaskId(1, 1), NOW_MS - 120_000, 600_000, 6);

    assertThat(summary.describeWaits(List.of()))
        .containsExactly(
            "windows wait for partition 1 of topic 'orders', whose watermark 1970-01-01T00:48:00Z"
                + " is 120 s behind the latest");
  }

  @Test
  void reportsNoWaitForLagWithinDisorderOfAnotherInput() {
    addPartition(new TaskId(0, 0), NOW_MS - 120_000, 0, 5);
    addPartition(new TaskId(1, 0), NOW_MS, 600_000, 5);

    assertThat(summary.describeWaits(List.of())).isEmpty();
  }

  @Test
  void namesTopicWithoutRecordsOnceItHoldsAnotherBack() {
    addPartition(new TaskId(1, 0), 0, 0, 5);
    addPartition(new TaskId(1, 1), 0, 0, 5);
    assertThat(summary.describeWaits(List.of())).isEmpty();

    addPartition(new TaskId(0, 0), NOW_MS, 0, 5);
    addPartition(new TaskId(0, 1), 0, 0, 5);
    assertThat(summary.describeWaits(List.of()))
        .containsExactly(
            "windows wait for topic 'orders', which has had no record and no connector; write to"
                + " it, or run 'ebb sources idle orders'");
  }

  @Test
  void namesNoTopicWhoseUsedPartitionMayBeDown() {
    addPartition(new TaskId(0, 0), NOW_MS, 0, 5);
    addPartition(new TaskId(1, 0), 0, 0, 5);

    assertThat(summary.describeWaits(List.of())).isEmpty();
  }

  @Test
  void namesPartitionThatWaitsForItsProducers() {
    var recovery = new TaskProgress.Recovery(2, 9000, 63_000);
    addTracker(
        new TaskId(0, 1),
        NOW_MS,
        new TaskProgress.Tracker(0, List.of(5), /* hasStarted= */ true, recovery));

    assertThat(summary.describeWaits(List.of()))
        .containsExactly(
            "windows wait up to 63 s for the producers of partition 1 of topic 'clicks' to catch up"
                + " after a stall; known producers that are behind: 2");
  }

  @Test
  void namesConnectorThatJoinWaitsFor() {
    addTask(
        new TaskId(0, 0),
        List.of(
            new TaskProgress.Source(1, "upstream", 0, /* lagRecords= */ 70, 0, /* lagMs= */ null)),
        new TaskProgress.StageWatermark("clicks", 0, /* tracker= */ null, /* isAwaited= */ true));

    assertThat(summary.describeWaits(List.of()))
        .containsExactly(
            "joins wait for source 'upstream' of topic 'clicks', which is 70 records behind");
  }

  @ParameterizedTest
  @CsvSource({
    "retrying, stopped while connector 'copier' is retrying",
    "stopped, ebb sources retire"
  })
  void advisesToRetireASourceOnlyIfItsConnectorHasStopped(String state, String expectedText) {
    var source = new TaskProgress.Source(1, "events", 0, 0, /* silenceMs= */ 60_000, null);
    var watermark = new TaskProgress.StageWatermark("orders", 0, null, /* isAwaited= */ true);
    addTask(new TaskId(1, 0), List.of(source), watermark);
    var connector =
        new ConnectorStatus(
            "copier", "kafka-source", "orders", "events", state, true, 0, 0, 0, null);

    assertThat(summary.describeWaits(List.of(connector)))
        .singleElement()
        .asString()
        .contains(expectedText);
  }

  private void addPartition(
      TaskId task, long eventTimeMs, long maxDisorderMs, Integer... readerIndexes) {
    addTracker(
        task,
        eventTimeMs,
        new TaskProgress.Tracker(
            maxDisorderMs,
            List.of(readerIndexes),
            /* hasStarted= */ eventTimeMs > 0,
            /* recovery= */ null));
  }

  private void addTracker(TaskId task, long eventTimeMs, TaskProgress.Tracker tracker) {
    var watermark =
        new TaskProgress.StageWatermark(
            "time" + task.chain(),
            eventTimeMs - tracker.maxDisorderMs(),
            tracker,
            /* isAwaited= */ true);
    addTask(task, List.of(), watermark);
  }

  private void addTask(
      TaskId task, List<TaskProgress.Source> sources, TaskProgress.StageWatermark watermark) {
    var progress =
        new TaskProgress(sources, List.of(watermark), List.of(), List.of(), List.of(), List.of());
    summary.addTask(
        new TaskReport(
            task,
            TaskReport.Phase.RUNNING,
            "",
            0,
            0,
            0,
            0,
            0,
            List.of(),
            0,
            0,
            0,
            false,
            0,
            progress,
            new StateFootprint(0, 0)),
        1,
        DEPLOYMENT);
  }
}
