package dev.ebb.worker.forwarding;

import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Tells the owners which producers a forwarder holds back. Any thread may call it. */
public final class ForwarderServer implements AutoCloseable {
  /** Longer than the interval at which the owners ask. */
  private static final long REFUSAL_RETENTION_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int MAX_REFUSAL_COUNT = 10_000;

  /** A producer's request in progress. */
  public final class Request {
    private final long senderId;
    private final long startNanos = loop.getNanoTime();

    private Request(long senderId) {
      this.senderId = senderId;
    }

    /** {@code isRefused} means that the request has failed, and will be repeated. */
    public void finish(boolean isRefused) {
      finishRequest(this, isRefused);
    }
  }

  private final EventLoop loop;
  private final Forwarder forwarder;
  private final Cancellable listener;

  // In both, the oldest comes first.
  private final Set<Request> requests = new LinkedHashSet<>();
  private final SequencedMap<Long, Long> refusalNanosBySender = new LinkedHashMap<>();

  /** See {@link ForwarderMessage.Status} for {@code isRedirecting}, which runs on {@code loop}. */
  public ForwarderServer(
      EventLoop loop, Network network, Forwarder.Kind kind, BooleanSupplier isRedirecting) {
    this.loop = loop;
    forwarder = new Forwarder(network.getAddress(), kind);
    listener =
        network.listen(
            forwarder.createProtocol(),
            loop,
            (connection, _) -> connection.send(createStatus(isRedirecting.getAsBoolean())));
  }

  public Forwarder getForwarder() {
    return forwarder;
  }

  /** {@code senderId} is that of the batches that the request forwards. */
  public synchronized Request startRequest(long senderId) {
    var request = new Request(senderId);
    requests.add(request);
    return request;
  }

  @Override
  public void close() {
    listener.cancel();
  }

  private synchronized void finishRequest(Request request, boolean isRefused) {
    requests.remove(request);
    refusalNanosBySender.remove(request.senderId);
    if (isRefused) {
      refusalNanosBySender.put(request.senderId, loop.getNanoTime());
      if (refusalNanosBySender.size() > MAX_REFUSAL_COUNT) {
        refusalNanosBySender.pollFirstEntry();
      }
    }
  }

  private synchronized ForwarderMessage.Status createStatus(boolean isRedirecting) {
    long nowNanos = loop.getNanoTime();
    refusalNanosBySender.values().removeIf(nanos -> nowNanos - nanos > REFUSAL_RETENTION_NANOS);
    List<Long> delayedSenderIds =
        requests.stream()
            .takeWhile(
                request -> nowNanos - request.startNanos > ForwarderMonitor.MAX_DELAY.toNanos())
            .map(request -> request.senderId)
            .distinct()
            .toList();
    return new ForwarderMessage.Status(
        delayedSenderIds, List.copyOf(refusalNanosBySender.keySet()), isRedirecting);
  }
}
