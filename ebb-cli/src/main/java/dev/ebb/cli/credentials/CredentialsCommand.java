package dev.ebb.cli.credentials;

import dev.ebb.cluster.security.Right;
import dev.ebb.cluster.security.Secrets;
import dev.ebb.cluster.security.User;
import dev.ebb.cluster.system.ConfigurationException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ebb credentials}. */
@Command(name = "credentials", description = "Create a cluster's credentials, or add a user.")
public final class CredentialsCommand {
  static final class TlsChoice {
    @Option(
        names = "--hosts",
        paramLabel = "HOST",
        split = ",",
        required = true,
        description = "Use TLS, with a new certificate for these names or addresses.")
    private @Nullable List<String> hosts;

    @Option(
        names = "--tls-files",
        paramLabel = "DIR",
        required = true,
        description = "Use TLS, with this directory's tls.key, tls.crt and ca.crt.")
    private @Nullable Path tlsDirectory;

    @Option(names = "--no-tls", required = true, description = "Authenticate, but do not encrypt.")
    boolean isTlsOff;
  }

  @Command(name = "create", description = "Write the nodes' credentials, and those of four users.")
  void createCredentials(
      @Parameters(paramLabel = "DIR", description = "A directory that does not exist.") Path root,
      @ArgGroup(multiplicity = "1") TlsChoice tls)
      throws IOException, InterruptedException {
    Map<String, String> tlsFiles = Map.of();
    if (tls.hosts != null) {
      tlsFiles = TlsFiles.createSelfSigned(tls.hosts);
    } else if (tls.tlsDirectory != null) {
      tlsFiles = TlsFiles.readFiles(tls.tlsDirectory);
    }
    var directory = CredentialsDirectory.create(root, tlsFiles);
    System.out.println(directory.getNodeDirectory() + ": for every node");
    addUser(directory, "admin", Right.GRANTABLE, List.of());
    addUser(directory, "producer", List.of(Right.PRODUCE), List.of());
    addUser(directory, "consumer", List.of(Right.CONSUME), List.of());
    addUser(directory, "monitor", List.of(Right.MONITOR), List.of());
  }

  @Command(name = "add-user", description = "Add a user, whom nodes accept after their restart.")
  void addUser(
      @Parameters(paramLabel = "DIR", description = "The directory of 'create'.") Path root,
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "RIGHT,...", description = "produce, consume, monitor, administer.")
          String rights,
      @Option(
              names = "--groups",
              paramLabel = "GROUP",
              split = ",",
              description =
                  "Other users' consumer groups that it may use. A final * is a wildcard.")
          @Nullable List<String> groups)
      throws IOException {
    try {
      addUser(
          new CredentialsDirectory(root),
          name,
          Right.parseList(rights),
          Objects.requireNonNullElse(groups, List.of()));
    } catch (IllegalArgumentException failure) {
      throw new ConfigurationException(String.valueOf(failure.getMessage()), failure);
    }
  }

  private static void addUser(
      CredentialsDirectory directory, String name, Collection<Right> rights, List<String> groups)
      throws IOException {
    var user = new User(name, Set.copyOf(rights), Secrets.createSecret(), groups);
    System.out.println(directory.addUser(user) + ": may " + user.rights());
  }
}
