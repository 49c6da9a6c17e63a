package dev.ebb.coordinator.consensus;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.system.FileOperations;
import dev.ebb.cluster.system.StallDetector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raft, by Apache Ratis, which uses threads and files of its own. A member does not trust its disk
 * to be current: at every start it probes the others for a {@link RaftFloor}. Ratis does not
 * recover from a failed write, so the member then starts it again from its files. That needs no
 * probe if they have every entry that the member has acknowledged.
 */
public final class RatisConsensus implements Consensus {
  /** Ratis does not announce every change of role, nor that it has stopped after an error. */
  private static final Duration ROLE_POLL_INTERVAL = Duration.ofMillis(200);

  private static final Logger LOG = LoggerFactory.getLogger(RatisConsensus.class);
  private static final Duration DISK_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RESTART_DELAY = Duration.ofSeconds(2);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(3);

  private final EventLoop loop;
  private final Network network;
  private final RatisConfig config;
  private final ClusterIdentity identity;
  private final StallDetector diskStall = new StallDetector(DISK_TIMEOUT, ROLE_POLL_INTERVAL);
  private final StallDetector termStall = new StallDetector(DISK_TIMEOUT, ROLE_POLL_INTERVAL);
  private final ClientId clientId = ClientId.randomId();
  private volatile @Nullable Server server;
  private volatile boolean isClosed;
  private Leadership leadership = Leadership.UNKNOWN;
  private @Nullable PeerProbe probe;
  private @Nullable Cancellable probeListener;
  private @Nullable EarlyElection earlyElection;
  private long nextCallId;

  /** Null unless Ratis has failed, and has not started again yet. */
  private @Nullable String failure;

  /** The replica's state before any entry, to which a restart without a snapshot returns. */
  private byte[] initialSnapshot = {};

  /** Null unless Ratis has failed after its probe, and has not started again yet. */
  private @Nullable FailedPosition failedPosition;

  /** The floor of a server that has failed, and its term with the last entry that it synced. */
  private record FailedPosition(RaftPosition floor, RaftPosition synced) {}

  private record Server(
      RaftServer raft,
      RaftServer.Division division,
      RatisStateMachine stateMachine,
      RaftFloor floor,
      Replica replica) {}

  public RatisConsensus(
      EventLoop loop, Network network, RatisConfig config, ClusterIdentity identity) {
    this.loop = loop;
    this.network = network;
    this.config = config;
    this.identity = identity;
  }

  @Override
  public CompletableFuture<Void> start(Replica replica) {
    initialSnapshot = replica.createSnapshot();
    return launchServer(replica).thenRun(this::pollRole);
  }

  @Override
  public int getMemberCount() {
    return config.peers().size();
  }

  @Override
  public Optional<String> describeWait() {
    Server running = server;
    if (failure != null) {
      return Optional.of(config.self() + " cannot write its Raft log: " + failure);
    }
    if (running == null || probe == null) {
      return Optional.empty();
    }
    if (diskStall.isStalled()) {
      return Optional.of(config.self() + " waits for its disk to store the Raft log");
    }
    IOException snapshotFailure = running.stateMachine().getSnapshotFailure();
    if (snapshotFailure != null) {
      return Optional.of(config.self() + " cannot write its Raft snapshot: " + snapshotFailure);
    }
    RaftPosition floorPosition = running.floor().getPosition();
    if (floorPosition == null) {
      return Optional.of(config.self() + " does not vote: " + probe.describeWait());
    }
    return readPosition(running).isLogBehind(floorPosition)
        ? Optional.of(
            config.self() + " votes only for a log that reaches " + floorPosition.getLastEntry())
        : Optional.empty();
  }

