package dev.ebb.worker.trace;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.trace.TaskDiagnostics;
import dev.ebb.cluster.trace.Trace;
import dev.ebb.cluster.trace.WaitKind;
import dev.ebb.runtime.call.KeySamples;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.topic.TimestampRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Traces one input of each of a task's blocks, from its admission until the block is durable. A
 * task works in order, so the input waits for whatever the task does until its block is processed.
 */
public final class TaskTracer {
  /** An input of this age is on time under any usual limit, so it is not worth a report. */
  private static final long MIN_REPORTED_AGE_MS = 250;

  /** A trace, and the task's totals at its admission. */
  private record Admission(Trace trace, long executionNanos, long stateReadMs) {}

  private static final class UnprocessedBlock {
    final long number;
    final Reservoir<Admission> admissions;
    long sealTimeMs = Long.MAX_VALUE;

    UnprocessedBlock(long number, RandomGenerator random) {
      this.number = number;
      admissions = new Reservoir<>(random);
    }
  }

  private final Tracer tracer;
  private final EventLoop loop;
  private final NodeId self;
  private final TaskId task;
  private final HotKeyTracker hotKeys;
  private final RandomGenerator random;
  private final ArrayDeque<UnprocessedBlock> unprocessedBlocks = new ArrayDeque<>();
  private final Map<Long, Trace> unloggedTraces = new HashMap<>();
  private final Map<Long, Trace> loggedTraces = new HashMap<>();
  private final Map<String, Long> stageNanos = new HashMap<>();
  private long stageStartNanos;
  private long executionNanos;
  private boolean isReadingState;
  private long stateReadMs;
  private long stateReadUpdateTimeMs;
  private long reportedStateReadMs;

  TaskTracer(Tracer tracer, EventLoop loop, NodeId self, TaskId task) {
    this.tracer = tracer;
    this.loop = loop;
    this.self = self;
    this.task = task;
    hotKeys = new HotKeyTracker(loop.getNanoTime());
    random = new SplittableRandom(task.hashCode());
  }

  public RandomGenerator getRandom() {
    return random;
  }

  /** Reports that a block has got a producer's batch. */
  public void onBatchAdmitted(long blockNumber, Input.Produced input, TimestampRange timestamps) {
    offerTrace(
        blockNumber,
        input.recordCount(),
        () -> tracer.startTrace(input, timestamps, random.nextDouble()));
  }

  /** Reports that a block has got a slice that carries {@code trace}. */
  public void onSliceAdmitted(long blockNumber, Trace trace) {
    offerTrace(blockNumber, trace.weight(), () -> trace);
  }

  /** Reports that no block so far waits for a flush any more. */
  public void onBlocksSealed() {
    for (UnprocessedBlock block : unprocessedBlocks.reversed()) {
      if (block.sealTimeMs != Long.MAX_VALUE) {
        break;
      }
      block.sealTimeMs = loop.getWallTimeMs();
    }
  }

  public void setReadingState(boolean isReading) {
    updateStateReadMs();
    stateReadUpdateTimeMs = loop.getWallTimeMs();
    isReadingState = isReading;
  }

  public void onStagesStarted() {
    stageStartNanos = loop.getNanoTime();
  }

  /** Reports that {@code stage} has run since the previous call, or {@link #onStagesStarted}. */
  public void onStageEnded(String stage) {
    long nowNanos = loop.getNanoTime();
    stageNanos.merge(stage, nowNanos - stageStartNanos, Long::sum);
    executionNanos += nowNanos - stageStartNanos;
    stageStartNanos = nowNanos;
  }

  public void onBlockProcessed(long blockNumber) {
    UnprocessedBlock block = unprocessedBlocks.peekFirst();
    if (block != null && block.number == blockNumber) {
      Admission admission = unprocessedBlocks.removeFirst().admissions.getItem();
      if (admission != null) {
        unloggedTraces.put(blockNumber, appendProcessing(admission, block.sealTimeMs));
      }
    }
  }

