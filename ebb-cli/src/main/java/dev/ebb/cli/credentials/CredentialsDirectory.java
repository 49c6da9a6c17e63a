package dev.ebb.cli.credentials;

import dev.ebb.cluster.security.NodeCredentials;
import dev.ebb.cluster.security.Secrets;
import dev.ebb.cluster.security.Tls;
import dev.ebb.cluster.security.User;
import dev.ebb.cluster.system.ConfigurationException;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** A cluster's credentials: {@code node/}, and a directory for each user. Only the owner reads. */
record CredentialsDirectory(Path root) {
  /** Writes the nodes' secret, and {@code tlsFiles}, which maps file names to their content. */
  static CredentialsDirectory create(Path root, Map<String, String> tlsFiles) throws IOException {
    var directory = new CredentialsDirectory(root);
    Files.createDirectories(Objects.requireNonNullElse(root.toAbsolutePath().getParent(), root));
    writeDirectory(root, Map.of());
    var files = new HashMap<>(tlsFiles);
    files.put(NodeCredentials.SECRET_FILE, Secrets.createSecret() + "\n");
    files.put(NodeCredentials.USERS_FILE, "# NAME RIGHT,... TOKEN [GROUP,...]\n");
    writeDirectory(directory.getNodeDirectory(), files);
    return directory;
  }

  Path getNodeDirectory() {
    return root.resolve("node");
  }

  /** Lists {@code user} for the nodes, and returns the directory for its clients. */
  Path addUser(User user) throws IOException {
    NodeCredentials node = CredentialsOption.loadDirectory(getNodeDirectory());
    if (node.getUsers().stream().anyMatch(other -> other.name().equals(user.name()))) {
      throw new ConfigurationException("user '" + user.name() + "' already exists");
    }
    String authority =
        node.getTls().isPresent()
            ? Files.readString(getNodeDirectory().resolve(Tls.AUTHORITY_FILE))
            : null;
    Path userDirectory = root.resolve(user.name());
    writeDirectory(userDirectory, UserCredentials.formatFiles(user, authority));
    Path usersFile = getNodeDirectory().resolve(NodeCredentials.USERS_FILE);
    String separator = Files.readString(usersFile).endsWith("\n") ? "" : "\n";
    Files.writeString(usersFile, separator + user.formatLine(), StandardOpenOption.APPEND);
    return userDirectory;
  }

  private static void writeDirectory(Path directory, Map<String, String> files) throws IOException {
    try {
      Files.createDirectory(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    } catch (FileAlreadyExistsException failure) {
      throw new ConfigurationException(directory + " already exists", failure);
    }
    var ownerOnly =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    for (var file : files.entrySet()) {
      Files.writeString(
          Files.createFile(directory.resolve(file.getKey()), ownerOnly), file.getValue());
    }
  }
}
