package dev.ebb.cli.credentials;

import dev.ebb.admin.http.AccessPolicy;
import dev.ebb.cluster.security.CertificateNames;
import dev.ebb.cluster.security.NodeCredentials;
import dev.ebb.cluster.security.Tls;
import dev.ebb.cluster.system.ConfigurationException;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The credentials of the nodes that a command starts. */
public final class CredentialsOption {
  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "The node directory of 'ebb credentials create'. Required beyond loopback.")
  private @Nullable Path directory;

  @Option(
      names = "--http-host",
      paramLabel = "NAME",
      split = ",",
      description = "Further host names by which browsers reach the HTTP port.")
  private List<String> httpHosts = new ArrayList<>();

  private @Nullable NodeCredentials credentials;

  static NodeCredentials loadDirectory(Path directory) {
    try {
      return NodeCredentials.load(directory);
    } catch (IOException | IllegalArgumentException failure) {
      throw new ConfigurationException(
          "invalid node credentials: " + failure.getMessage(), failure);
    }
  }

  public NodeCredentials getCredentials() {
    if (credentials == null) {
      credentials = directory == null ? NodeCredentials.NONE : loadDirectory(directory);
    }
    return credentials;
  }

  /** Throws if other machines could reach {@code bindAddress} without credentials. */
  public void checkBindAddress(InetAddress bindAddress) {
    if (!getCredentials().isAuthenticationRequired() && !bindAddress.isLoopbackAddress()) {
      throw new ConfigurationException(
          "--bind "
              + bindAddress.getHostAddress()
              + " is beyond loopback, so it needs --credentials (see 'ebb credentials create"
              + " --help')");
    }
  }

  /**
   * Throws if clients would refuse the certificate at {@code host}, which other nodes do not check.
   */
  public void checkAdvertisedHost(String host) {
    CertificateNames names = getCredentials().getTls().map(Tls::getCertificateNames).orElse(null);
    if (names != null && !names.coversHost(host)) {
      throw new ConfigurationException(
          ("clients would refuse this node, since its certificate is for %s, and not for '%s';"
                  + " change --advertise, or use a certificate with that name or a wildcard")
              .formatted(names.names(), host));
    }
  }

  public AccessPolicy createAccessPolicy(String advertisedHost) {
    var hostNames = new ArrayList<>(httpHosts);
    hostNames.add(advertisedHost);
    return new AccessPolicy(getCredentials(), hostNames);
  }
}
