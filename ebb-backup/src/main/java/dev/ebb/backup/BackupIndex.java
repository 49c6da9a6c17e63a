package dev.ebb.backup;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.ObjectFormat;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.metadata.ClusterDescription;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * The object that completes a backup. It names the manifests and the pipeline's files by their
 * hashes, and the manifests have the checksums of the runs, so it identifies every byte.
 */
public record BackupIndex(
    ClusterDescription cluster, List<String> contentHashes, Map<TaskId, String> manifestHashes) {
  static final String NAME = "backup.index";
  private static final ObjectFormat<BackupIndex> FORMAT =
      new ObjectFormat<>(NAME, 2, BackupIndex.class);

  /** Returns whether {@code backup} is complete, and only the frozen engine can restore it. */
  public static boolean needsMigration(ObjectStore backup) throws IOException {
    return backup.isInitialized()
        && ObjectFormat.readVersion(backup, NAME).stream().anyMatch(FORMAT::isBelowMinLevel);
  }

  static BackupIndex readIndex(ObjectStore backup) throws IOException {
    try {
      return FORMAT.decode(backup.get(NAME));
    } catch (NoSuchFileException e) {
      throw new IOException("there is no complete backup: " + e.getFile() + " does not exist", e);
    }
  }

  /** Returns false if a concurrent backup has written its index first. */
  boolean tryWriteIndex(ObjectStore backup) throws IOException {
    byte[] content = FORMAT.encode(this);
    return Arrays.equals(backup.putIfAbsent(NAME, content), content);
  }
}
