package dev.ebb.cli.provision;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/**
 * Lets Kubernetes evict one worker at a time. {@code maxUnavailable} needs a controller with a
 * replica count, which the workers lack, so this keeps {@code minAvailable} at one below their
 * number.
 */
record DisruptionBudget(KubernetesClient client, String name) {
  private static final int MAX_ATTEMPT_COUNT = 5;

  /** Does nothing if the operator has created no such budget. */
  void updateMinimum() throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        replaceMinimum();
        return;
      } catch (KubernetesClient.ApiException failure) {
        if (failure.statusCode == HttpURLConnection.HTTP_NOT_FOUND) {
          return;
        }
        // Kubernetes rewrites the budget's status whenever one of its pods changes.
        if (failure.statusCode != HttpURLConnection.HTTP_CONFLICT
            || attemptCount == MAX_ATTEMPT_COUNT) {
          throw failure;
        }
      }
    }
  }

  private void replaceMinimum() throws IOException {
    String path =
        "/apis/policy/v1/namespaces/%s/poddisruptionbudgets/%s"
            .formatted(client.getNamespace(), name);
    JsonNode budget = client.send("GET", path, null);
    long minimum = Math.max(0, countPods(budget.at("/spec/selector/matchLabels")) - 1);
    if (budget.at("/spec/minAvailable").asLong(-1) != minimum) {
      budget.withObjectProperty("spec").put("minAvailable", minimum);
      client.send("PUT", path, budget);
    }
  }

  private long countPods(JsonNode labels) throws IOException {
    String selector =
        labels
            .propertyStream()
            .map(label -> label.getKey() + "=" + label.getValue().asString())
            .collect(Collectors.joining(","));
    return client
        .send(
            "GET",
            "pods?labelSelector=" + URLEncoder.encode(selector, StandardCharsets.UTF_8),
            null)
        .path("items")
        .valueStream()
        .filter(pod -> !pod.path("metadata").has("deletionTimestamp"))
        .count();
  }
}
