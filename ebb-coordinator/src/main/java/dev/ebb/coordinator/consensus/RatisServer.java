package dev.ebb.coordinator.consensus;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.system.FileOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.ServerRpcProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** One run of Ratis, from its start until it is closed or has failed. */
final class RatisServer {
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(3);

  final RaftFloor floor = new RaftFloor();
  final RatisStateMachine stateMachine;
  final RaftServer raft;
  final RaftServer.Division division;

  private final RatisConfig config;
  private final LocalWitness witness;
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong nextCallId = new AtomicLong();
  private volatile boolean wasProbedAlone;
  private long floorGeneration = GenerationFile.NO_CLUSTER;

  /** Starts Ratis from its files, and blocks for that. It takes part once its floor is set. */
  RatisServer(
      RatisConfig config,
      Address address,
      RatisStateMachine stateMachine,
      LocalWitness witness,
      Function<RaftServer, RaftServerRpc> rpcFactory)
      throws IOException {
    this.config = config;
    this.stateMachine = stateMachine;
    this.witness = witness;
    RaftDirectory.quarantineIfCorrupt(config);
    stateMachine.generationFile.loadGeneration();
    try {
      FileOperations.createPrivateDirectory(config.directory());
    } catch (IOException e) {
      throw new IOException("cannot start Raft in %s: %s".formatted(config.directory(), e), e);
    }
    var threadGroup = new RatisThreadGroup(stateMachine);
    raft =
        RaftServer.newBuilder()
            .setThreadGroup(threadGroup)
            .setServerId(RatisConfig.toPeerId(config.self()))
            .setGroup(config.createGroup(address))
            .setProperties(config.createProperties())
            .setParameters(
                GuardedTransport.createParameters(
                    floor, this::checkReceiver, this::recordPosition, rpcFactory))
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
    division = raft.getDivision(RatisConfig.GROUP_ID);
    threadGroup.setLog((RaftLogBase) division.getRaftLog());
  }

  /** Returns the members in the log: during a change, both the old and the new ones. */
  SortedMap<NodeId, Address> readMembers() {
    RaftConfiguration configuration = division.getRaftConf();
    var members = new TreeMap<NodeId, Address>();
    Stream.concat(
            configuration.getPreviousPeers().stream(), configuration.getCurrentPeers().stream())
        .forEach(
            peer -> members.put(RatisConfig.toNodeId(peer.getId()), config.resolveAddress(peer)));
    return members;
  }

  /** Returns the followers that have acknowledged the entry {@code index} to this leader. */
  Set<NodeId> listFollowersAt(long index) {
    // Ratis gives the ids and the indexes separately, in the same order.
    DivisionInfo info = division.getInfo();
    List<ServerRpcProto> followers = info.getRoleInfoProto().getLeaderInfo().getFollowerInfoList();
    long[] matchIndexes = info.getFollowerMatchIndices();
    if (matchIndexes == null || matchIndexes.length != followers.size()) {
      return Set.of();
    }
    return IntStream.range(0, matchIndexes.length)
        .filter(position -> matchIndexes[position] >= index)
        .mapToObj(
            position ->
                RatisConfig.toNodeId(RaftPeerId.valueOf(followers.get(position).getId().getId())))
        .collect(Collectors.toSet());
  }

  /** Derives the last entry as Ratis does for a candidate, which it is later compared with. */
  RaftPosition readPosition() {
    return toPosition(readEntry(division.getRaftLog()::getLastEntryTermIndex));
  }

  RaftPosition readSyncedPosition() {
    RaftLog log = division.getRaftLog();
    return toPosition(readEntry(() -> log.getTermIndex(log.getFlushIndex())));
  }

  CompletableFuture<RaftClientReply> submitEntry(byte[] entry) throws IOException {
    return raft.submitClientRequestAsync(
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(raft.getId())
            .setGroupId(RatisConfig.GROUP_ID)
            .setCallId(nextCallId.getAndIncrement())
            .setMessage(Message.valueOf(ByteString.copyFrom(entry)))
            .setType(RaftClientRequest.writeRequestType())
            .build());
  }

  CompletableFuture<RaftClientReply> transferLeadership(NodeId successor) throws IOException {
    return raft.transferLeadershipAsync(
        new TransferLeadershipRequest(
            clientId,
            raft.getId(),
            RatisConfig.GROUP_ID,
            nextCallId.getAndIncrement(),
            RatisConfig.toPeerId(successor),
            TRANSFER_TIMEOUT.toMillis()));
  }

  CompletableFuture<RaftClientReply> changeMembers(
      Map<NodeId, Address> expected, Map<NodeId, Address> members) throws IOException {
    var arguments =
        SetConfigurationRequest.Arguments.newBuilder()
            .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
            .setServersInCurrentConf(RatisConfig.toPeers(expected))
            .setServersInNewConf(RatisConfig.toPeers(members))
            .build();
    return raft.setConfigurationAsync(
        new SetConfigurationRequest(
            clientId, raft.getId(), RatisConfig.GROUP_ID, nextCallId.getAndIncrement(), arguments));
  }

  /** Blocks until Ratis has stopped. */
  void stop() {
    stateMachine.detach();
    floor.revokePosition();
    try {
      raft.close();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot close the Raft log in " + config.directory(), e);
    }
  }

  /** Ends the probe, in which {@code probed} was the most current log's configuration. */
  void setFloor(RaftPosition position, PeerProbe.Configuration probed) {
    wasProbedAlone = probed.members().keySet().equals(Set.of(config.self()));
    if (!readPosition().hasEntries()) {
      floorGeneration = probed.generation();
    }
    floor.setPosition(position);
  }

  /** A log that was empty has the generation of its floor, also before it has caught up. */
  long getGeneration() {
    return Math.max(floorGeneration, stateMachine.generationFile.getGeneration());
  }

  /** A sole member elects itself, so its log may contradict that of a group which has grown. */
  private void checkReceiver() throws IOException {
    if (wasProbedAlone && readMembers().size() == 1) {
      throw new IOException(
          config.self()
              + " takes itself for the only coordinator; if it is not, start it with the present"
              + " --coordinators and an empty --data");
    }
  }

  private void recordPosition() throws IOException {
    if (floor.getPosition() == null) {
      throw new IOException(config.self() + " has no floor");
    }
    RaftPosition synced = readSyncedPosition();
    if (stateMachine.getLogFailure() != null) {
      throw new IOException("the Raft log has failed", stateMachine.getLogFailure());
    }
    witness.recordPosition(synced);
  }

  private RaftPosition toPosition(@Nullable TermIndex entry) {
    SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
    TermIndex snapshotEntry = snapshot == null ? TermIndex.INITIAL_VALUE : snapshot.getTermIndex();
    return new RaftPosition(
        division.getInfo().getCurrentTerm(), entry == null ? snapshotEntry : entry);
  }

  /**
   * Ratis closes its log on its own threads, as when a leader's write fails. The result is then an
   * upper bound of the last synced entry.
   */
  private @Nullable TermIndex readEntry(Supplier<@Nullable TermIndex> logReader) {
    try {
      TermIndex entry = logReader.get();
      // A close during the read has emptied the log's cache.
      ((RaftLogBase) division.getRaftLog()).checkLogState();
      return entry;
    } catch (IllegalStateException logClosed) {
      stateMachine.notifyLogFailed(logClosed, null);
      return TermIndex.valueOf(
          division.getInfo().getCurrentTerm(), division.getRaftLog().getFlushIndex());
    }
  }
}
