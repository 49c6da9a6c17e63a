package dev.ebb.benchmarks.cluster;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** Reads the status of an Ebb cluster from its admin API. */
public final class AdminClient implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final HttpRequest request;
  private final HttpClient httpClient;

  public AdminClient(URI adminUri, Credentials credentials) throws IOException {
    request = credentials.createRequest(adminUri.resolve("/status")).timeout(TIMEOUT).build();
    httpClient = credentials.createHttpClient();
  }

  /** Returns nothing while the cluster cannot answer, as during the election of a leader. */
  Optional<ClusterStatus> fetchStatus() throws InterruptedException {
    try {
      HttpResponse<String> response =
          httpClient.send(request, HttpResponse.BodyHandlers.ofString());
      return response.statusCode() == 200
          ? Optional.of(ClusterStatus.parse(response.body()))
          : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Waits until every task of the cluster runs, and returns the status that says so. */
  public ClusterStatus awaitReady(Duration timeout) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(timeout);
    while (Instant.now().isBefore(deadline)) {
      Optional<ClusterStatus> status = fetchStatus().filter(ClusterStatus::isReady);
      if (status.isPresent()) {
        return status.get();
      }
      Thread.sleep(TIMEOUT);
    }
    throw new IOException(
        "%s did not report a ready cluster within %d s"
            .formatted(request.uri(), timeout.toSeconds()));
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
  }
}
