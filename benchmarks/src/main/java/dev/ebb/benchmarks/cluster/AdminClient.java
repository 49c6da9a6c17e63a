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

  private final URI adminUri;
  private final Credentials credentials;
  private final HttpClient httpClient;

  public AdminClient(URI adminUri, Credentials credentials) throws IOException {
    this.adminUri = adminUri;
    this.credentials = credentials;
    httpClient = credentials.createHttpClient();
  }

  /** Returns nothing while the cluster cannot answer, as during the election of a leader. */
  Optional<ClusterStatus> fetchStatus() throws InterruptedException {
    return fetchBody("/status").map(ClusterStatus::parse);
  }

  Optional<Bill> fetchBill(long startTimeMillis, long endTimeMillis) throws InterruptedException {
    return fetchBody("/history?start_ms=" + startTimeMillis + "&end_ms=" + endTimeMillis)
        .flatMap(Bill::parse);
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
            .formatted(adminUri.resolve("/status"), timeout.toSeconds()));
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
  }

  private Optional<String> fetchBody(String path) throws InterruptedException {
    try {
      HttpRequest request =
          credentials.createRequest(adminUri.resolve(path)).timeout(TIMEOUT).build();
      HttpResponse<String> response =
          httpClient.send(request, HttpResponse.BodyHandlers.ofString());
      return response.statusCode() == 200 ? Optional.of(response.body()) : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
