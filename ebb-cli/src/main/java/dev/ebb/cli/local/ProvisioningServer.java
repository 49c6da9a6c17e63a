package dev.ebb.cli.local;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.ebb.cli.http.HttpServers;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The supervisor's side of the local provisioner: {@code PUT /workers/N} starts worker N, and
 * {@code DELETE /workers/N} releases it.
 */
final class ProvisioningServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ProvisioningServer.class);
  private static final String PATH_PREFIX = "/workers/";

  private final Supervisor supervisor;
  private final HttpServer server;

  ProvisioningServer(Supervisor supervisor) {
    this.supervisor = supervisor;
    server = HttpServers.startServer(new Address(ClusterDirectory.HOST, 0), this::handleExchange);
  }

  /** Returns the URL to which a node's id is appended. */
  URI getUrl() {
    var address = new Address(ClusterDirectory.HOST, server.getAddress().getPort());
    return URI.create("http://" + address + PATH_PREFIX);
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath();
      int statusCode =
          path.matches(PATH_PREFIX + "\\d{1,9}")
              ? handleRequest(
                  exchange.getRequestMethod(),
                  new NodeId(Integer.parseInt(path.substring(PATH_PREFIX.length()))))
              : HttpURLConnection.HTTP_NOT_FOUND;
      exchange.sendResponseHeaders(statusCode, -1);
    }
  }

  private int handleRequest(String method, NodeId node) {
    if (node.value() <= ClusterDirectory.COORDINATOR_COUNT) {
      // A coordinator runs for as long as the cluster does, and its data is never deleted.
      return HttpURLConnection.HTTP_NO_CONTENT;
    }
    try {
      switch (method) {
        case "PUT" -> supervisor.startNode(node);
        case "DELETE" -> supervisor.releaseNode(node);
        default -> {
          return HttpURLConnection.HTTP_BAD_METHOD;
        }
      }
      return HttpURLConnection.HTTP_NO_CONTENT;
    } catch (IOException | InterruptedException failure) {
      LOG.warn("Cannot release {}: {}", node, failure.toString());
      return HttpURLConnection.HTTP_INTERNAL_ERROR;
    }
  }
}
