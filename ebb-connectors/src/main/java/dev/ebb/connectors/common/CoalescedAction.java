package dev.ebb.connectors.common;

import dev.ebb.cluster.io.EventLoop;

/** Runs an action once for all requests of a loop's turn, and never within a request. */
public final class CoalescedAction {
  private final EventLoop loop;
  private final Runnable action;
  private boolean isRequested;

  public CoalescedAction(EventLoop loop, Runnable action) {
    this.loop = loop;
    this.action = action;
  }

  public void requestRun() {
    if (!isRequested) {
      isRequested = true;
      loop.execute(
          () -> {
            isRequested = false;
            action.run();
          });
    }
  }
}
