package dev.ebb.coordinator.consensus;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts an election as soon as the leader's process has ended. It is an ordinary election without
 * a pre-vote, so a mistake costs a change of leader and nothing else.
 */
final class EarlyElection implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(EarlyElection.class);

  /** The followers take turns by id, so that they do not split the vote. */
  private static final Duration TURN_DURATION = Duration.ofMillis(400);

  private final EventLoop loop;
  private final RaftServer raft;
  private final NodeId leader;
  private final LeaderWatch watch;
  private Cancellable timer = () -> {};

  /** Watches {@code leader}, which is another member, until it is closed. */
  EarlyElection(
      EventLoop loop,
      Network network,
      NodeId self,
      Map<NodeId, Address> members,
      RaftServer raft,
      NodeId leader) {
    this.loop = loop;
    this.raft = raft;
    this.leader = leader;
    var others = new TreeMap<>(members);
    Address address = Objects.requireNonNull(others.remove(leader));
    Duration delay = TURN_DURATION.multipliedBy(others.headMap(self).size());
    watch =
        new LeaderWatch(
            loop, network, address, () -> timer = loop.schedule(delay, this::startElection));
  }

  @Override
  public void close() {
    watch.close();
    timer.cancel();
  }

  private void startElection() {
    loop.whenComplete(
        loop.offload(this::requestElection),
        isStarted -> LOG.info("The leader {} has exited; election started: {}", leader, isStarted),
        failure -> LOG.info("Cannot start an election: {}", failure.toString()));
  }

  /**
   * Sends this member the request by which a leader hands over. Ratis refuses it under a new one.
   */
  private boolean requestElection() throws IOException {
    TermIndex lastEntry =
        raft.getDivision(RatisConfig.GROUP_ID).getRaftLog().getLastEntryTermIndex();
    if (lastEntry == null) {
      return false;
    }
    var header =
        RaftRpcRequestProto.newBuilder()
            .setRequestorId(RatisConfig.toPeerId(leader).toByteString())
            .setReplyId(raft.getId().toByteString())
            .setRaftGroupId(
                RaftGroupIdProto.newBuilder().setId(RatisConfig.GROUP_ID.toByteString()));
    var request =
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(header)
            .setLeaderLastEntry(lastEntry.toProto());
    return raft.startLeaderElection(request.build()).getServerReply().getSuccess();
  }
}
