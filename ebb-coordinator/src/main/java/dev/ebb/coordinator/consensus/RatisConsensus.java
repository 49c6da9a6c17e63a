package dev.ebb.coordinator.consensus;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.system.FileOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * Raft, by Apache Ratis, which uses threads and files of its own. A member does not trust its disk
 * to be current: at every start it surveys the others for a {@link RaftFloor}.
 */
public final class RatisConsensus implements Consensus {
  /** Ratis does not announce every change of role, nor that it has stopped after an error. */
  private static final Duration ROLE_POLL_INTERVAL = Duration.ofMillis(200);

  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(3);

  private final EventLoop loop;
  private final Network network;
  private final RatisConfig config;
  private final ClusterIdentity identity;
  private final RaftFloor floor = new RaftFloor();
  private final ClientId clientId = ClientId.randomId();
  private volatile @Nullable Server server;
  private volatile boolean isClosed;
  private Leadership leadership = Leadership.UNKNOWN;
  private @Nullable PeerSurvey survey;
  private @Nullable Cancellable surveyListener;
  private @Nullable EarlyElection earlyElection;
  private long nextCallId;

  private record Server(
      RaftServer raft,
      RaftServer.Division division,
      RatisStateMachine stateMachine,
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
    return loop.offload(() -> startServer(replica))
        .thenAccept(
            started -> {
              server = started;
              if (isClosed) {
                close();
              } else {
                loop.execute(() -> startSurvey(started));
              }
              pollRole();
            });
  }

  @Override
  public int getMemberCount() {
    return config.peers().size();
  }

  @Override
  public Optional<String> describeWait() {
    Server running = server;
    RaftPosition floorPosition = floor.getPosition();
    if (running == null || survey == null) {
      return Optional.empty();
    }
    if (floorPosition == null) {
      return Optional.of(config.self() + " does not vote: " + survey.describeWait());
    }
    return readPosition(running).isLogBehind(floorPosition)
        ? Optional.of(
            config.self() + " votes only for a log that reaches " + floorPosition.getLastEntry())
        : Optional.empty();
  }

  @Override
  public CompletableFuture<byte[]> propose(byte[] entry) {
    RaftServer raft = Objects.requireNonNull(server, "consensus has not started").raft();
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
    RaftServer raft = Objects.requireNonNull(server, "consensus has not started").raft();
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
    loop.execute(this::stopSurvey);
    Server running = server;
    if (running != null) {
      loop.execute(() -> watchLeader(running, null));
      running.stateMachine().detach();
      try {
        running.raft().close();
      } catch (IOException e) {
        throw new UncheckedIOException("cannot close the Raft log in " + config.directory(), e);
      }
    }
  }

  private Server startServer(Replica replica) throws IOException {
    RaftDirectory.quarantineIfCorrupt(config);
    FileOperations.createPrivateDirectory(config.directory());
    var stateMachine = new RatisStateMachine(loop, replica, () -> loop.execute(this::publishRole));
    RaftServer raft =
        RaftServer.newBuilder()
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
    return new Server(raft, raft.getDivision(RatisConfig.GROUP_ID), stateMachine, replica);
  }

  private NetworkRaftRpc createRpc(RaftServer raft) {
    return new NetworkRaftRpc(
        network,
        config.getOtherNodeAddresses(),
        raft,
        failure ->
            loop.execute(
                () -> {
                  throw new IllegalStateException("the Raft transport failed", failure);
                }));
  }

  private void startSurvey(Server running) {
    surveyListener =
        network.listen(
            SurveyMessage.PROTOCOL, loop, (connection, _) -> answerQuery(connection, running));
    survey =
        new PeerSurvey(loop, network, config.getOtherNodeAddresses(), identity, floor::setPosition);
  }

  private void stopSurvey() {
    if (survey != null && surveyListener != null) {
      survey.close();
      surveyListener.cancel();
    }
  }

  private void answerQuery(Connection<SurveyMessage> connection, Server running) {
    if (isClosed) {
      return;
    }
    RaftPosition floorPosition = floor.getPosition();
    RaftPosition position =
        readPosition(running)
            .mergeWith(Objects.requireNonNullElse(floorPosition, RaftPosition.INITIAL));
    connection.send(
        new SurveyMessage.Answer(
            config.self(),
            identity.getClusterId(),
            position,
            floorPosition != null,
            leadership.isLocal() && leadership.term() == position.term()));
  }

  /** Derives the last entry as Ratis does for a candidate, which it is later compared with. */
  private static RaftPosition readPosition(Server running) {
    TermIndex lastEntry = running.division().getRaftLog().getLastEntryTermIndex();
    if (lastEntry == null) {
      SnapshotInfo snapshot = running.stateMachine().getLatestSnapshot();
      lastEntry = snapshot == null ? TermIndex.INITIAL_VALUE : snapshot.getTermIndex();
    }
    return new RaftPosition(running.division().getInfo().getCurrentTerm(), lastEntry);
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
      loop.schedule(ROLE_POLL_INTERVAL, this::pollRole);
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
    if (!isAlive) {
      throw new IllegalStateException("the Raft server of " + config.self() + " has stopped");
    }
    RaftPeerId leader = info.getLeaderId();
    var current =
        new Leadership(
            leader == null ? null : RatisConfig.toNodeId(leader),
            info.getCurrentTerm(),
            info.isLeaderReady());
    if (!current.equals(leadership)) {
      leadership = current;
      watchLeader(running, current.leader());
      running.replica().onLeadershipChanged(current);
    }
  }
}
