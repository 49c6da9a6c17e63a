package dev.ebb.worker.scheduler;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.runtime.call.CallGuard;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The task that each core is executing. Any thread may read it. */
public final class RunningTasks {
  /** One uninterrupted execution of a task. */
  public record Turn(
      TaskId task,
      CallGuard guard,
      Supplier<StackTraceElement[]> stackSampler,
      Runnable interrupter) {}

  private final EventLoop loop;
  private final AtomicReferenceArray<@Nullable Turn> turnsByCore;

  public RunningTasks(EventLoop loop, int coreCount) {
    this.loop = loop;
    turnsByCore = new AtomicReferenceArray<>(coreCount);
  }

  /** Returns the turn on the first core that has one, or null. */
  public @Nullable Turn findTurn() {
    for (int coreIndex = 0; coreIndex < turnsByCore.length(); coreIndex++) {
      Turn turn = turnsByCore.getAcquire(coreIndex);
      if (turn != null) {
        return turn;
      }
    }
    return null;
  }

  /** Samples the call on each core. */
  public void sampleCalls() {
    for (int coreIndex = 0; coreIndex < turnsByCore.length(); coreIndex++) {
      Turn turn = turnsByCore.getAcquire(coreIndex);
      if (turn != null) {
        turn.guard.sampleCall();
      }
    }
  }

  /** Returns the argument for {@link #endTurn}, since a task can change its core in a turn. */
  int beginTurn(ScheduledTask task) {
    turnsByCore.setRelease(
        task.getCoreIndex(),
        new Turn(task.getId(), task.getCallGuard(), loop.getStackSampler(), loop.getInterrupter()));
    return task.getCoreIndex();
  }

  void endTurn(int coreIndex) {
    turnsByCore.setRelease(coreIndex, null);
  }
}
