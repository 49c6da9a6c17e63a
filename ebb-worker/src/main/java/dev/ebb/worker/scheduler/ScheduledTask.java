package dev.ebb.worker.scheduler;

import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.call.CallGuard;
import java.util.function.BooleanSupplier;

/** What the scheduler needs of a task, to choose its turns and to run them on any core. */
public interface ScheduledTask {
  TaskId getId();

  CallGuard getCallGuard();

  boolean isServing();

  /** Returns whether the task replays a log whose owner may still be alive. */
  boolean isSpeculative();

  /** Returns whether the task has a block that the next commit waits for. */
  boolean hasSealedBlock();

  /** Returns whether an action, such as a checkpoint or a freeze, awaits the block's end. */
  boolean hasActionAfterBlock();

  /** Returns whether a call has blocked the loop, and the task has executed little since. */
  boolean hasSlowCalls();

  long getFinishedBlockCount();

  /** Returns the execution time since the turn in which the previous block was finished. */
  long getBlockExecutionNanos();

  void addExecutionNanos(long nanos);

  void scheduleIfRunnable();

  /** Processes blocks until there are none, the task is blocked, or it should yield. */
  void run(BooleanSupplier shouldYield);

  boolean canRunOffLoop();

  /** Runs steps of the current block, which touch only this task. */
  StepOutcome runOffLoop(BooleanSupplier shouldYield);

  /** Does on the loop what the {@code outcome} of {@link #runOffLoop} requires. */
  void continueOnLoop(StepOutcome outcome);

  int getCoreIndex();

  void moveToCore(int index);
}
