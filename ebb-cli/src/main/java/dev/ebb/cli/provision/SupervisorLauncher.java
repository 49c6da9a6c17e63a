package dev.ebb.cli.provision;

import dev.ebb.cluster.NodeId;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;

/** Starts and releases workers as processes, through the supervisor of {@code ebb local}. */
final class SupervisorLauncher implements WorkerLauncher {
  private static final int REQUEST_TIMEOUT_MS = 30_000;

  private final URI workersUrl;

  SupervisorLauncher(URI workersUrl) {
    this.workersUrl = workersUrl;
  }

  @Override
  public void startWorker(NodeId node) throws IOException {
    sendRequest("PUT", node);
  }

  @Override
  public void stopWorker(NodeId node) throws IOException {
    sendRequest("DELETE", node);
  }

  /** Avoids {@code HttpClient}, whose start would take a busy worker's core for half a second. */
  private void sendRequest(String method, NodeId node) throws IOException {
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
    } finally {
      connection.disconnect();
    }
  }
}