  @Override
  public CompletableFuture<byte[]> propose(byte[] entry) {
    Server running = server;
    if (running == null) {
      return CompletableFuture.failedFuture(new IOException("Raft is not running"));
    }
    RaftServer raft = running.raft();
    var request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(raft.getId())
            .setGroupId(RatisConfig.GROUP_ID)
            .setCallId(nextCallId++)
            .setMessage(Message.valueOf(ByteString.copyFrom(entry)))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    try {
      return raft.submitClientRequestAsync(request).thenApply(this::extractResult);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public CompletableFuture<Void> transferLeadership(NodeId successor) {
    Server running = server;
    if (running == null) {
      return CompletableFuture.failedFuture(new IOException("Raft is not running"));
    }
    RaftServer raft = running.raft();
    var request =
        new TransferLeadershipRequest(
            clientId,
            raft.getId(),
            RatisConfig.GROUP_ID,
            nextCallId++,
            RatisConfig.toPeerId(successor),
            TRANSFER_TIMEOUT.toMillis());
    return loop.offload(() -> raft.transferLeadership(request)).thenAccept(this::checkSuccess);
  }

  /** Blocks until Ratis has stopped. Any thread may call it. */
  @Override
  public void close() {
    isClosed = true;
    loop.execute(this::stopProbe);
    Server running = server;
    if (running != null) {
      loop.execute(() -> watchLeader(running, null));
      stopServer(running);
    }
  }

  private void stopServer(Server running) {
    running.stateMachine().detach();
    try {
      running.raft().close();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot close the Raft log in " + config.directory(), e);
    }
  }

  private CompletableFuture<Void> launchServer(Replica replica) {
    return loop.offload(() -> startServer(replica))
        .thenAccept(
            started -> {
              server = started;
              if (isClosed) {
                close();
              } else {
                loop.execute(() -> startProbe(started));
              }
            });
  }

  private void restartServer(Server failed, String reason) {
    LOG.error("Restarting Raft in {}: {}", config.directory(), reason);
    failure = reason;
    failed.stateMachine().detach();
    failedPosition = revokeFloor(failed);
    stopProbe();
    publishLeadership(failed, Leadership.UNKNOWN);
    server = null;
    loop.whenSucceeded(
        loop.offload(
            () -> {
              stopServer(failed);
              return failed.replica();
            }),
        this::scheduleLaunch);
  }

  private static @Nullable FailedPosition revokeFloor(Server failed) {
    RaftPosition floor = failed.floor().revokePosition();
    return floor == null ? null : new FailedPosition(floor, readSyncedPosition(failed));
  }

  private static RaftPosition readSyncedPosition(Server running) {
    RaftLog log = running.division().getRaftLog();
    TermIndex syncedEntry = readEntry(running, () -> log.getTermIndex(log.getFlushIndex()));
    RaftPosition last = readPosition(running);
    return syncedEntry == null ? last : new RaftPosition(last.term(), syncedEntry);
  }

  private void scheduleLaunch(Replica replica) {
    loop.schedule(
        RESTART_DELAY,
        () -> {
          if (isClosed) {
            return;
          }
          replica.restoreSnapshot(initialSnapshot);
          loop.whenComplete(
              launchServer(replica),
              _ -> {},
              cause -> {
                failure = cause.toString();
                scheduleLaunch(replica);
              });
        });
  }

  private Server startServer(Replica replica) throws IOException {
    RaftDirectory.quarantineIfCorrupt(config);
    try {
      FileOperations.createPrivateDirectory(config.directory());
    } catch (IOException e) {
      throw new IOException("cannot start Raft in %s: %s".formatted(config.directory(), e), e);
    }
    var floor = new RaftFloor();
    var stateMachine = new RatisStateMachine(loop, replica, () -> loop.execute(this::publishRole));
    var threadGroup = new RatisThreadGroup(stateMachine);
    RaftServer raft =
        RaftServer.newBuilder()
            .setThreadGroup(threadGroup)
            .setServerId(RatisConfig.toPeerId(config.self()))
            .setGroup(config.createGroup())
            .setProperties(config.createProperties())
            .setParameters(GuardedTransport.createParameters(floor, this::createRpc))
            .setStateMachine(stateMachine)
            .setOption(RaftStorage.StartupOption.RECOVER)
            .build();
    try {
      raft.start();
    } catch (IOException | CompletionException e) {
      stateMachine.detach();
      raft.close();
      throw new IOException(
          "cannot start Raft in %s: %s".formatted(config.directory(), e.getCause()), e);
    }
    RaftServer.Division division = raft.getDivision(RatisConfig.GROUP_ID);
    threadGroup.setLog((RaftLogBase) division.getRaftLog());
    return new Server(raft, division, stateMachine, floor, replica);
  }

  private NetworkRaftRpc createRpc(RaftServer raft) {
    return new NetworkRaftRpc(
        network,
        config.getOtherNodeAddresses(),
        raft,
        diskStall::isStalled,
        cause ->
            loop.execute(
                () -> {
                  throw new IllegalStateException("the Raft transport failed", cause);
                }));
  }

  private void startProbe(Server running) {
    failure = null;
    probeListener =
        network.listen(
            ProbeMessage.PROTOCOL,
            loop,
            (connection, _) -> answerQuery(connection, running, readPosition(running)));
    if (failedPosition != null && !readPosition(running).isLogBehind(failedPosition.synced())) {
      // A probe would wait for members that are down, although this one has forgotten nothing.
      running.floor().setPosition(failedPosition.floor().mergeWith(failedPosition.synced()));
    } else {
      probe =
          new PeerProbe(
              loop,
              network,
              config.getOtherNodeAddresses(),
              identity,
              running.floor()::setPosition);
    }
    failedPosition = null;
  }

  private void stopProbe() {
    if (probe != null && probeListener != null) {
      probe.close();
      probeListener.cancel();
    }
  }

  /** Reports only synced entries, since a floor that no log reaches would block all elections. */
  private void answerQuery(
      Connection<ProbeMessage> connection, Server running, RaftPosition queried) {
    if (isClosed || !running.equals(server) || !running.division().getInfo().isAlive()) {
      connection.close();
      return;
    }
    // Read first, since a leader may commit further entries until it steps down.
    boolean isLeader = running.division().getInfo().isLeader();
    RaftPosition synced = readSyncedPosition(running);
    if (isLeader && synced.isLogBehind(queried)) {
      // It may yet commit these entries with an acknowledgement from before the asker's restart.
      loop.schedule(ROLE_POLL_INTERVAL, () -> answerQuery(connection, running, queried));
      return;
    }
    RaftPosition floorPosition = running.floor().getPosition();
    RaftPosition position =
        synced.mergeWith(Objects.requireNonNullElse(floorPosition, RaftPosition.INITIAL));
    if (running.stateMachine().getLogFailure() != null) {
      connection.close(); // The position may be an upper bound that no log reaches.
      return;
    }
    connection.send(
        new ProbeMessage.Answer(
            config.self(),
            identity.getClusterId(),
            position,
            floorPosition != null,
            leadership.isLocal() && leadership.term() == position.term()));
  }

  /** Derives the last entry as Ratis does for a candidate, which it is later compared with. */
  private static RaftPosition readPosition(Server running) {
    TermIndex lastEntry =
        readEntry(running, running.division().getRaftLog()::getLastEntryTermIndex);
    if (lastEntry == null) {
      SnapshotInfo snapshot = running.stateMachine().getLatestSnapshot();
      lastEntry = snapshot == null ? TermIndex.INITIAL_VALUE : snapshot.getTermIndex();
    }
    return new RaftPosition(running.division().getInfo().getCurrentTerm(), lastEntry);
  }

  /**
   * Ratis closes its log on its own threads, as when a leader's write fails. The result is then an
   * upper bound of the last synced entry, which is exact on a leader.
   */
  private static @Nullable TermIndex readEntry(
      Server running, Supplier<@Nullable TermIndex> logReader) {
    try {
      TermIndex entry = logReader.get();
      // A close during the read has emptied the log's cache.
      ((RaftLogBase) running.division().getRaftLog()).checkLogState();
      return entry;
    } catch (IllegalStateException logClosed) {
      running.stateMachine().notifyLogFailed(logClosed, null);
      long flushIndex = running.division().getRaftLog().getFlushIndex();
      return TermIndex.valueOf(running.division().getInfo().getCurrentTerm(), flushIndex);
    }
  }

  private byte[] extractResult(RaftClientReply reply) {
    if (!reply.isSuccess() || isClosed) {
      throw new CompletionException("the proposal's outcome is unknown", reply.getException());
    }
    return reply.getMessage().getContent().toByteArray();
  }

  private void checkSuccess(RaftClientReply reply) {
    if (!reply.isSuccess()) {
      throw new CompletionException(reply.getException());
    }
  }

  private void watchLeader(Server running, @Nullable NodeId leader) {
    if (earlyElection != null) {
      earlyElection.close();
    }
    earlyElection =
        leader == null || leader.equals(config.self())
            ? null
            : new EarlyElection(loop, network, config, running.raft(), leader);
  }

  private void pollRole() {
    if (!isClosed) {
      loop.execute(this::publishRole);
      loop.execute(this::pollDisk);
      loop.schedule(ROLE_POLL_INTERVAL, this::pollRole);
    }
  }

  private void pollDisk() {
    Server running = server;
    if (running == null || isClosed) {
      diskStall.recordPoll(OptionalLong.empty());
      termStall.recordPoll(OptionalLong.empty());
      return;
    }
    RaftLog log = running.division().getRaftLog();
    long flushIndex = log.getFlushIndex();
    diskStall.recordPoll(
        readPosition(running).getLastEntry().getIndex() > flushIndex
            ? OptionalLong.of(flushIndex)
            : running.stateMachine().findSnapshotWrite());
    pollTerm(running);
  }

  /** Ratis only logs a failed write of its term and vote, and then stands for no election again. */
  private void pollTerm(Server running) {
    long term = running.division().getInfo().getCurrentTerm();
    try {
      // Ratis returns the result of its last successful write, and reads no file.
      long storedTerm = running.division().getRaftLog().loadMetadata().getTerm();
      termStall.recordPoll(storedTerm < term ? OptionalLong.of(storedTerm) : OptionalLong.empty());
      if (termStall.isStalled()) {
        restartServer(running, "the vote of term " + term + " was not stored");
      }
    } catch (IOException e) {
      restartServer(running, e.toString());
    }
  }

  private void publishRole() {
    Server running = server;
    if (running == null) {
      return;
    }
    DivisionInfo info = running.division().getInfo();
    boolean isAlive = info.isAlive();
    if (isClosed) {
      return;
    }
    Throwable logFailure = running.stateMachine().getLogFailure();
    if (!isAlive || logFailure != null) {
      restartServer(running, logFailure == null ? "the server has stopped" : logFailure.toString());
      return;
    }
    RaftPeerId leader = info.getLeaderId();
    publishLeadership(
        running,
        new Leadership(
            leader == null ? null : RatisConfig.toNodeId(leader),
            info.getCurrentTerm(),
            info.isLeaderReady()));
  }

  private void publishLeadership(Server running, Leadership current) {
    if (!current.equals(leadership)) {
      leadership = current;
      watchLeader(running, current.leader());
      running.replica().onLeadershipChanged(current);
    }
  }
}
