package dev.ebb.coordinator.consensus;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.system.StallDetector;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raft, by Apache Ratis, which uses threads and files of its own. A member does not trust its disk
 * to be current: at every start it probes the others for a {@link RaftFloor}. Ratis does not
 * recover from a failed write, so the member then starts it again from its files.
 */
public final class RatisConsensus implements Consensus {
  /** Ratis does not announce every change of role, nor that it has stopped after an error. */
  private static final Duration ROLE_POLL_INTERVAL = Duration.ofMillis(200);

  private static final Logger LOG = LoggerFactory.getLogger(RatisConsensus.class);
  private static final Duration DISK_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RESTART_DELAY = Duration.ofSeconds(2);
  private static final Duration CATCH_UP_POLL_INTERVAL = Duration.ofMillis(20);
  private static final int MAX_CATCH_UP_POLL_COUNT = 50;

  private final EventLoop loop;
  private final Network network;
  private final RatisConfig config;
  private final ClusterIdentity identity;
  private final StallDetector diskStall = new StallDetector(DISK_TIMEOUT, ROLE_POLL_INTERVAL);
  private final StallDetector termStall = new StallDetector(DISK_TIMEOUT, ROLE_POLL_INTERVAL);
  private final LocalWitness witness;
  private @Nullable Replica replica;
  private volatile @Nullable RatisServer server;
  private volatile boolean isClosed;
  private Leadership leadership = Leadership.UNKNOWN;
  private @Nullable PeerProbe probe;
  private @Nullable PeerMonitor monitor;
  private @Nullable Cancellable probeListener;
  private @Nullable EarlyElection earlyElection;
  private Map<NodeId, Address> publishedMembers = Map.of();

  /** Null unless Ratis has failed, and has not started again yet. */
  private @Nullable String failure;

  /** Why the next start of Ratis must discard the log, if it must. */
  private volatile @Nullable String discardReason;

  /** The replica's state before any entry, to which a restart without a snapshot returns. */
  private byte[] initialSnapshot = {};

  private interface RatisCall {
    CompletableFuture<RaftClientReply> sendRequest(RatisServer running) throws IOException;
  }

  public RatisConsensus(
      EventLoop loop, Network network, RatisConfig config, ClusterIdentity identity) {
    this.loop = loop;
    this.network = network;
    this.config = config;
    this.identity = identity;
    var witnessFile = new WitnessFile(config);
    witness =
        new LocalWitness(
            config.self(),
            witnessFile.loadContent(),
            witnessFile::storeContent,
            new SecureRandom());
  }

  @Override
  public CompletableFuture<Void> start(Replica replica) {
    this.replica = replica;
    initialSnapshot = replica.createSnapshot();
    return launchServer(replica).thenRun(this::pollRole);
  }

  @Override
  public SortedMap<NodeId, Address> getMembers() {
    RatisServer running = server;
    if (running == null || probe == null) {
      return config.coordinators().getAddresses();
    }
    RaftPosition floorPosition = running.floor.getPosition();
    return floorPosition == null || running.readPosition().isLogBehind(floorPosition)
        ? new TreeMap<>(probe.getMembers())
        : running.readMembers();
  }

  @Override
  public Optional<String> describeWait() {
    RatisServer running = server;
    if (discardReason != null) {
      return Optional.of(config.self() + " discards its Raft log: " + discardReason);
    }
    if (failure != null) {
      return Optional.of(config.self() + " cannot write its Raft log: " + failure);
    }
    if (running == null || probe == null) {
      return Optional.empty();
    }
    if (diskStall.isStalled()) {
      return Optional.of(config.self() + " waits for its disk to store the Raft log");
    }
    IOException snapshotFailure = running.stateMachine.getSnapshotFailure();
    if (snapshotFailure != null) {
      return Optional.of(config.self() + " cannot write its Raft snapshot: " + snapshotFailure);
    }
    RaftPosition floorPosition = running.floor.getPosition();
    if (floorPosition == null) {
      return Optional.of(config.self() + " does not vote: " + probe.describeWait());
    }
    if (!getMembers().containsKey(config.self())) {
      return Optional.of(
          "%s does not vote until 'ebb coordinators add %d'"
              .formatted(config.self(), config.self().value()));
    }
    return running.readPosition().isLogBehind(floorPosition)
        ? Optional.of(
            config.self() + " votes only for a log that reaches " + floorPosition.getLastEntry())
        : Optional.empty();
  }

  @Override
  public CompletableFuture<byte[]> propose(byte[] entry) {
    return callRatis(running -> running.submitEntry(entry))
        .thenApply(reply -> reply.getMessage().getContent().toByteArray());
  }

  @Override
  public CompletableFuture<Void> changeMembers(SortedMap<NodeId, Address> members) {
    SortedMap<NodeId, Address> expected = getMembers();
    return offloadCall(running -> running.changeMembers(expected, members));
  }

