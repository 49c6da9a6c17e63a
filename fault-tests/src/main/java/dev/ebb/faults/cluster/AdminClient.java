package dev.ebb.faults.cluster;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Calls the admin API of whichever coordinator answers. Any thread may use it. */
public final class AdminClient {
  private static final Duration TIMEOUT = Duration.ofMillis(700);
  private static final JsonMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT).build();

  private final String token;

  AdminClient(String token) {
    this.token = token;
  }

  static String getUrl(int nodeId) {
    return "http://" + VirtualNetwork.getAddress(nodeId) + ":8080";
  }

  /** Returns the leader's status, or nothing if no coordinator reaches a leader. */
  public Optional<Status> fetchStatus() {
    return sendRequest("/status", HttpRequest.newBuilder());
  }

  /** Does what {@code ebb scale} does, and has no effect while there is no leader. */
  public void requestWorkerCount(int workerCount) {
    var _ = tryCommitWorkerCount(workerCount);
  }

  /** Returns whether a leader has committed a request for {@code workerCount} workers. */
  public boolean tryCommitWorkerCount(int workerCount) {
    return sendRequest(
            "/scale",
            HttpRequest.newBuilder()
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString("{\"workers\": " + workerCount + "}")))
        .isPresent();
  }

  public boolean isListening(int nodeId) {
    return sendToNode(nodeId, "/ready", HttpRequest.newBuilder()) != null;
  }

  public boolean isReady(int nodeId) {
    HttpResponse<String> response = sendToNode(nodeId, "/ready", HttpRequest.newBuilder());
    return response != null && response.statusCode() == 200;
  }

  private @Nullable HttpResponse<String> sendToNode(
      int nodeId, String path, HttpRequest.Builder request) {
    request.setHeader("Authorization", "Bearer " + token).uri(URI.create(getUrl(nodeId) + path));
    return client
        .sendAsync(request.timeout(TIMEOUT).build(), HttpResponse.BodyHandlers.ofString())
        .exceptionally(_ -> null)
        .join();
  }

  private Optional<Status> sendRequest(String path, HttpRequest.Builder request) {
    for (int id = 1; id <= Cluster.COORDINATOR_COUNT; id++) {
      HttpResponse<String> response = sendToNode(id, path, request);
      if (response != null && response.statusCode() == 200) {
        return Optional.of(MAPPER.readValue(response.body(), Status.class));
      }
    }
    return Optional.empty();
  }
}
