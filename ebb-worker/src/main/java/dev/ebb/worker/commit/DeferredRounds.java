package dev.ebb.worker.commit;

import dev.ebb.cluster.io.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The committed rounds whose callbacks wait for deferred slices. A task that logs effects defers a
 * block until it is processed. Logging its slices would add work just when the worker is behind.
 */
final class DeferredRounds implements AutoCloseable {
  private final EventLoop loop;
  private final DeadlineTimer timer;
  private final ArrayDeque<Round> rounds = new ArrayDeque<>();

  /** {@code onOverdue} must log all sealed blocks. */
  DeferredRounds(EventLoop loop, Runnable onOverdue) {
    this.loop = loop;
    timer = new DeadlineTimer(loop, onOverdue);
  }

  void addRound(Round round) {
    if (!round.getCallbacks().isEmpty()) {
      rounds.add(round);
    }
  }

  boolean canDeferSlices() {
    return findDeadlineNanos() > loop.getNanoTime();
  }

  /** Removes the first rounds whose blocks are all logged, and returns their callbacks in order. */
  List<Runnable> takeReadyCallbacks() {
    var callbacks = new ArrayList<Runnable>();
    while (!rounds.isEmpty() && !rounds.getFirst().hasUnloggedSlices()) {
      callbacks.addAll(rounds.removeFirst().getCallbacks());
    }
    if (rounds.isEmpty()) {
      timer.cancel();
    } else {
      timer.setDeadline(findDeadlineNanos());
    }
    return callbacks;
  }

  @Override
  public void close() {
    timer.close();
  }

  private long findDeadlineNanos() {
    long deadlineNanos = Long.MAX_VALUE;
    for (Round round : rounds) {
      deadlineNanos = Math.min(deadlineNanos, round.getLogDeadlineNanos());
    }
    return deadlineNanos;
  }
}
