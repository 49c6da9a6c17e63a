package dev.ebb.coordinator.consensus;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.rpc.SupportedRpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;

/**
 * A {@link NetworkRaftRpc}, for members whose disks may be old. Ratis has no hook for votes, so the
 * {@link RaftFloor} checks the requests here, in both directions. Ratis instantiates this class by
 * its name.
 */
final class GuardedTransport implements RpcType {
  private static final String FACTORY_KEY = "ebb.factory";

  /** Runs before each message leaves this member, or before it serves a request. */
  interface SendHook {
    void prepareSend() throws IOException;
  }

  static Parameters createParameters(
      RaftFloor floor,
      SendHook receiverCheck,
      SendHook hook,
      Function<RaftServer, RaftServerRpc> rpcFactory) {
    var parameters = new Parameters();
    parameters.put(FACTORY_KEY, new Factory(rpcFactory, floor, receiverCheck, hook), Factory.class);
    return parameters;
  }

  @Override
  public String name() {
    return GuardedTransport.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return parameters.get(FACTORY_KEY, Factory.class);
  }

  private static final class Factory implements ServerFactory {
    private final Function<RaftServer, RaftServerRpc> rpcFactory;
    private final RaftFloor floor;
    private final SendHook receiverCheck;
    private final SendHook hook;
    private final Map<RaftPeerId, FollowerInfo> followers = new ConcurrentHashMap<>();

    Factory(
        Function<RaftServer, RaftServerRpc> rpcFactory,
        RaftFloor floor,
        SendHook receiverCheck,
        SendHook hook) {
      this.receiverCheck = receiverCheck;
      this.rpcFactory = rpcFactory;
      this.floor = floor;
      this.hook = hook;
    }

    @Override
    public RpcType getRpcType() {
      return SupportedRpcType.NETTY;
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
      RaftServer inbound =
          createProxy(RaftServer.class, server, receiverCheck, hook, result -> result);
      return createProxy(
          RaftServerRpc.class, rpcFactory.apply(inbound), hook, () -> {}, this::correctResult);
    }

    @Override
    public LogAppender newLogAppender(
        RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
      followers.put(follower.getId(), follower);
      return LogAppender.newLogAppenderDefault(server, leader, follower);
    }

    private <T> T createProxy(
        Class<T> type,
        T target,
        SendHook beforeCall,
        SendHook afterCall,
        UnaryOperator<@Nullable Object> resultMapper) {
      InvocationHandler handler =
          (_, method, arguments) -> {
            Object request = arguments == null ? null : arguments[0];
            boolean isMessage = request instanceof MessageLite;
            floor.checkRequest(request);
            if (isMessage) {
              beforeCall.prepareSend();
            }
            try {
              Object result = method.invoke(target, arguments);
              if (isMessage) {
                afterCall.prepareSend();
              }
              floor.checkRequest(request); // A revoked floor does not cover this result.
              return resultMapper.apply(result);
            } catch (InvocationTargetException failure) {
              throw Objects.requireNonNull(failure.getCause());
            }
          };
      return type.cast(
          Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    private @Nullable Object correctResult(@Nullable Object result) {
      if (result instanceof AppendEntriesReplyProto reply) {
        RaftPeerId sender = RaftPeerId.valueOf(reply.getServerReply().getReplyId());
        correctMatchIndex(reply, Objects.requireNonNull(followers.get(sender)));
      }
      if (result instanceof RequestVoteReplyProto reply) {
        // Ratis ignores a vote that reports an empty log, so a majority of empty disks would elect
        // nobody. The voter's floor has already compared the candidate with every other member.
        return reply.toBuilder().clearLastEntry().build();
      }
      return result;
    }
  }

  /** Keeps the leader's match index of {@code follower} true. It runs on the appender's thread. */
  private static void correctMatchIndex(AppendEntriesReplyProto reply, FollowerInfo follower) {

    if (reply.getResult() == AppendResult.INCONSISTENCY
        && reply.getNextIndex() <= follower.getMatchIndex()) {
      // The follower has lost entries, and Ratis would keep resuming after the match index. This is
      // the only call that lowers it.
      follower.setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
    }
  }
}
