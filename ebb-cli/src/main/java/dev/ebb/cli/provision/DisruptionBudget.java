package dev.ebb.cli.provision;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Lets Kubernetes evict one worker at a time. {@code maxUnavailable} needs a controller with a
 * replica count, which the workers lack, so this keeps {@code minAvailable} at one below their
 * number. Counting takes a listing of all pods, so one serves every change that it has seen.
 */
final class DisruptionBudget {
  private static final int MAX_ATTEMPT_COUNT = 5;

  /** Lets the other pods of a scale-out be created meanwhile. */
  private static final Duration MIN_UPDATE_INTERVAL = Duration.ofSeconds(1);

  private final KubernetesClient client;
  private final String name;

  /** The pods that the budget's minimum is known to count, by their uids. */
  private @Nullable Map<String, String> countedNamesByUid;

  private long updateNanos = System.nanoTime() - MIN_UPDATE_INTERVAL.toNanos();

  DisruptionBudget(KubernetesClient client, String name) {
    this.client = client;
    this.name = name;
  }

  synchronized void includePod(String uid) throws IOException, InterruptedException {
    if (countedNamesByUid == null || !countedNamesByUid.containsKey(uid)) {
      updateMinimum();
    }
  }

  synchronized void excludePod(String podName) throws IOException, InterruptedException {
    if (countedNamesByUid == null || countedNamesByUid.containsValue(podName)) {
      updateMinimum();
    }
  }

  /** Does nothing if the operator has created no such budget. */
  private void updateMinimum() throws IOException, InterruptedException {
    Thread.sleep(MIN_UPDATE_INTERVAL.minusNanos(System.nanoTime() - updateNanos));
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
    Map<String, String> namesByUid = listPods(budget.at("/spec/selector/matchLabels"));
    updateNanos = System.nanoTime();
    long minimum = Math.max(0, namesByUid.size() - 1);
    if (budget.at("/spec/minAvailable").asLong(-1) != minimum) {
      budget.withObjectProperty("spec").put("minAvailable", minimum);
      client.send("PUT", path, budget);
    }
    countedNamesByUid = namesByUid;
  }

  private Map<String, String> listPods(JsonNode labels) throws IOException {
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
        .collect(
            Collectors.toMap(
                pod -> pod.at("/metadata/uid").asString(),
                pod -> pod.at("/metadata/name").asString()));
  }
}
