package dev.ebb.cli.client;

import dev.ebb.admin.http.Json;
import dev.ebb.admin.topics.TopicRoutes;
import dev.ebb.cli.options.Failures;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import tools.jackson.databind.JsonNode;

/** Repeats a request through backpressure and failures. */
public final class RetryingClient implements AutoCloseable {
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);

  private final AdminClient client;
  private final RequestRetrier retrier = new RequestRetrier(RETRY_TIMEOUT);

  public RetryingClient(AdminClient client) {
    this.client = client;
  }

  public static String encodeText(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8);
  }

  public JsonNode postJson(String target, Object body) throws IOException, InterruptedException {
    return post(target, Json.CONTENT_TYPE, Json.MAPPER.writeValueAsBytes(body));
  }

  public JsonNode post(String target, String contentType, byte[] body)
      throws IOException, InterruptedException {
    return sendWithRetries(_ -> client.postBytes(target, contentType, body));
  }

  public JsonNode getJson(String target) throws IOException, InterruptedException {
    return sendWithRetries(_ -> client.getJson(target));
  }

  private JsonNode sendWithRetries(RequestRetrier.Request<JsonNode> request)
      throws IOException, InterruptedException {
    while (true) {
      try {
        return retrier.sendWithRetries(System.nanoTime() + RETRY_TIMEOUT.toNanos(), request);
      } catch (HttpStatusException response) {
        // Backpressure has no time limit, since a table may take hours to load.
        if (response.getStatusCode() != TopicRoutes.HTTP_TOO_MANY_REQUESTS) {
          throw response;
        }
        System.err.println(Failures.MESSAGE_PREFIX + response.getMessage() + "; still retrying");
      }
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
