package dev.ebb.coordinator.consensus;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.system.NettyEventLoop;
import dev.ebb.coordinator.consensus.RaftMessage.Method;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.rpc.SupportedRpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;

/**
 * Carries Ratis's calls over the node's {@link Network}, which authenticates and encrypts them.
 * Ratis's own Netty transport does neither, and reads exceptions by Java deserialization.
 */
final class NetworkRaftRpc implements RaftServerRpc {
  /** Twice what Ratis puts in one call. With the queue's length, it bounds the heap. */
  static final int MAX_CALL_BYTES = 4 << 20;

  private static final int MAX_QUEUED_CALLS = 16;

  private final Network network;
  private final RaftServer server;
  private final BooleanSupplier isDiskStalled;
  private final NettyEventLoop loop;
  private final Function<RaftPeer, Address> addressResolver;
  private final Map<RaftPeerId, RaftPeer> peers = new ConcurrentHashMap<>();
  private final Map<Address, RaftPeerClient> clients = new ConcurrentHashMap<>();

  /** Serves the calls in their order. They block while the Raft log is synced. */
  private final ExecutorService callExecutor =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_CALLS),
          Thread.ofPlatform().name("raft-calls").daemon().factory());

  private volatile @Nullable Cancellable listener;

  NetworkRaftRpc(
      Network network,
      Function<RaftPeer, Address> addressResolver,
      RaftServer server,
      BooleanSupplier isDiskStalled,
      Consumer<Throwable> fatalHandler) {
    this.network = network;
    this.addressResolver = addressResolver;
    this.server = server;
    this.isDiskStalled = isDiskStalled;
    // A loop of its own, so that the coordinator's work delays no heartbeat.
    loop = new NettyEventLoop("raft", fatalHandler);
  }

  @Override
  public void start() {
    listener = network.listen(RaftMessage.PROTOCOL, loop, this::onMessage);
  }

  @Override
  public void close() {
    Cancellable current = listener;
    if (current != null) {
      loop.execute(current::cancel);
    }
    callExecutor.shutdown();
    loop.close();
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    return RequestVoteReplyProto.parseFrom(
        call(request.getServerRequest(), Method.REQUEST_VOTE, request));
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    return AppendEntriesReplyProto.parseFrom(
        call(request.getServerRequest(), Method.APPEND_ENTRIES, request));
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    try {
      return InstallSnapshotReplyProto.parseFrom(
          call(request.getServerRequest(), Method.INSTALL_SNAPSHOT, request));
    } catch (IOException failure) {
      SnapshotTransfers.prepareRetry(server, request);
      throw failure;
    }
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return StartLeaderElectionReplyProto.parseFrom(
        call(request.getServerRequest(), Method.START_LEADER_ELECTION, request));
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    Address address = network.getAddress();
    return InetSocketAddress.createUnresolved(address.host(), address.port());
  }

  @Override
  public RpcType getRpcType() {
    return SupportedRpcType.NETTY;
  }

  @Override
  public void addRaftPeers(Collection<RaftPeer> added) {
    added.forEach(peer -> peers.put(peer.getId(), peer));
  }

  /** Does nothing, since a {@link RaftPeerClient} reconnects by itself. */
  @Override
  public void handleException(RaftPeerId peer, Exception failure, boolean shouldReconnect) {}

  private byte[] call(RaftRpcRequestProto header, Method method, MessageLite request)
      throws IOException {
    if (isDiskStalled.getAsBoolean()) {
      // Its heartbeats would keep the others from electing a leader that can commit.
      throw new IOException("a member whose disk hangs neither leads nor stands for election");
    }
    RaftPeerId peerId = RaftPeerId.valueOf(header.getReplyId());
    RaftPeer peer = peers.get(peerId);
    if (peer == null) {
      throw new IOException("Raft member " + peerId + " is not among the coordinators");
    }
    return clients
        .computeIfAbsent(
            addressResolver.apply(peer), address -> new RaftPeerClient(loop, network, address))
        .call(method, request.toByteArray());
  }

  private void onMessage(Connection<RaftMessage> connection, RaftMessage message) {
    if (!(message instanceof RaftMessage.Call call)) {
      connection.close();
      return;
    }
    if (call.payload().length > MAX_CALL_BYTES) {
      connection.send(
          new RaftMessage.Failure(call.callId(), "the call exceeds " + MAX_CALL_BYTES + " bytes"));
      return;
    }
    try {
      callExecutor.execute(
          () -> {
            RaftMessage answer = answerCall(call);
            loop.execute(() -> connection.send(answer));
          });
    } catch (RejectedExecutionException _) {
      connection.send(new RaftMessage.Failure(call.callId(), "the member is stalled or stopped"));
    }
  }

  private RaftMessage answerCall(RaftMessage.Call call) {
    byte[] payload = call.payload();
    try {
      MessageLite reply =
          switch (call.method()) {
            case REQUEST_VOTE -> server.requestVote(RequestVoteRequestProto.parseFrom(payload));
            case APPEND_ENTRIES ->
                server.appendEntries(AppendEntriesRequestProto.parseFrom(payload));
            case INSTALL_SNAPSHOT -> {
              var request = InstallSnapshotRequestProto.parseFrom(payload);
              SnapshotTransfers.prepareReceipt(server, request);
              yield server.installSnapshot(request);
            }
            case START_LEADER_ELECTION ->
                server.startLeaderElection(StartLeaderElectionRequestProto.parseFrom(payload));
          };
      return new RaftMessage.Reply(call.callId(), reply.toByteArray());
    } catch (IOException | RuntimeException failure) {
      return new RaftMessage.Failure(call.callId(), failure.toString());
    }
  }
}
