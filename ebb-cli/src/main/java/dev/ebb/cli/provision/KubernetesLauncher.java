package dev.ebb.cli.provision;

import dev.ebb.cluster.NodeId;
import java.io.IOException;
import java.net.HttpURLConnection;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Runs each worker as a pod made from a PodTemplate. A Deployment or StatefulSet would not do,
 * since it chooses by itself which pod to remove.
 */
record KubernetesLauncher(KubernetesClient client, String templateName) implements WorkerLauncher {
  @Override
  public void startWorker(NodeId node) throws IOException {
    ObjectNode pod = createPod(node);
    try {
      client.send("POST", "pods", pod);
    } catch (KubernetesClient.ApiException failure) {
      if (failure.statusCode != HttpURLConnection.HTTP_CONFLICT) {
        throw failure;
      }
      checkExistingPod(node);
    }
  }

  @Override
  public void stopWorker(NodeId node) throws IOException {
    try {
      client.send("DELETE", "pods/" + getPodName(node), null);
    } catch (KubernetesClient.ApiException failure) {
      if (failure.statusCode != HttpURLConnection.HTTP_NOT_FOUND) {
        throw failure;
      }
    }
  }

  private ObjectNode createPod(NodeId node) throws IOException {
    ObjectNode pod =
        client.send("GET", "podtemplates/" + templateName, null).withObjectProperty("template");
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

  /** Throws unless the pod will run, so that the leader retries once its name is free. */
  private void checkExistingPod(NodeId node) throws IOException {
    JsonNode pod = client.send("GET", "pods/" + getPodName(node), null);
    String phase = pod.path("status").path("phase").asString("");
    if (phase.equals("Failed") || phase.equals("Succeeded")) {
      stopWorker(node);
      throw new IOException("pod " + getPodName(node) + " had ended, and was deleted");
    }
    if (pod.path("metadata").has("deletionTimestamp")) {
      throw new IOException("pod " + getPodName(node) + " is still terminating");
    }
  }

  private String getPodName(NodeId node) {
    return templateName + "-" + node.value();
  }
}
