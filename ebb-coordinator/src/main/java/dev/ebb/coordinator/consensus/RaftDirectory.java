package dev.ebb.coordinator.consensus;

import dev.ebb.cluster.system.FileOperations;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Properties;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.MD5FileUtil;
import org.apache.ratis.util.SizeInBytes;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks Ratis's files before it starts. Ratis installs a leader's snapshot by two renames, and
 * purges the log before that snapshot is synced, so a power loss can leave files that it cannot
 * start from. The {@link RaftFloor} makes it safe to start empty instead.
 *
 * <p>Ratis also renames a temporary file whose write has failed over the real one. Full disks can
 * do that to all members at once, so such a file must not cost the log.
 */
final class RaftDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(RaftDirectory.class);
  private static final String METADATA_FILE = "raft-meta";
  private static final String CONFIGURATION_FILE = "raft-meta.conf";
  private static final String BOOTSTRAP_FILE = "raft-meta.bootstrap";
  private static final String LOCK_FILE = "in_use.lock";

  private RaftDirectory() {}

  /** Renames a corrupt directory, or throws if no other coordinator has a copy of its content. */
  static void quarantineIfCorrupt(RatisConfig config) throws IOException {
    Path directory = config.directory();
    if (!Files.isDirectory(directory)) {
      return;
    }
    List<Path> files;
    try (var paths = Files.walk(directory)) {
      files = paths.filter(Files::isRegularFile).toList();
    }
    deleteReplaceableFiles(files);
    Path metadataFile;
    long lastEntryTerm;
    try {
      metadataFile = findMetadata(files);
      lastEntryTerm = verifyLog(files, verifyLatestSnapshot(files));
    } catch (FileSystemException | FileNotFoundException inaccessible) {
      throw inaccessible;
    } catch (IOException corruption) {
      if (config.coordinators().getAddresses().size() == 1) {
        throw corruption;
      }
      renameDirectory(directory, ".corrupt", corruption.toString());
      return;
    }
    if (metadataFile != null && readTerm(metadataFile) < lastEntryTerm) {
      // Ratis renames this file without a sync of its directory, so it can be older than the log.
      // The repair makes it an old disk, whose later terms and votes the floor replaces.
      FileOperations.writeAtomically(metadataFile, "term=" + lastEntryTerm + "\nvotedFor=\n");
      LOG.warn("Replaced the damaged {}, with term {}", metadataFile, lastEntryTerm);
    }
  }

  /** Appends {@code suffix} to the name of {@code directory}, so that Ratis starts empty. */
  static void renameDirectory(Path directory, String suffix, String reason) throws IOException {
    Path target = Path.of(directory + suffix);
    LOG.warn("Moving {} to {}, and catching up: {}", directory, target, reason);
    if (Files.exists(target)) {
      FileOperations.deleteRecursively(target);
    }
    Files.move(directory, target);
  }

  /**
   * Ratis would refuse to start if its bootstrap file differed from the node's coordinator list.
   */
  private static void deleteReplaceableFiles(List<Path> files) throws IOException {
    for (Path file : files) {
      boolean isOptional =
          file.toString().endsWith(MD5FileUtil.MD5_SUFFIX) || file.endsWith(CONFIGURATION_FILE);
      if (file.endsWith(BOOTSTRAP_FILE) || (isOptional && Files.size(file) == 0)) {
        Files.delete(file);
      }
    }
  }

  /** Ratis stores its term and vote before any other file but its lock. */
  private static @Nullable Path findMetadata(List<Path> files) throws IOException {
    Path found = files.stream().filter(file -> file.endsWith(METADATA_FILE)).findAny().orElse(null);
    if (found == null
        && files.stream()
            .anyMatch(
                file -> !file.endsWith(LOCK_FILE) && !file.endsWith(METADATA_FILE + ".tmp"))) {
      throw new IOException(METADATA_FILE + " is missing");
    }
    return found;
  }

  /** Returns -1 if the file is invalid. */
  private static long readTerm(Path file) throws IOException {
    var metadata = new Properties();
    try (var content = Files.newInputStream(file)) {
      metadata.load(content);
    } catch (IllegalArgumentException _) {
      return -1;
    }
    String term = metadata.getProperty("term", "");
    return term.matches("\\d{1,18}") && metadata.containsKey("votedFor")
        ? Long.parseLong(term)
        : -1;
  }

  /** Returns the last entry in the latest snapshot. */
  private static TermIndex verifyLatestSnapshot(List<Path> files) throws IOException {
    File latest =
        files.stream()
            .map(Path::toFile)
            .filter(
                file ->
                    file.getParentFile()
                        .getName()
                        .equals(RaftStorageDirectory.STATE_MACHINE_DIR_NAME))
            .filter(
                file -> SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(file.getName()).matches())
            .max(Comparator.comparing(SimpleStateMachineStorage::getTermIndexFromSnapshotFile))
            .orElse(null);
    if (latest == null) {
      return TermIndex.valueOf(0, RaftLog.INVALID_LOG_INDEX);
    }
    // A member's own snapshot is synced before its checksum is written.
    MD5Hash checksum = MD5FileUtil.readStoredMd5ForFile(latest);
    if (checksum != null && !checksum.equals(MD5FileUtil.computeMd5ForFile(latest))) {
      throw new IOException("snapshot " + latest + " does not match its checksum " + checksum);
    }
    return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(latest);
  }

  /** Returns the highest term of the log and the snapshot. */
  private static long verifyLog(List<Path> files, TermIndex snapshot) throws IOException {
    List<LogSegmentPath> segments =
        files.stream()
            .map(LogSegmentPath::matchLogSegment)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
            .toList();
    long lastIndex = snapshot.getIndex();
    var terms = new LongSummaryStatistics();
    terms.accept(snapshot.getTerm());
    for (LogSegmentPath segment : segments) {
      File file = segment.getPath().toFile();
      boolean mayBeTorn = file.getName().startsWith("log_inprogress_");
      var indexes = new LongSummaryStatistics();
      LogSegment.readSegmentFile(
          file,
          segment.getStartEnd(),
          SizeInBytes.valueOf(RatisConfig.MAX_ENTRY_BYTES),
          mayBeTorn ? CorruptionPolicy.WARN_AND_RETURN : CorruptionPolicy.EXCEPTION,
          /* raftLogMetrics= */ null,
          entry -> {
            indexes.accept(entry.getIndex());
            terms.accept(entry.getTerm());
          });
      if (indexes.getCount() > 0 && indexes.getMin() > lastIndex + 1) {
        throw new IOException("no snapshot or segment has the Raft entry " + (lastIndex + 1));
      }
      lastIndex = Math.max(lastIndex, indexes.getMax());
    }
    return terms.getMax();
  }
}
