package dev.ebb.coordinator.consensus;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.ObjectFormat;
import dev.ebb.cluster.system.FileOperations;
import dev.ebb.cluster.system.MemoryDirectories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link LocalWitness} in a memory file system. The file outlasts the process, but no copy
 * of the disk includes it, and a reboot deletes it.
 */
final class WitnessFile {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessFile.class);
  private static final ObjectFormat<Content> FORMAT =
      new ObjectFormat<>("the Raft witness", 1, Content.class);

  record Content(@Nullable RaftPosition position, Map<NodeId, Long> tokens) {
    static final Content EMPTY = new Content(null, Map.of());
  }

  private final Path directory;
  private final String key;
  private @Nullable Path file;

  WitnessFile(RatisConfig config) {
    directory = config.memoryDirectory();
    key = config.self() + " " + config.directory().toAbsolutePath().normalize();
  }

  /** Opens the file, and returns what the previous process has left. */
  Content loadContent() {
    try {
      Path opened = MemoryDirectories.preparePath(directory, "ebb-raft-", key);
      file = opened;
      return Files.exists(opened) ? FORMAT.decode(Files.readAllBytes(opened)) : Content.EMPTY;
    } catch (IOException failure) {
      logFailure(failure);
      return Content.EMPTY;
    }
  }

  /** Leaves {@code content} or no file, since an outdated one would confirm an old disk. */
  void storeContent(Content content) {
    Path target = file;
    if (target == null) {
      return;
    }
    try {
      FileOperations.writeAtomically(target, FORMAT.encode(content));
    } catch (IOException failure) {
      logFailure(failure);
      if (!target.toFile().delete() && Files.exists(target)) {
        throw new UncheckedIOException("cannot write or delete " + target, failure);
      }
      file = null;
    }
  }

  private void logFailure(IOException failure) {
    LOG.warn(
        "Cannot keep the Raft position in {}, so the next start needs the other coordinators: {}",
        directory,
        failure.toString());
  }
}
