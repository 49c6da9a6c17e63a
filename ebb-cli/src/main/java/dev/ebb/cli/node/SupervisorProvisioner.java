package dev.ebb.cli.node;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.coordinator.provision.Provisioner;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Starts and releases workers as processes, through the supervisor of {@code ebb local}. */
final class SupervisorProvisioner implements Provisioner {
  /** The usual time from a process's start until it has joined. */
  private static final Duration PROCESS_START_TIME = Duration.ofSeconds(3);

  private static final int REQUEST_TIMEOUT_MS = 30_000;

  private final EventLoop loop;
  private final URI workersUrl;
  private final Duration provisionDelay;

  SupervisorProvisioner(EventLoop loop, URI workersUrl, Duration provisionDelay) {
    this.loop = loop;
    this.workersUrl = workersUrl;
    this.provisionDelay = provisionDelay;
  }

  @Override
  public Optional<NodeId> selectNode(Set<NodeId> excludedNodes, Collection<Member> members) {
    return IntStream.iterate(1, id -> id + 1)
        .mapToObj(NodeId::new)
        .filter(node -> !excludedNodes.contains(node))
        .findFirst();
  }

  @Override
  public CompletableFuture<Void> startWorker(NodeId node) {
    var delay = new CompletableFuture<Void>();
    loop.schedule(provisionDelay, () -> delay.complete(null));
    return delay.thenCompose(_ -> sendRequest("PUT", node));
  }

  @Override
  public CompletableFuture<Void> releaseWorker(NodeId node) {
    return sendRequest("DELETE", node);
  }

  @Override
  public Duration getExpectedDelay() {
    return provisionDelay.plus(PROCESS_START_TIME);
  }

  private CompletableFuture<Void> sendRequest(String method, NodeId node) {
    return loop.offload(() -> sendBlockingRequest(method, node)).thenAccept(_ -> {});
  }

  /** Avoids {@code HttpClient}, whose start would take a busy worker's core for half a second. */
  private int sendBlockingRequest(String method, NodeId node) throws IOException {
    URI url = workersUrl.resolve(Integer.toString(node.value()));
    var connection = (HttpURLConnection) url.toURL().openConnection();
    try {
      connection.setRequestMethod(method);
      connection.setConnectTimeout(REQUEST_TIMEOUT_MS);
      connection.setReadTimeout(REQUEST_TIMEOUT_MS);
      int statusCode = connection.getResponseCode();
      if (statusCode != HttpURLConnection.HTTP_NO_CONTENT) {
        throw new IOException(method + " " + url + " failed with HTTP status " + statusCode);
      }
      return statusCode;
    } finally {
      connection.disconnect();
    }
  }
}
