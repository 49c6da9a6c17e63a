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
  private static final Duration STOPPED_TASK_TIMEOUT = Duration.ofSeconds(3);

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

  /** Like {@link #post}, but returns false if backpressure lasts while a task is stopped. */
  public boolean postUnlessStopped(String target, String contentType, byte[] body)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + STOPPED_TASK_TIMEOUT.toNanos();
    return sendWithRetries(
        _ -> {
          try {
            client.postBytes(target, contentType, body);
            return true;
          } catch (HttpStatusException response) {
            if (response.getStatusCode() == TopicRoutes.HTTP_TOO_MANY_REQUESTS
                && System.nanoTime() - deadlineNanos >= 0
                && client.getJson("/status").path("tasks").path("stopped").asInt() > 0) {
              return false;
            }
            throw response;
          }
        });
  }

  public JsonNode getJson(String target) throws IOException, InterruptedException {
    return sendWithRetries(_ -> client.getJson(target));
  }

  private <T> T sendWithRetries(RequestRetrier.Request<T> request)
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
