package dev.ebb.cli.provision;

import dev.ebb.cluster.system.ConfigurationException;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** How a node reaches the Kubernetes API, and where its pod runs. */
public final class KubernetesOptions {
  private static final String ZONE_LABEL = "topology.kubernetes.io/zone";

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
      description = "The pod's machine, whose zone label and name replace --zone.")
  private @Nullable String machineName;

  /** Returns the pod's {@code ZONE/MACHINE}, or nothing without {@code --kubernetes-node}. */
  public Optional<String> fetchZone() throws IOException {
    if (machineName == null) {
      return Optional.empty();
    }
    String path = "/api/v1/nodes/" + URLEncoder.encode(machineName, StandardCharsets.UTF_8);
    JsonNode labels = createClient().send("GET", path, null).at("/metadata/labels");
    return Optional.of(labels.path(ZONE_LABEL).asString("") + "/" + machineName);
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