  @Override
  public CompletableFuture<Set<NodeId>> findCurrentFollowers(Set<NodeId> followers) {
    RatisServer running = server;
    if (running == null) {
      return CompletableFuture.failedFuture(new IOException("Raft is not running"));
    }
    var result = new CompletableFuture<Set<NodeId>>();
    pollFollowers(
        running,
        followers,
        running.division.getRaftLog().getLastCommittedIndex(),
        MAX_CATCH_UP_POLL_COUNT,
        result);
    return result;
  }

  @Override
  public CompletableFuture<Void> transferLeadership(NodeId successor) {
    return offloadCall(running -> running.transferLeadership(successor));
  }

  /** Blocks until Ratis has stopped. Any thread may call it. */
  @Override
  public void close() {
    isClosed = true;
    loop.execute(this::stopProbe);
    RatisServer running = server;
    if (running != null) {
      loop.execute(() -> watchLeader(running, null));
      running.stop();
    }
  }

  private void pollFollowers(
      RatisServer running,
      Set<NodeId> followers,
      long index,
      int remainingPollCount,
      CompletableFuture<Set<NodeId>> result) {
    var current = new TreeSet<>(followers);
    current.retainAll(running.listFollowersAt(index));
    if (current.size() == followers.size() || remainingPollCount == 0) {
      result.complete(current);
    } else {
      loop.schedule(
          CATCH_UP_POLL_INTERVAL,
          () -> pollFollowers(running, followers, index, remainingPollCount - 1, result));
    }
  }

