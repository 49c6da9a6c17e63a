package dev.ebb.coordinator.consensus;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.system.FileOperations;
import dev.ebb.cluster.system.PendingWrites;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/**
 * Hands Ratis's calls to the replica on its loop. Ratis's thread waits for each, so what Ratis
 * takes for applied is applied.
 */
final class RatisStateMachine extends BaseStateMachine {
  final GenerationFile generationFile;

  private final EventLoop loop;
  private final Consensus.Replica replica;
  private final LocalWitness witness;
  private final Runnable onRoleChanged;
  private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
  private final CompletableFuture<Void> detached = new CompletableFuture<>();
  private final PendingWrites snapshotWrites = new PendingWrites();
  private volatile @Nullable SnapshotInfo latestSnapshot;
  private volatile @Nullable Throwable logFailure;
  private volatile @Nullable IOException snapshotFailure;
  private volatile long appliedGeneration;

  RatisStateMachine(
      EventLoop loop,
      Consensus.Replica replica,
      LocalWitness witness,
      GenerationFile generationFile,
      Runnable onRoleChanged) {
    this.generationFile = generationFile;
    this.loop = loop;
    this.replica = replica;
    this.witness = witness;
    this.onRoleChanged = onRoleChanged;
  }

  /** Stops calling the replica, so that Ratis can shut down without the loop. */
  void detach() {
    detached.complete(null);
  }

  /** Returns the first failure of the log, after which Ratis refuses every write for good. */
  @Nullable Throwable getLogFailure() {
    return logFailure;
  }

  /** Returns why the latest snapshot was not written. Ratis retries it after each entry. */
  @Nullable IOException getSnapshotFailure() {
    return snapshotFailure;
  }

  /** No entry is applied while a snapshot is being written. */
  OptionalLong findSnapshotWrite() {
    return snapshotWrites.findOldestWrite();
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto failedEntry) {
    if (logFailure == null) {
      logFailure = cause;
    }
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, groupId, raftStorage);
    storage.init(raftStorage);
    restoreLatestSnapshot();
  }

  /** Ratis calls this for every chunk of a snapshot that it installs. */
  @Override
  public void pause() {
    if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
      getLifeCycle().transition(LifeCycle.State.PAUSED);
    }
  }

  /** Loads a snapshot from the leader. */
  @Override
  public void reinitialize() throws IOException {
    restoreLatestSnapshot();
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }

  /** Ratis asks at every append, and the storage lists its directory while it has no snapshot. */
  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return latestSnapshot;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto logEntry = transaction.getLogEntry();
    // A leader counts its own copy toward a commit, without a message.
    witness.recordPosition(new RaftPosition(logEntry.getTerm(), TermIndex.valueOf(logEntry)));
    byte[] entry = logEntry.getStateMachineLogEntry().getLogData().toByteArray();
    Optional<byte[]> result = callOnLoop(() -> replica.apply(entry));
    try {
      generationFile.recordGeneration(appliedGeneration);
    } catch (IOException failure) {
      notifyLogFailed(failure, logEntry);
      detach();
      return CompletableFuture.failedFuture(failure);
    }
    updateLastAppliedTermIndex(logEntry.getTerm(), logEntry.getIndex());
    return CompletableFuture.completedFuture(
        result.map(bytes -> Message.valueOf(ByteString.copyFrom(bytes))).orElse(Message.EMPTY));
  }

  @Override
  public long takeSnapshot() throws IOException {
    TermIndex position = getLastAppliedTermIndex();
    Optional<byte[]> snapshot = callOnLoop(replica::createSnapshot);
    if (snapshot.isEmpty()) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    File file = storage.getSnapshotFile(position.getTerm(), position.getIndex());
    try {
      snapshotWrites.runWrite(() -> writeSnapshot(file, position, snapshot.get()));
    } catch (IOException e) {
      boolean isRepeated = snapshotFailure != null;
      snapshotFailure = e;
      // Each retry has another name, so the remains would fill the disk.
      Files.deleteIfExists(Path.of(file + ".tmp"));
      Files.deleteIfExists(file.toPath());
      Files.deleteIfExists(MD5FileUtil.getDigestFileForFile(file).toPath());
      if (isRepeated) {
        return RaftLog.INVALID_LOG_INDEX; // Ratis would log an error after each entry.
      }
      throw e;
    }
    snapshotFailure = null;
    return position.getIndex();
  }

  private void writeSnapshot(File file, TermIndex position, byte[] snapshot) throws IOException {
    // Ratis's AtomicFileOutputStream makes a system call per byte, and no entry is applied
    // meanwhile.
    FileOperations.writeAtomically(file.toPath(), snapshot);
    MD5Hash checksum = MD5FileUtil.computeMd5ForFile(file);
    MD5FileUtil.saveMD5File(file, checksum);
    // Ratis purges the log next, so the file's name must be durable too.
    FileOperations.syncFile(file.getParentFile().toPath());
    latestSnapshot =
        storage.updateLatestSnapshot(
            new SingleFileSnapshotInfo(new FileInfo(file.toPath(), checksum), position));
  }

  @Override
  public void notifyLeaderChanged(RaftGroupMemberId member, @Nullable RaftPeerId leader) {
    onRoleChanged.run();
  }

  @Override
  public void notifyConfigurationChanged(
      long term, long index, RaftConfigurationProto configuration) {
    onRoleChanged.run();
  }

  @Override
  public void notifyLeaderReady() {
    onRoleChanged.run();
  }

  private void restoreLatestSnapshot() throws IOException {
    getLifeCycle().transition(LifeCycle.State.STARTING);
    SingleFileSnapshotInfo latest = storage.loadLatestSnapshot();
    if (latest != null) {
      // Ratis writes the leader's snapshot without a sync, perhaps just before this member's start.
      Path file = latest.getFile().getPath();
      FileOperations.syncFile(file);
      FileOperations.syncFile(file.resolveSibling("."));
      FileOperations.syncFile(file.resolveSibling("..")); // Ratis has renamed the whole directory.
      byte[] snapshot = Files.readAllBytes(file);
      callOnLoop(
          () -> {
            replica.restoreSnapshot(snapshot);
            return snapshot;
          });
      setLastAppliedTermIndex(latest.getTermIndex());
      latestSnapshot = latest;
      snapshotFailure = null;
    }
    generationFile.recordGeneration(appliedGeneration);
    getLifeCycle().transition(LifeCycle.State.RUNNING);
  }

  /** Returns the result of {@code call}, or nothing once detached. */
  private Optional<byte[]> callOnLoop(Supplier<byte[]> call) {
    var result = new CompletableFuture<byte[]>();
    if (!detached.isDone()) {
      loop.execute(
          () -> {
            if (!detached.isDone()) {
              byte[] bytes = call.get();
              appliedGeneration = replica.getGeneration();
              result.complete(bytes);
            }
          });
      CompletableFuture.anyOf(result, detached).join();
    }
    return result.isDone() ? Optional.of(result.join()) : Optional.empty();
  }
}
