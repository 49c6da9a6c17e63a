package dev.ebb.faults.client;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Sends each attempt to the HTTP port of a random node, since a request may be repeated at any.
 * Only one thread may use it.
 */
final class HttpApi {
  private static final Duration TIMEOUT = Duration.ofMillis(ClientConfig.REQUEST_TIMEOUT_MS);

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<URI> urls;
  private final @Nullable String token;
  private final RandomGenerator random;
  private final BooleanSupplier isMinimizingDelay;
  private int urlIndex;
  private boolean hasBeenRefused;

  /**
   * @param isMinimizingDelay whether to choose after a failure as the manual advises: the same node
   *     once more if that has answered, and else another
   */
  HttpApi(Endpoint endpoint, RandomGenerator random, BooleanSupplier isMinimizingDelay) {
    this.random = random;
    this.isMinimizingDelay = isMinimizingDelay;
    urls = endpoint.httpUrls();
    urlIndex = random.nextInt(urls.size());
    token = endpoint.readToken();
  }

  /** Returns the response's body, or nothing if the request should be repeated. */
  Optional<JsonNode> sendRequest(String path, HttpRequest.Builder request)
      throws InterruptedException {
    if (!isMinimizingDelay.getAsBoolean()) {
      urlIndex = random.nextInt(urls.size());
    }
    request.uri(urls.get(urlIndex).resolve(path)).timeout(TIMEOUT);
    if (token != null) {
      request.setHeader("Authorization", "Bearer " + token);
    }
    HttpResponse<String> response;
    try {
      response = client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    } catch (IOException _) {
      chooseOtherNode();
      return Optional.empty();
    }
    return switch (response.statusCode()) {
      case 200 -> {
        urlIndex = random.nextInt(urls.size());
        hasBeenRefused = false;
        yield Optional.of(JsonMapper.shared().readTree(response.body()));
      }
      case 429, 503 -> {
        if (hasBeenRefused) {
          chooseOtherNode();
        } else {
          hasBeenRefused = true;
        }
        yield Optional.empty();
      }
      default -> throw new IllegalStateException(response + ": " + response.body());
    };
  }

  private void chooseOtherNode() {
    urlIndex = (urlIndex + 1 + random.nextInt(Math.max(1, urls.size() - 1))) % urls.size();
    hasBeenRefused = false;
  }
}