  /** The future fails unless the reply is a success. The request's outcome is then unknown. */
  private CompletableFuture<RaftClientReply> callRatis(RatisCall call) {
    RatisServer running = server;
    if (running == null) {
      return CompletableFuture.failedFuture(new IOException("Raft is not running"));
    }
    try {
      return call.sendRequest(running).thenApply(this::requireSuccess);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private CompletableFuture<Void> offloadCall(RatisCall call) {
    return loop.offload(() -> callRatis(call).join()).thenAccept(_ -> {});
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

  private void restartServer(RatisServer failed, String reason) {
    LOG.error("Restarting Raft in {}: {}", config.directory(), reason);
    failure = reason;
    failed.stateMachine.detach();
    failed.floor.revokePosition();
    stopProbe();
    publishLeadership(failed, Leadership.UNKNOWN);
    server = null;
    loop.whenSucceeded(
        loop.offload(
            () -> {
              failed.stop();
              return Objects.requireNonNull(replica);
            }),
        this::scheduleLaunch);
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

  private RatisServer startServer(Replica replica) throws IOException {
    String reason = discardReason;
    if (reason != null) {
      RaftDirectory.renameDirectory(config.directory(), ".replaced", reason);
      discardReason = null;
    }
    var stateMachine =
        new RatisStateMachine(
            loop,
            replica,
            witness,
            new GenerationFile(config.directory()),
            () -> loop.execute(this::publishRole));
    return new RatisServer(config, network.getAddress(), stateMachine, witness, this::createRpc);
  }

  private NetworkRaftRpc createRpc(RaftServer raft) {
    return new NetworkRaftRpc(
        network,
        config::resolveAddress,
        raft,
        diskStall::isStalled,
        cause ->
            loop.execute(
                () -> {
                  throw new IllegalStateException("the Raft transport failed", cause);
                }));
  }

  private void startProbe(RatisServer running) {
    failure = null;
    probeListener =
        network.listen(
            ProbeMessage.PROTOCOL,
            loop,
            (connection, message) -> {
              if (message instanceof ProbeMessage.RegisterToken(NodeId sender, long token)) {
                witness.recordToken(sender, token);
              } else {
                answerQuery(connection, running, running.readPosition());
              }
            });
    var stored =
        new PeerProbe.Configuration(
            running.readPosition(), running.readMembers(), running.getGeneration());
    probe =
        new PeerProbe(
            loop,
            network,
            config.self(),
            stored,
            config.coordinators()::getAddresses,
            witness,
            identity,
            floor -> finishProbe(running, floor));
    monitor =
        new PeerMonitor(
            loop,
            network,
            config.self(),
            witness,
            this::getMembers,
            answers -> checkGeneration(running, answers));
  }

  private void finishProbe(RatisServer running, RaftPosition floor) {
    PeerProbe.Configuration probed = Objects.requireNonNull(probe).getConfiguration();
    Set<NodeId> members = probed.members().keySet();
    if (members.size() > 1 && running.readMembers().keySet().equals(Set.of(config.self()))) {
      // A sole member elects itself without a message, which the floor could have refused.
      discardLog(running, "it is from before the coordinators became " + members);
    } else {
      running.setFloor(floor, probed);
      loop.execute(this::publishRole);
    }
  }

  private void checkGeneration(RatisServer running, List<ProbeMessage.Answer> answers) {
    if (running.readPosition().hasEntries()) {
      new ReplacedLog(
              identity.getClusterId(),
              running.getGeneration(),
              running.floor.getPosition() != null,
              getMembers().size())
          .findEvidence(answers)
          .ifPresent(
              answer ->
                  discardLog(running, answer.sender() + " has a later generation of the metadata"));
    }
  }

  private void discardLog(RatisServer running, String reason) {
    discardReason = reason;
    restartServer(running, reason);
    witness.invalidate();
  }

  private void stopProbe() {
    if (probe != null && monitor != null && probeListener != null) {
      probe.close();
      monitor.close();
      monitor = null;
      probeListener.cancel();
    }
  }

  /** Reports only synced entries, since a floor that no log reaches would block all elections. */
  private void answerQuery(
      Connection<ProbeMessage> connection, RatisServer running, RaftPosition queried) {
    if (isClosed || !running.equals(server) || !running.division.getInfo().isAlive()) {
      connection.close();
      return;
    }
    // Read first, since a leader may commit further entries until it steps down.
    boolean isLeader = running.division.getInfo().isLeader();
    RaftPosition synced = running.readSyncedPosition();
    if (isLeader && synced.isLogBehind(queried)) {
      // It may yet commit these entries with an acknowledgement from before the asker's restart.
      loop.schedule(ROLE_POLL_INTERVAL, () -> answerQuery(connection, running, queried));
      return;
    }
    RaftPosition floorPosition = running.floor.getPosition();
    RaftPosition position =
        synced.mergeWith(Objects.requireNonNullElse(floorPosition, RaftPosition.INITIAL));
    if (running.stateMachine.getLogFailure() != null) {
      connection.close(); // The position may be an upper bound that no log reaches.
      return;
    }
    connection.send(
        new ProbeMessage.Answer(
            config.self(),
            identity.getClusterId(),
            position,
            getMembers(),
            witness.getTokens(),
            floorPosition != null,
            leadership.isLocal() && leadership.term() == position.term(),
            running.getGeneration()));
  }

  private RaftClientReply requireSuccess(RaftClientReply reply) {
    if (!reply.isSuccess() || isClosed) {
      throw new CompletionException("the request's outcome is unknown", reply.getException());
    }
    return reply;
  }

  private void watchLeader(RatisServer running, @Nullable NodeId leader) {
    if (earlyElection != null) {
      earlyElection.close();
    }
    Map<NodeId, Address> members = running.readMembers();
    earlyElection =
        leader == null || leader.equals(config.self()) || !members.containsKey(leader)
            ? null
            : new EarlyElection(loop, network, config.self(), members, running.raft, leader);
  }

  private void pollRole() {
    if (!isClosed) {
      loop.execute(this::publishRole);
      loop.execute(this::pollDisk);
      loop.schedule(ROLE_POLL_INTERVAL, this::pollRole);
    }
  }

  private void pollDisk() {
    RatisServer running = server;
    if (running == null || isClosed) {
      diskStall.recordPoll(OptionalLong.empty());
      termStall.recordPoll(OptionalLong.empty());
      return;
    }
    RaftLog log = running.division.getRaftLog();
    long flushIndex = log.getFlushIndex();
    diskStall.recordPoll(
        running.readPosition().getLastEntry().getIndex() > flushIndex
            ? OptionalLong.of(flushIndex)
            : running.stateMachine.findSnapshotWrite());
    pollTerm(running);
  }

  /** Ratis only logs a failed write of its term and vote, and then stands for no election again. */
  private void pollTerm(RatisServer running) {
    long term = running.division.getInfo().getCurrentTerm();
    try {
      // Ratis returns the result of its last successful write, and reads no file.
      long storedTerm = running.division.getRaftLog().loadMetadata().getTerm();
      termStall.recordPoll(storedTerm < term ? OptionalLong.of(storedTerm) : OptionalLong.empty());
      if (termStall.isStalled()) {
        restartServer(running, "the vote of term " + term + " was not stored");
      }
    } catch (IOException e) {
      restartServer(running, e.toString());
    }
  }

  private void publishRole() {
    RatisServer running = server;
    if (running == null) {
      return;
    }
    DivisionInfo info = running.division.getInfo();
    boolean isAlive = info.isAlive();
    if (isClosed) {
      return;
    }
    Throwable logFailure = running.stateMachine.getLogFailure();
    if (!isAlive || logFailure != null) {
      restartServer(running, logFailure == null ? "the server has stopped" : logFailure.toString());
      return;
    }
    publishMembers();
    RaftPeerId leader = info.getLeaderId();
    publishLeadership(
        running,
        new Leadership(
            leader == null ? null : RatisConfig.toNodeId(leader),
            info.getCurrentTerm(),
            info.isLeaderReady() && running.floor.getPosition() != null));
  }

  private void publishMembers() {
    Map<NodeId, Address> members = getMembers();
    if (!members.equals(publishedMembers)) {
      publishedMembers = members;
      Objects.requireNonNull(replica).onMembersChanged();
      if (monitor != null) {
        monitor.queryPeers();
      }
    }
  }

  private void publishLeadership(RatisServer running, Leadership current) {
    if (!current.equals(leadership)) {
      leadership = current;
      watchLeader(running, current.leader());
      Objects.requireNonNull(replica).onLeadershipChanged(current);
    }
  }
}
