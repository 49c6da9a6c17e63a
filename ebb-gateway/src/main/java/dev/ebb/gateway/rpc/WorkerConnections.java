package dev.ebb.gateway.rpc;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.gateway.rpc.RpcMessage.Body;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One connection to each worker in use, and the requests that await an answer on it. */
final class WorkerConnections {
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);

  private final EventLoop loop;
  private final Network network;
  private final Duration requestTimeout;
  private final Map<Address, Link> links = new HashMap<>();
  private long nextRequestId;

  WorkerConnections(EventLoop loop, Network network) {
    this(loop, network, REQUEST_TIMEOUT);
  }

  WorkerConnections(EventLoop loop, Network network, Duration requestTimeout) {
    this.requestTimeout = requestTimeout;
    this.loop = loop;
    this.network = network;
  }

  /** Sends {@code request} from any thread. A failure or a timeout gives {@code Unavailable}. */
  CompletableFuture<Body> send(@Nullable Address worker, Body request) {
    if (worker == null) {
      return CompletableFuture.completedFuture(new RpcMessage.Unavailable());
    }
    var answer = new CompletableFuture<Body>();
    loop.execute(() -> links.computeIfAbsent(worker, Link::new).send(request, answer));
    return answer;
  }

  /** Fails the requests to {@code worker}, from any thread. */
  void closeConnection(Address worker) {
    loop.execute(
        () -> {
          Link link = links.get(worker);
          if (link != null) {
            link.onClose(link.connection);
          }
        });
  }

  private record PendingRequest(CompletableFuture<Body> answer, Cancellable timeout) {
    void complete(Body body) {
      timeout.cancel();
      answer.complete(body);
    }
  }

  private final class Link implements Receiver<RpcMessage> {
    private final Address worker;
    private final Connection<RpcMessage> connection;
    private final Map<Long, PendingRequest> requests = new HashMap<>();

    Link(Address worker) {
      this.worker = worker;
      connection = network.connect(worker, RpcMessage.PROTOCOL, loop, this);
    }

    void send(Body request, CompletableFuture<Body> answer) {
      long requestId = nextRequestId++;
      requests.put(
          requestId,
          new PendingRequest(answer, loop.schedule(requestTimeout, () -> onClose(connection))));
      connection.send(new RpcMessage(requestId, request));
    }

    @Override
    public void onMessage(Connection<RpcMessage> source, RpcMessage message) {
      PendingRequest request = requests.remove(message.requestId());
      if (request != null) {
        request.complete(message.body());
      }
    }

    @Override
    public void onClose(Connection<RpcMessage> source) {
      connection.close();
      links.remove(worker, this);
      requests.values().forEach(request -> request.complete(new RpcMessage.Unavailable()));
      requests.clear();
    }
  }
}
