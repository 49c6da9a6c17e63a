package dev.ebb.worker.execution;

import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.runtime.async.CallDispatcher;
import dev.ebb.runtime.operator.CallQueue;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.worker.calls.HolderPolls;
import dev.ebb.worker.calls.OverdueCallRegistry;
import dev.ebb.worker.context.TaskContext;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.input.ControlInputSource;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Makes the outside calls of a running task, for records that are durable. A task that replays, a
 * standby and a warm-up therefore make none.
 */
public final class TaskCalls implements ControlInputSource {
  private final TaskContext task;
  private final BlockExecutor executor;
  private final EventLoop loop;
  private final ExecutorBinding binding;

  private final OverdueCallRegistry registry;
  private final CallThreads threads;
  private final CallDispatcher dispatcher;
  private final AtomicBoolean isAdvanceQueued = new AtomicBoolean();
  private @Nullable Cancellable timeoutTimer;
  private @Nullable HolderPolls holderPolls;
  private boolean isWaitingForStore;

  public TaskCalls(TaskContext task, BlockExecutor executor) {
    this.task = task;
    this.executor = executor;
    binding = executor.getBinding();
    loop = task.loop();
    registry = task.worker().overdueCalls();
    threads = new CallThreads(loop, this::advance);
    dispatcher =
        new CallDispatcher(
            threads,
            this::onCompletion,
            registry.getCalls(task.id()),
            task.worker().limits().getCallBudget());
  }

  /** Starts the calls that can start, and collects the results. */
  public void advance() {
    advanceDispatcher();
    threads.startRunners();
  }

  private void advanceDispatcher() {
    List<? extends CallQueue> queues = binding.findCallQueues();
    if (!task.worker().mayCallServices() || queues == null || !task.lifecycle().isRunning()) {
      return;
    }
    dispatcher.setQueues(queues);
    if (queues.isEmpty() || isWaitingForStore) {
      return;
    }
    if (holderPolls == null) {
      holderPolls = registry.pollHolders(task.id(), this::queueAdvance);
    }
    if (holderPolls.isAwaitingAnswers()) {
      return;
    }
    try {
      dispatcher.advance(task.inbox().getReleasedEndNumber(), getNowMs());
    } catch (StateUnavailableException _) {
      isWaitingForStore = true;
      task.store().whenReadsComplete(this::continueAfterReads);
    }
    long timeoutMs = dispatcher.getNextTimeoutMs();
    if (timeoutTimer == null && timeoutMs != Long.MAX_VALUE) {
      timeoutTimer = loop.schedule(Duration.ofMillis(timeoutMs - getNowMs()), this::handleTimeout);
    }
  }

  /** Returns whether the chain has a stage that makes calls. */
  @Override
  public boolean needsTicks() {
    List<? extends CallQueue> queues = binding.findCallQueues();
    return queues != null && !queues.isEmpty();
  }

  @Override
  public void tick(long timeMs) {
    advance();
  }

  @Override
  public long getWakeupTimeMs() {
    return dispatcher.hasResults() ? 0 : Long.MAX_VALUE;
  }

  @Override
  public List<Input> takeInputs(long timeMs) {
    return dispatcher.hasResults() && !executor.isFinishingWork()
        ? List.of(Input.CallsEnded.of(dispatcher.takeResults()))
        : List.of();
  }

  /** Returns whether the task must admit no input. Its results need no admission. */
  public boolean isBacklogged() {
    return dispatcher.findBackloggedStage() != null;
  }

  public Optional<String> describeWait() {
    return Optional.ofNullable(dispatcher.findBackloggedStage())
        .map("its input waits for the calls of stage '%s'"::formatted);
  }

  public void close() {
    dispatcher.cancelCalls();
    threads.startRunners();
    if (holderPolls != null) {
      holderPolls.close();
    }
    if (timeoutTimer != null) {
      timeoutTimer.cancel();
    }
  }

  private void continueAfterReads() {
    isWaitingForStore = false;
    advance();
  }

  private void handleTimeout() {
    timeoutTimer = null;
    advance();
  }

  /** Any thread may call it. */
  private void queueAdvance() {
    if (!isAdvanceQueued.getAndSet(true)) {
      loop.execute(
          () -> {
            isAdvanceQueued.set(false);
            advance();
          });
    }
  }

  /** Any thread may call it. */
  private void onCompletion() {
    if (!threads.expectsCheck()) {
      queueAdvance();
    }
  }

  private long getNowMs() {
    return Duration.ofNanos(loop.getNanoTime()).toMillis();
  }
}
