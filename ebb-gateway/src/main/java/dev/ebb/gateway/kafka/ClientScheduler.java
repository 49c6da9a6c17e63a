package dev.ebb.gateway.kafka;

import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * Shares the loop between the clients and the worker. One poll can return thousands of connections,
 * and serving all of them would delay the worker's heartbeats until it is fenced. So the clients
 * yield after each time slice. They then wait in one queue per API, and each queue gets equal time.
 */
final class ClientScheduler {
  private static final long TIME_SLICE_NANOS = Duration.ofMillis(50).toNanos();

  private static final class ApiQueue {
    final Queue<Client> clients = new ArrayDeque<>();

    /** The time that it has received, counted from the others' when it was last empty. */
    long virtualNanos;
  }

  private final EventLoop loop;

  /** The queues that have clients. */
  private final Map<ApiKeys, ApiQueue> queues = new EnumMap<>(ApiKeys.class);

  private @Nullable Client resumedClient;
  private long usedNanos;

  /** The {@link ApiQueue#virtualNanos} of the queue that was served last. */
  private long virtualNanos;

  ClientScheduler(EventLoop loop) {
    this.loop = loop;
  }

  /** {@code onResumed} runs once after {@link Client#tryRun} has returned false. */
  Client createClient(Runnable onResumed) {
    return new Client(onResumed);
  }

  private void enqueueClient(ApiKeys api, Client client) {
    if (queues.isEmpty()) {
      loop.schedule(Duration.ZERO, this::runSlice);
    }
    ApiQueue queue = queues.computeIfAbsent(api, _ -> new ApiQueue());
    queue.virtualNanos = Math.max(queue.virtualNanos, virtualNanos);
    queue.clients.add(client);
    client.isWaiting = true;
  }

  private void runSlice() {
    usedNanos = 0;
    while (usedNanos < TIME_SLICE_NANOS && !queues.isEmpty()) {
      ApiQueue queue =
          queues.values().stream()
              .min(Comparator.comparingLong(candidate -> candidate.virtualNanos))
              .orElseThrow();
      virtualNanos = queue.virtualNanos;
      long initialNanos = usedNanos;
      resumeClient(queue.clients.remove());
      queue.virtualNanos += usedNanos - initialNanos;
      if (queue.clients.isEmpty()) {
        queues.values().remove(queue);
      }
    }
    if (!queues.isEmpty()) {
      loop.schedule(Duration.ZERO, this::runSlice);
    }
  }

  private void resumeClient(Client client) {
    client.isWaiting = false;
    resumedClient = client;
    client.onResumed.run();
    resumedClient = null;
  }

  /** One connection's share of the loop. */
  final class Client {
    private final Runnable onResumed;
    private boolean isWaiting;

    private Client(Runnable onResumed) {
      this.onResumed = onResumed;
    }

    boolean isWaiting() {
      return isWaiting;
    }

    /** Runs {@code work} for a request of {@code api} now, or queues this client and is false. */
    boolean tryRun(ApiKeys api, Runnable work) {
      if (isWaiting) {
        return false;
      }
      if (usedNanos >= TIME_SLICE_NANOS || !(queues.isEmpty() || equals(resumedClient))) {
        enqueueClient(api, this);
        return false;
      }
      long startNanos = loop.getNanoTime();
      work.run();
      usedNanos += loop.getNanoTime() - startNanos;
      return true;
    }
  }
}
