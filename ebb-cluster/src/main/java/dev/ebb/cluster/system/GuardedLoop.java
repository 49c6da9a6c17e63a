package dev.ebb.cluster.system;

import dev.ebb.cluster.io.EventLoop;

/** An event loop that can serve the connections of a {@link NettyNetwork}. */
sealed interface GuardedLoop extends EventLoop permits NettyEventLoop, Strand {
  /**
   * Runs {@code action} now, and passes its exception to the fatal handler. Channel handlers need
   * this, since Netty only logs what they throw.
   */
  void runGuarded(Runnable action);

  /** Returns whether the caller is an action of this loop. */
  boolean isCurrent();
}
