package dev.ebb.coordinator.consensus;

import dev.ebb.cluster.system.FileOperations;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.MD5FileUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Handles the failed transfers of snapshots. Ratis repeats one at once, into a new temporary
 * directory, and from the same file even if that is corrupt.
 */
final class SnapshotTransfers {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotTransfers.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration SNAPSHOT_TIMEOUT = Duration.ofSeconds(10);

  private SnapshotTransfers() {}

  /**
   * Deletes what earlier transfers have left on a follower, if {@code request} starts a new one.
   */
  static void prepareReceipt(RaftServer server, InstallSnapshotRequestProto request)
      throws IOException {
    RaftServer.Division division = server.getDivision(RatisConfig.GROUP_ID);
    Path directory = division.getRaftStorage().getStorageDir().getTmpDir().toPath();
    if (request.getSnapshotChunk().getRequestIndex() == 0 && Files.exists(directory)) {
      FileOperations.deleteRecursively(directory);
    }
  }

  /** Blocks the leader's sender until a retry is due, and replaces a corrupt snapshot meanwhile. */
  static void prepareRetry(RaftServer server, InstallSnapshotRequestProto failed)
      throws IOException {
    // The receiver compares the checksum at the last chunk.
    if (failed.getSnapshotChunk().getDone() && isSnapshotCorrupt(server)) {
      LOG.warn("Replacing the Raft snapshot, which does not match its checksum");
      server.snapshotManagement(
          SnapshotManagementRequest.newCreate(
              ClientId.randomId(),
              server.getId(),
              RatisConfig.GROUP_ID,
              /* callId= */ 0,
              SNAPSHOT_TIMEOUT.toMillis(),
              /* creationGap= */ 1));
    }
    try {
      Thread.sleep(RETRY_DELAY);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the wait before a snapshot's transfer was interrupted");
    }
  }

  private static boolean isSnapshotCorrupt(RaftServer server) throws IOException {
    SnapshotInfo snapshot =
        server.getDivision(RatisConfig.GROUP_ID).getStateMachine().getLatestSnapshot();
    FileInfo file = snapshot.getFiles().getFirst();
    return !MD5FileUtil.computeMd5ForFile(file.getPath().toFile()).equals(file.getFileDigest());
  }
}
