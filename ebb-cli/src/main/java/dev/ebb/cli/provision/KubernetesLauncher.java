package dev.ebb.cli.provision;

import dev.ebb.cluster.NodeId;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Runs each worker as a pod made from a PodTemplate. A Deployment or StatefulSet would not do,
 * since it chooses by itself which pod to remove.
 */
final class KubernetesLauncher implements WorkerLauncher {
  private static final String PODS = "pods";
  private static final String CLAIMS = "persistentvolumeclaims";

  private final KubernetesClient client;
  private final String templateName;
  private final DisruptionBudget budget;

  KubernetesLauncher(KubernetesClient client, String templateName) {
    this.client = client;
    this.templateName = templateName;
    budget = new DisruptionBudget(client, templateName);
  }

  @Override
  public void startWorker(NodeId node) throws IOException, InterruptedException {
    ObjectNode pod = createPod(node);
    List<ObjectNode> claims = extractClaims(pod);
    JsonNode currentPod = createIfAbsent(PODS, pod);
    String phase = currentPod.at("/status/phase").asString("");
    if (phase.equals("Failed") || phase.equals("Succeeded")) {
      deleteObject(PODS, currentPod);
      throw new IOException("pod " + getName(pod) + " had ended, and was deleted");
    }
    for (ObjectNode claim : claims) {
      createIfAbsent(CLAIMS, claim);
    }
    budget.includePod(currentPod.at("/metadata/uid").asString());
  }

  @Override
  public Call prepareStop(NodeId node) throws IOException {
    ObjectNode pod = createPod(node);
    Optional<JsonNode> currentPod = findObject(PODS, pod);
    var currentClaims = new ArrayList<JsonNode>();
    for (ObjectNode claim : extractClaims(pod)) {
      findObject(CLAIMS, claim).ifPresent(currentClaims::add);
    }
    return () -> {
      if (currentPod.isPresent()) {
        deleteObject(PODS, currentPod.get());
      }
      for (JsonNode claim : currentClaims) {
        deleteObject(CLAIMS, claim);
      }
      budget.excludePod(getName(pod));
    };
  }

  @Override
  public boolean isStopping(NodeId node) throws IOException {
    ObjectNode pod = createPod(node);
    for (ObjectNode claim : extractClaims(pod)) {
      if (isTerminating(CLAIMS, claim)) {
        return true;
      }
    }
    return isTerminating(PODS, pod);
  }

  private ObjectNode createPod(NodeId node) throws IOException {
    JsonNode template = client.send("GET", "podtemplates/" + templateName, null);
    ObjectNode pod = template.withObjectProperty("template");
    // "kubectl drain" evicts only pods that have a controller.
    pod.withObjectProperty("metadata")
        .withArrayProperty("ownerReferences")
        .addObject()
        .put("apiVersion", "v1")
        .put("kind", "PodTemplate")
        .put("name", templateName)
        .put("uid", template.at("/metadata/uid").asString())
        .put("controller", true);
    pod.put("apiVersion", "v1").put("kind", "Pod");
    pod.withObjectProperty("metadata").put("name", getPodName(node));
    pod.withObjectProperty("spec").put("hostname", getPodName(node)); // It needs a DNS record.
    for (JsonNode container : pod.path("spec").path("containers")) {
      container
          .withArrayProperty("env")
          .insertObject(0)
          .put("name", "EBB_NODE_ID")
          .put("value", Integer.toString(node.value()));
    }
    return pod;
  }

  /**
   * Replaces the pod's ephemeral volumes by claims, and returns those. The log must outlast a pod
   * that is deleted together with those of its other replicas.
   */
  private static List<ObjectNode> extractClaims(ObjectNode pod) {
    var claims = new ArrayList<ObjectNode>();
    for (JsonNode each : pod.at("/spec/volumes")) {
      if (each instanceof ObjectNode volume
          && volume.at("/ephemeral/volumeClaimTemplate") instanceof ObjectNode claim) {
        String name = getName(pod) + "-" + volume.path("name").asString();
        claim.put("apiVersion", "v1").put("kind", "PersistentVolumeClaim");
        claim.withObjectProperty("metadata").put("name", name);
        volume.remove("ephemeral");
        volume.putObject("persistentVolumeClaim").put("claimName", name);
        claims.add(claim);
      }
    }
    return claims;
  }

  /** Throws while an earlier object has the name, so that the leader retries. */
  private JsonNode createIfAbsent(String collection, ObjectNode object) throws IOException {
    try {
      return client.send("POST", collection, object);
    } catch (KubernetesClient.ApiException failure) {
      if (failure.statusCode != HttpURLConnection.HTTP_CONFLICT) {
        throw failure;
      }
    }
    JsonNode existing = client.send("GET", collection + "/" + getName(object), null);
    if (isTerminating(existing)) {
      String kind = object.path("kind").asString().toLowerCase(Locale.ROOT);
      throw new IOException(kind + " " + getName(object) + " is still terminating");
    }
    return existing;
  }

  private boolean isTerminating(String collection, ObjectNode object) throws IOException {
    return findObject(collection, object).filter(KubernetesLauncher::isTerminating).isPresent();
  }

  private static boolean isTerminating(JsonNode object) {
    return object.path("metadata").has("deletionTimestamp");
  }

  /** Leaves a later object of the same name in place. */
  private void deleteObject(String collection, JsonNode object) throws IOException {
    ObjectNode options = JsonNodeFactory.instance.objectNode();
    options.putObject("preconditions").set("uid", object.at("/metadata/uid"));
    try {
      client.send("DELETE", collection + "/" + getName(object), options);
    } catch (KubernetesClient.ApiException failure) {
      if (failure.statusCode != HttpURLConnection.HTTP_NOT_FOUND
          && failure.statusCode != HttpURLConnection.HTTP_CONFLICT) {
        throw failure;
      }
    }
  }

  private Optional<JsonNode> findObject(String collection, ObjectNode object) throws IOException {
    try {
      return Optional.of(client.send("GET", collection + "/" + getName(object), null));
    } catch (KubernetesClient.ApiException failure) {
      if (failure.statusCode != HttpURLConnection.HTTP_NOT_FOUND) {
        throw failure;
      }
      return Optional.empty();
    }
  }

  private static String getName(JsonNode object) {
    return object.at("/metadata/name").asString();
  }

  private String getPodName(NodeId node) {
    return templateName + "-" + node.value();
  }
}
