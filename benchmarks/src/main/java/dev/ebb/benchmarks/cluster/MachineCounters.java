package dev.ebb.benchmarks.cluster;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.json.JsonMapper;

/** The cumulative counters that {@code benchmarks/serve-counters} reported at {@code seconds}. */
public record MachineCounters(double seconds, Map<String, Double> counters) {
  private static final Duration TIMEOUT = Duration.ofSeconds(8);
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  public static CompletableFuture<MachineCounters> fetch(String address) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + address)).timeout(TIMEOUT).build();
    return CLIENT
        .sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .thenApply(
            response -> JsonMapper.shared().readValue(response.body(), MachineCounters.class));
  }

  /** Returns each counter's increase per second since {@code earlier}. */
  public Map<String, Double> computeRatesSince(MachineCounters earlier) {
    var rates = new HashMap<>(counters);
    rates.replaceAll(
        (name, value) ->
            (value - earlier.counters.getOrDefault(name, 0.0)) / (seconds - earlier.seconds));
    return rates;
  }
}
