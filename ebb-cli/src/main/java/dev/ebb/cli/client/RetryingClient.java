package dev.ebb.cli.client;

import dev.ebb.admin.http.Json;
import dev.ebb.admin.topics.TopicRoutes;
import dev.ebb.cli.options.Failures;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import javax.net.ssl.SSLException;
import tools.jackson.databind.JsonNode;

/** Repeats a request through backpressure and failures. */
public final class RetryingClient implements AutoCloseable {
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private interface Request {
    JsonNode send() throws IOException, InterruptedException;
  }

  private final AdminClient client;
  private volatile boolean isFirstAttempt = true;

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
    return sendWithRetries(() -> client.postBytes(target, contentType, body));
  }

  public JsonNode getJson(String target) throws IOException, InterruptedException {
    return sendWithRetries(() -> client.getJson(target));
  }

  private JsonNode sendWithRetries(Request request) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
    for (boolean isRetry = false; ; isRetry = true) {
      try {
        JsonNode response = request.send();
        isFirstAttempt = false;
        return response;
      } catch (IOException failure) {
        if (!isRetriable(failure) || System.nanoTime() - deadlineNanos > 0) {
          if (failure instanceof HttpStatusException response) {
            response.setFollowsRetry(isRetry);
          }
          throw failure;
        }
        if (isFirstAttempt) {
          // The URL may be wrong, which the user should not learn only after the timeout.
          isFirstAttempt = false;
          System.err.println(
              Failures.MESSAGE_PREFIX
                  + failure.getMessage()
                  + "; retrying for "
                  + RETRY_TIMEOUT.toSeconds()
                  + " s");
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  @Override
  public void close() {
    client.close();
  }

  private boolean isRetriable(IOException failure) {
    return failure instanceof HttpStatusException response
        ? response.getStatusCode() == TopicRoutes.HTTP_TOO_MANY_REQUESTS
            || response.getStatusCode() == HttpURLConnection.HTTP_UNAVAILABLE
        : !(isFirstAttempt && failure.getCause() instanceof SSLException);
  }
}
