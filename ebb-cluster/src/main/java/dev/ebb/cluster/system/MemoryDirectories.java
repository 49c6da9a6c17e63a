package dev.ebb.cluster.system;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.time.Duration;
import java.util.UUID;

/**
 * Paths in a memory file system. They outlast a process, but no copy of a disk includes them, and a
 * reboot deletes them.
 */
public final class MemoryDirectories {
  public static final Path DEFAULT_ROOT = Path.of("/dev/shm");

  /** The files of deleted data directories would otherwise stay until the next reboot. */
  private static final Duration MAX_AGE = Duration.ofDays(7);

  private MemoryDirectories() {}

  /** Returns the path for {@code key} in this user's private directory {@code prefix}USER. */
  public static Path preparePath(Path root, String prefix, String key) throws IOException {
    UserPrincipal user = Files.getOwner(Path.of("/proc/self"));
    Path userDirectory =
        FileOperations.createPrivateDirectory(root.resolve(prefix + user.getName()));
    if (!Files.getOwner(userDirectory, LinkOption.NOFOLLOW_LINKS).equals(user)) {
      throw new IOException(userDirectory + " does not belong to " + user);
    }
    long expiryMs = System.currentTimeMillis() - MAX_AGE.toMillis();
    try (var paths =
        Files.newDirectoryStream(userDirectory, path -> path.toFile().lastModified() < expiryMs)) {
      for (Path expired : paths) {
        if (!expired.toString().endsWith(".tmp")) {
          deleteExpired(expired);
        }
      }
    }
    return userDirectory.resolve(
        UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8)).toString());
  }

  private static void deleteExpired(Path path) throws IOException {
    try {
      FileOperations.deleteRecursively(path);
    } catch (NoSuchFileException | UncheckedIOException _) {
      // Another process deletes it too.
    }
  }
}
