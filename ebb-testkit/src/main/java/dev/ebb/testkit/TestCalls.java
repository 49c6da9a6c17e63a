package dev.ebb.testkit;

import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.async.CallDispatcher;
import dev.ebb.runtime.async.OverdueCalls;
import dev.ebb.runtime.operator.CallQueue;
import dev.ebb.runtime.operator.CallResults;
import dev.ebb.state.StateUnavailableException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Starts the outside calls of all tasks in the test's thread, and times them by the test's clock.
 */
final class TestCalls {
  private final Map<TaskId, CallDispatcher> dispatchers = new HashMap<>();
  private final Semaphore completions = new Semaphore(0);

  /** Starts the calls that {@code task} can start, and returns the results for its next block. */
  List<CallResults> takeResults(
      TaskId task, @Nullable List<? extends CallQueue> queues, long nowMs) {
    if (queues == null || (queues.isEmpty() && !dispatchers.containsKey(task))) {
      return List.of();
    }
    CallDispatcher dispatcher =
        dispatchers.computeIfAbsent(
            task, _ -> new CallDispatcher(Runnable::run, completions::release, new OverdueCalls()));
    dispatcher.setQueues(queues);
    while (true) {
      try {
        dispatcher.advance(Long.MAX_VALUE, nowMs);
        if (!dispatcher.hasCompletions()) {
          return dispatcher.takeResults();
        }
      } catch (StateUnavailableException _) {
        // The store has cached the key, so the next attempt gets further.
      }
    }
  }

  /** Returns a time before which {@link #takeResults} has nothing new. */
  long getWakeupTimeMs(TaskId task) {
    CallDispatcher dispatcher = dispatchers.get(task);
    if (dispatcher == null) {
      return Long.MAX_VALUE;
    }
    return dispatcher.hasCompletions() ? 0 : dispatcher.getNextTimeoutMs();
  }

  /** Returns the largest long if no call is running. */
  long getNextTimeoutMs() {
    return dispatchers.values().stream()
        .mapToLong(CallDispatcher::getNextTimeoutMs)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns false if no call has ended within {@code timeoutMs} of real time. */
  boolean awaitCompletion(long timeoutMs) {
    try {
      return completions.drainPermits() > 0
          || completions.tryAcquire(timeoutMs, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while waiting for a call of mapAsync", e);
    }
  }
}
