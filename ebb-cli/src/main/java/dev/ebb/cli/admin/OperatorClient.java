package dev.ebb.cli.admin;

import dev.ebb.admin.http.Json;
import dev.ebb.cli.client.AdminClient;
import dev.ebb.cli.client.HttpStatusException;
import dev.ebb.cli.client.RequestRetrier;
import dev.ebb.cli.client.UrlOption;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** Sends an operator's requests, through elections and restarts of the node at {@code --url}. */
final class OperatorClient implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  interface Condition {
    boolean evaluate() throws IOException, InterruptedException;
  }

  private final AdminClient client;
  private final RequestRetrier retrier = new RequestRetrier();

  OperatorClient(UrlOption urlOption) {
    client = urlOption.createClient();
  }

  JsonNode getJson(String path) throws IOException, InterruptedException {
    return sendRequest(_ -> client.getJson(path));
  }

  /** Posts a request that the leader accepts again if it is repeated. */
  JsonNode postJson(String path, Map<String, ?> body) throws IOException, InterruptedException {
    return sendRequest(
        _ -> client.postBytes(path, Json.CONTENT_TYPE, Json.MAPPER.writeValueAsBytes(body)));
  }

  /**
   * Posts a request that the leader refuses once it has taken effect, as an attempt whose response
   * was lost may have.
   *
   * @param isPending holds until the request has taken effect
   */
  void postOnce(String path, Map<String, ?> body, Condition isPending)
      throws IOException, InterruptedException {
    boolean wasPending = isPending.evaluate();
    try {
      postJson(path, body);
    } catch (HttpStatusException refusal) {
      if (!wasPending || !refusal.followsRetry() || isPending.evaluate()) {
        throw refusal;
      }
    }
  }

  /** Like {@link #postOnce}, for a decision about the task or the log {@code name}. */
  void postDecision(String path, Map<String, ?> body, String name)
      throws IOException, InterruptedException {
    Pattern word = Pattern.compile("\\b" + Pattern.quote(name) + "\\b");
    postOnce(path, body, () -> word.matcher(getJson("/status").path("waits").toString()).find());
  }

  @Override
  public void close() {
    client.close();
  }

  private JsonNode sendRequest(RequestRetrier.Request<JsonNode> request)
      throws IOException, InterruptedException {
    return retrier.sendWithRetries(System.nanoTime() + TIMEOUT.toNanos(), request);
  }
}
