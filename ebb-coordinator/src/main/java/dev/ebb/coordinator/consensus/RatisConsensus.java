package dev.ebb.coordinator.consensus;

import dev.ebb.cluster.io.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** Raft, by Apache Ratis. It uses threads, sockets and files of its own. */
public final class RatisConsensus implements Consensus {
  /** Ratis does not announce every change of role, nor that it has stopped after an error. */
  private static final Duration ROLE_POLL_INTERVAL = Duration.ofMillis(200);

  private final EventLoop loop;
  private final RatisConfig config;
  private final ClientId clientId = ClientId.randomId();
  private volatile @Nullable Server server;
  private volatile boolean isClosed;
  private Leadership leadership = Leadership.UNKNOWN;
  private long nextCallId;

  private record Server(
      RaftServer raft, DivisionInfo info, RatisStateMachine stateMachine, Replica replica) {}

  public RatisConsensus(EventLoop loop, RatisConfig config) {
    this.loop = loop;
    this.config = config;
  }

  @Override
  public CompletableFuture<Void> start(Replica replica) {
    return loop.offload(() -> startServer(replica))
        .thenAccept(
            started -> {
              server = started;
              if (isClosed) {
                close();
              }
              pollRole();
            });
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

  /** Blocks until Ratis has stopped. Any thread may call it. */
  @Override
  public void close() {
    isClosed = true;
    Server running = server;
    if (running != null) {
      running.stateMachine().detach();
      try {
        running.raft().close();
      } catch (IOException e) {
        throw new UncheckedIOException("cannot close the Raft log in " + config.directory(), e);
      }
    }
  }

  private Server startServer(Replica replica) throws IOException {
    var stateMachine = new RatisStateMachine(loop, replica, () -> loop.execute(this::publishRole));
    RaftServer raft =
        RaftServer.newBuilder()
            .setServerId(RatisConfig.toPeerId(config.self()))
            .setGroup(config.createGroup())
            .setProperties(config.createProperties())
            .setStateMachine(stateMachine)
            .setOption(RaftStorage.StartupOption.RECOVER)
            .build();
    try {
      raft.start();
    } catch (IOException | CompletionException e) {
      stateMachine.detach();
      raft.close();
      throw new IOException(
          "cannot start Raft at %s in %s: %s"
              .formatted(config.peers().get(config.self()), config.directory(), e.getCause()),
          e);
    }
    return new Server(
        raft, raft.getDivision(RatisConfig.GROUP_ID).getInfo(), stateMachine, replica);
  }

  private byte[] extractResult(RaftClientReply reply) {
    if (!reply.isSuccess() || isClosed) {
      throw new CompletionException("the proposal's outcome is unknown", reply.getException());
    }
    return reply.getMessage().getContent().toByteArray();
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
    DivisionInfo info = running.info();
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
      running.replica().onLeadershipChanged(current);
    }
  }
}
