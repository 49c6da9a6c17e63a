package dev.ebb.worker.ingress;

import dev.ebb.worker.context.TaskContext;
import dev.ebb.worker.execution.BlockExecutor;
import dev.ebb.worker.execution.TaskLog;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.input.ControlInputSource;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Starts each block of a task with its control inputs. For an idle task, it opens an empty block
 * when a timer or a source of such inputs needs one.
 */
final class BlockOpener {
  private final TaskContext task;
  private final BlockExecutor executor;
  private final TaskLog log;
  private final Admission admission;
  private final OutputLimitInputs outputLimits;
  private final ControlInputSource[] sources;

  BlockOpener(
      TaskContext task,
      BlockExecutor executor,
      TaskLog log,
      Admission admission,
      List<ControlInputSource> otherSources) {
    this.task = task;
    this.executor = executor;
    this.log = log;
    this.admission = admission;
    outputLimits = new OutputLimitInputs(task.worker().limits(), task.spill());
    sources =
        Stream.concat(otherSources.stream(), Stream.of(outputLimits))
            .toArray(ControlInputSource[]::new);
    task.inbox().setFirstInputs(this::takeInputs);
  }

  void tickSources(long timeMs) {
    for (ControlInputSource source : sources) {
      source.tick(timeMs);
    }
  }

  boolean needsTicks() {
    for (ControlInputSource source : sources) {
      if (source.needsTicks()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the task time from which an idle task needs an empty block. */
  long getWakeupTimeMs() {
    long wakeupTimeMs = executor.getWakeupTimeMs();
    for (ControlInputSource source : sources) {
      wakeupTimeMs = Math.min(wakeupTimeMs, source.getWakeupTimeMs());
    }
    return wakeupTimeMs;
  }

  /** Returns false unless the task, which has no block, needs one and has the capacity for it. */
  boolean tryOpenEmptyBlock(long nowMs, long timeMs) {
    boolean isBlocked =
        executor.hasQueuedOutputs() ? task.outbox().blocksIngress() : admission.isAwaitingUploads();
    if (isBlocked || getWakeupTimeMs() > timeMs || !admission.canOpenBlock()) {
      return false;
    }
    if (admission.isAwaitingUploads()) {
      // A later block time would fire timers, which can refill the output queue without bound.
      task.inbox().openAtBlockTime(outputLimits.listShareInputs());
    } else {
      task.inbox().open(nowMs);
    }
    task.worker().groupCommit().onEmptyBlockOpened(log, task.isSource());
    return true;
  }

  private List<Input> takeInputs(long timeMs) {
    var inputs = new ArrayList<Input>();
    for (ControlInputSource source : sources) {
      source.takeInputs(timeMs).forEach(inputs::add);
    }
    return inputs;
  }
}
