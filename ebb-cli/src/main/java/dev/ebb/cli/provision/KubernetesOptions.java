package dev.ebb.cli.provision;

import dev.ebb.cluster.system.ConfigurationException;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** How a node reaches the Kubernetes API, and where its pod runs. */
public final class KubernetesOptions {
  private static final String ZONE_LABEL = "topology.kubernetes.io/zone";

  /** How EKS, Karpenter, GKE and AKS label their spot machines. */
  private static final Map<String, String> SPOT_LABELS =
      Map.of(
          "eks.amazonaws.com/capacityType", "SPOT",
          "karpenter.sh/capacity-type", "spot",
          "cloud.google.com/gke-spot", "true",
          "cloud.google.com/gke-preemptible", "true",
          "kubernetes.azure.com/scalesetpriority", "spot");

  /** Where a pod runs. {@code zone} has the form {@code ZONE/MACHINE}. */
  public record Machine(String zone, boolean isPreemptible) {}

  @Option(
      names = "--kubernetes-url",
      paramLabel = "URL",
      description = "The API server. Default: ${DEFAULT-VALUE}.")
  private URI serverUrl = URI.create("https://kubernetes.default.svc");

  @Option(
      names = "--kubernetes-credentials",
      paramLabel = "DIR",
      description = "Has token, ca.crt and namespace. Default: the pod's service account.")
  private Path credentialsDirectory = Path.of("/var/run/secrets/kubernetes.io/serviceaccount");

  @Option(
      names = "--kubernetes-node",
      paramLabel = "NAME",
      description = "The pod's machine, whose name and labels set --zone and --preemptible.")
  private @Nullable String machineName;

  /** Returns the pod's machine, or nothing without {@code --kubernetes-node}. */
  public Optional<Machine> fetchMachine() throws IOException {
    if (machineName == null) {
      return Optional.empty();
    }
    String path = "/api/v1/nodes/" + URLEncoder.encode(machineName, StandardCharsets.UTF_8);
    JsonNode labels = createClient().send("GET", path, null).at("/metadata/labels");
    boolean isPreemptible =
        SPOT_LABELS.entrySet().stream()
            .anyMatch(label -> labels.path(label.getKey()).asString("").equals(label.getValue()));
    return Optional.of(
        new Machine(labels.path(ZONE_LABEL).asString("") + "/" + machineName, isPreemptible));
  }

  KubernetesClient createClient() {
    if (!"https".equals(serverUrl.getScheme())) {
      throw new ConfigurationException("--kubernetes-url " + serverUrl + " must use https");
    }
    try {
      return new KubernetesClient(serverUrl, credentialsDirectory);
    } catch (IOException | GeneralSecurityException failure) {
      throw new ConfigurationException(
          "cannot read --kubernetes-credentials " + credentialsDirectory + ": " + failure, failure);
    }
  }
}