  /** Reports that the processed blocks are appended to the log. All other time was in a queue. */
  public void onBlocksLogged() {
    unloggedTraces.forEach(
        (blockNumber, trace) ->
            loggedTraces.put(
                blockNumber, trace.extendUntil(loop.getWallTimeMs(), WaitKind.QUEUE, self, self)));
    unloggedTraces.clear();
  }

  /** Returns the trace of a block that has become durable, or null if it has none. */
  public @Nullable Trace takeTrace(long blockNumber) {
    Trace trace = loggedTraces.remove(blockNumber);
    return trace == null ? null : tracer.appendCommit(trace);
  }

  /** Takes the keys in {@code samples}, except those for which {@code formatter} returns null. */
  public void addKeySamples(KeySamples samples, Function<Object, @Nullable String> formatter) {
    samples.drain(
        sample ->
            Optional.ofNullable(formatter.apply(sample.key()))
                .ifPresent(key -> hotKeys.addRecords(key, sample.weight())),
        key -> Optional.ofNullable(formatter.apply(key)).ifPresent(hotKeys::addTimeSample));
  }

  /**
   * Adds what the task has measured since the last call to the worker's next report.
   *
   * @param nextBlock the oldest unprocessed one, which has no trace if an earlier owner admitted it
   */
  public void publishMeasurements(
      long addedExecutionNanos, boolean isThrottling, @Nullable Block nextBlock) {
    List<TaskDiagnostics.KeyLoad> keys =
        hotKeys.advanceTime(loop.getNanoTime(), addedExecutionNanos);
    long ageMs = Math.max(computeOldestInputAgeMs(), computeAgeMs(nextBlock));
    if (isThrottling || ageMs >= MIN_REPORTED_AGE_MS || !keys.isEmpty()) {
      tracer.addDiagnostics(new TaskDiagnostics(task, ageMs, isThrottling, keys));
    }
    tracer.addTaskTimes(task.chain(), stageNanos, updateStateReadMs() - reportedStateReadMs);
    reportedStateReadMs = stateReadMs;
    stageNanos.clear();
  }

  private long computeAgeMs(@Nullable Block block) {
    return block == null || block.countRecords() == 0 ? 0 : loop.getWallTimeMs() - block.timeMs();
  }

  private long computeOldestInputAgeMs() {
    var traces = new ArrayList<Trace>(loggedTraces.values());
    traces.addAll(unloggedTraces.values());
    UnprocessedBlock block = unprocessedBlocks.peekFirst();
    Admission admission = block == null ? null : block.admissions.getItem();
    if (admission != null) {
      traces.add(admission.trace);
    }
    long ageMs = 0;
    for (Trace trace : traces) {
      ageMs = Math.max(ageMs, loop.getWallTimeMs() - trace.endTimeMs() + trace.getDurationMs());
    }
    return ageMs;
  }

  private void offerTrace(long blockNumber, long weight, Supplier<Trace> trace) {
    if (unprocessedBlocks.isEmpty() || unprocessedBlocks.getLast().number != blockNumber) {
      unprocessedBlocks.add(new UnprocessedBlock(blockNumber, random));
    }
    unprocessedBlocks
        .getLast()
        .admissions
        .offer(weight, () -> new Admission(trace.get(), executionNanos, updateStateReadMs()));
  }

  private Trace appendProcessing(Admission admission, long sealTimeMs) {
    long readMs = updateStateReadMs() - admission.stateReadMs;
    long executionMs = (executionNanos - admission.executionNanos) / 1_000_000;
    long flushEndTimeMs = Math.min(sealTimeMs, loop.getWallTimeMs() - readMs - executionMs);
    return admission
        .trace
        .extendUntil(flushEndTimeMs, WaitKind.FLUSH, self, self)
        .append(new Trace.Span(WaitKind.STATE_READ, self, self, readMs))
        .append(new Trace.Span(WaitKind.EXECUTION, self, self, executionMs));
  }

  /** Returns the total time for which the task has waited for its store. */
  private long updateStateReadMs() {
    if (isReadingState) {
      long nowMs = loop.getWallTimeMs();
      stateReadMs += nowMs - stateReadUpdateTimeMs;
      stateReadUpdateTimeMs = nowMs;
    }
    return stateReadMs;
  }
}
