package dev.ebb.gateway.kafka;

import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Shares the loop between the clients and the worker. One poll can return thousands of connections,
 * and serving all of them would delay the worker's heartbeats until it is fenced. So the clients
 * yield after each time slice, and then continue in the order of their fair shares.
 */
final class ClientScheduler {
  private static final long TIME_SLICE_NANOS = Duration.ofMillis(50).toNanos();

  private final EventLoop loop;
  private final Queue<Client> waitingClients =
      new PriorityQueue<>(Comparator.comparingLong(client -> client.virtualStartNanos));
  private @Nullable Client resumedClient;
  private boolean isSliceScheduled;
  private long usedNanos;

  /** The {@link Client#virtualStartNanos} of the client that was resumed last. */
  private long virtualNanos;

  ClientScheduler(EventLoop loop) {
    this.loop = loop;
  }

  /** {@code onResumed} runs once after {@link Client#tryRun} has returned false. */
  Client createClient(Runnable onResumed) {
    return new Client(onResumed);
  }

  private void scheduleSlice() {
    if (!isSliceScheduled && !waitingClients.isEmpty()) {
      isSliceScheduled = true;
      loop.schedule(Duration.ZERO, this::runSlice);
    }
  }

  private void runSlice() {
    usedNanos = 0;
    while (usedNanos < TIME_SLICE_NANOS && !waitingClients.isEmpty()) {
      Client client = waitingClients.remove();
      client.isWaiting = false;
      virtualNanos = client.virtualStartNanos;
      resumedClient = client;
      client.onResumed.run();
    }
    resumedClient = null;
    isSliceScheduled = false;
    scheduleSlice();
  }

  /** One connection's share of the loop. */
  final class Client {
    private final Runnable onResumed;
    private long lastCostNanos;
    private long virtualStartNanos;
    private boolean isWaiting;

    private Client(Runnable onResumed) {
      this.onResumed = onResumed;
    }

    boolean isWaiting() {
      return isWaiting;
    }

    /** Runs {@code work} now, or returns false and queues this client. */
    @SuppressWarnings("ReferenceEquality")
    boolean tryRun(Runnable work) {
      if (isWaiting) {
        return false;
      }
      if (usedNanos >= TIME_SLICE_NANOS || (resumedClient != this && !waitingClients.isEmpty())) {
        isWaiting = true;
        virtualStartNanos = virtualNanos + lastCostNanos;
        waitingClients.add(this);
        scheduleSlice();
        return false;
      }
      long startNanos = loop.getNanoTime();
      try {
        work.run();
      } finally {
        lastCostNanos = loop.getNanoTime() - startNanos;
        usedNanos += lastCostNanos;
      }
      return true;
    }
  }
}
