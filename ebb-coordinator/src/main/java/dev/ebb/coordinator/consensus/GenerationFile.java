package dev.ebb.coordinator.consensus;

import dev.ebb.cluster.io.ObjectFormat;
import dev.ebb.cluster.system.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the highest {@link Consensus.Replica#getGeneration} that a Raft directory has reached. A
 * starting member needs it before Ratis applies any entry. Any thread may call it.
 */
final class GenerationFile {
  /** That of a log whose entries have created no cluster. */
  static final long NO_CLUSTER = 0;

  private static final Logger LOG = LoggerFactory.getLogger(GenerationFile.class);
  private static final ObjectFormat<Content> FORMAT =
      new ObjectFormat<>("the Raft generation", 1, Content.class);

  private record Content(long generation) {}

  private final Path file;

  /** Earlier releases wrote no file, so a log without one has the first generation. */
  private volatile long generation = NO_CLUSTER + 1;

  private boolean isNew;

  GenerationFile(Path directory) {
    file = directory.resolve("generation");
  }

  /** Call it before Ratis starts, which creates the group's directory. */
  synchronized void loadGeneration() {
    isNew = !Files.exists(file.resolveSibling(RatisConfig.GROUP_ID.getUuid().toString()));
    try {
      if (isNew) {
        generation = NO_CLUSTER;
      } else if (Files.exists(file)) {
        generation = FORMAT.decode(Files.readAllBytes(file)).generation();
      }
    } catch (IOException failure) {
      LOG.warn("Assuming generation {} for {}: {}", generation, file, failure.toString());
    }
  }

  long getGeneration() {
    return generation;
  }

  /** Stores {@code reached} durably if it is higher, or the first of a new directory. */
  synchronized void recordGeneration(long reached) throws IOException {
    if (isNew || reached > generation) {
      FileOperations.writeAtomically(file, FORMAT.encode(new Content(reached)));
      generation = reached;
      isNew = false;
    }
  }
}
