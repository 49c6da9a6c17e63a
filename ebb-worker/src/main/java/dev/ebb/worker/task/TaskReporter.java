package dev.ebb.worker.task;

import dev.ebb.cluster.control.TaskReport;
import dev.ebb.state.TaskStore;
import dev.ebb.worker.context.TaskContext;
import dev.ebb.worker.execution.BlockExecutor;
import dev.ebb.worker.execution.TaskTurns;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.ingress.Ingress;
import dev.ebb.worker.ingress.TaskInput;
import dev.ebb.worker.input.Inbox;
import dev.ebb.worker.output.TaskOutputs;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Measures one task for the leader. */
public final class TaskReporter {
  private static final long MAX_DEFERRED_EXECUTION_NANOS = Duration.ofMillis(5).toNanos();

  private final TaskContext task;
  private final TaskInput input;
  private final BlockExecutor executor;
  private final TaskTurns turns;
  private final TaskOutputs outputs;
  private @Nullable TaskReport idleReport;
  private long reportedExecutionNanos;

  TaskReporter(
      TaskContext task,
      TaskInput input,
      BlockExecutor executor,
      TaskTurns turns,
      TaskOutputs outputs) {
    this.task = task;
    this.input = input;
    this.executor = executor;
    this.turns = turns;
    this.outputs = outputs;
  }

  /** Returns the age of the oldest block, if it waits for nothing but the CPU, or else 0. */
  public long getQueueDelayMs(long nowMs) {
    Block next = task.inbox().peekUnprocessed();
    return next != null && task.lifecycle().isRunning() && turns.canProcess()
        ? task.inbox().readTimeMs(nowMs) - next.timeMs()
        : 0;
  }

  /** Returns the size of the queued inputs and slices, all of which a snapshot holds. */
  public long getQueuedBytes() {
    return task.inbox().getSizeBytes() + task.outbox().getSizeBytes();
  }

  /**
   * Returns the measurements since the last call.
   *
   * @param mayDefer whether a nearly idle task may leave them to a later report
   */
  public TaskReport takeReport(boolean mayDefer) {
    long executionNanos = turns.getTotalExecutionNanos() - reportedExecutionNanos;
    // The leader would take a source's reports without records for blocked producers.
    if (mayDefer
        && idleReport != null
        && task.sleep().isAsleep()
        && executionNanos <= (task.isSource() ? 0 : MAX_DEFERRED_EXECUTION_NANOS)) {
      return idleReport;
    }
    reportedExecutionNanos += executionNanos;
    TaskReport report = measureTask(executionNanos);
    boolean isSettled =
        report.phase() == TaskReport.Phase.RUNNING
            && report.detail().isEmpty()
            && report.backlogRecords() == 0
            && !report.isBackpressured();
    idleReport = isSettled ? report.clearCounts() : null;
    return report;
  }

  /** A report has a count for each chain. */
  void onLayoutChanged() {
    idleReport = null;
  }

  private TaskReport measureTask(long executionNanos) {
    Inbox inbox = task.inbox();
    Ingress ingress = input.getIngress();
    TaskStore store = task.store();
    long processedRecords = executor.takeRecordCount();
    task.tracer()
        .addKeySamples(task.callGuard().getKeySamples(), executor.getBinding()::describeKey);
    task.tracer()
        .publishMeasurements(
            executionNanos,
            ingress.takeThrottlingFlag(),
            task.lifecycle().isRunning() ? inbox.peekUnprocessed() : null);
    inbox
        .getBatchSizer()
        .setNanosPerRecord(processedRecords == 0 ? 0 : executionNanos / processedRecords);
    input.getAdmission().recordThroughput(processedRecords, executionNanos);
    return new TaskReport(
        task.id(),
        input.isHalted() ? TaskReport.Phase.STOPPED : task.lifecycle().getReportedPhase(),
        describeWait(),
        ingress.takeAdmittedRecords(),
        ingress.takeLatestTimestampMs(),
        processedRecords,
        input.getAdmission().takeAdmittedBytes(),
        executionNanos,
        task.outbox().takeRecordCounts(),
        inbox.countBacklogRecords(),
        store.getStateBytes(),
        store.getCachedBytes(),
        task.queues().blocksProcessing(),
        outputs.countDeadLetters(),
        executor.getBinding().takeProgress(task.loop().getWallTimeMs(), outputs.takeProgress()),
        store.estimateFootprint());
  }

  private String describeWait() {
    return task.lifecycle().isStopped()
        ? task.lifecycle().getStopReason()
        : task.spill().describeWait(task.loop().getWallTimeMs()).orElseGet(this::describeDelay);
  }

  private String describeDelay() {
    boolean isRunning = task.lifecycle().isRunning();
    if (isRunning && executor.getBinding().isRewritingState()) {
      return "it is converting the keys that an earlier release has stored";
    }
    return isRunning && input.getAdmission().isAwaitingUploads()
        ? "its input is throttled until the object store has caught up"
        : executor.describeWait().or(input::describeWait).orElse("");
  }
}
