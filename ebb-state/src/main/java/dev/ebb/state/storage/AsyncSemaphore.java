package dev.ebb.state.storage;

import java.util.ArrayDeque;
import java.util.Queue;

/** Bounds concurrent operations on one loop. Waiters start in order of arrival. */
public final class AsyncSemaphore {
  private final Queue<Runnable> waiters = new ArrayDeque<>();
  private int permitCount;
  private boolean isDispatching;

  public AsyncSemaphore(int permitCount) {
    this.permitCount = permitCount;
  }

  /** Runs {@code operation} once a permit is free. It must call {@link #release} when it ends. */
  public void acquire(Runnable operation) {
    waiters.add(operation);
    dispatchWaiters();
  }

  public void release() {
    permitCount++;
    dispatchWaiters();
  }

  /** Iterates, where operations that release at once would otherwise recurse deeply. */
  private void dispatchWaiters() {
    if (isDispatching) {
      return;
    }
    isDispatching = true;
    while (permitCount > 0 && !waiters.isEmpty()) {
      permitCount--;
      waiters.remove().run();
    }
    isDispatching = false;
  }
}
