package dev.ebb.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.server.leader.FollowerInfo;
import org.junit.jupiter.api.Test;

class GuardedTransportTest {
  private static final long NEXT_INDEX = 10;

  /** The reply names the end of the follower's log, whose tail the leader has not compared. */
  @Test
  void onlyAppendedEntriesAdvanceTheMatchIndex() {
    assertThat(correctNextIndex(14, true)).isEqualTo(NEXT_INDEX);
    assertThat(correctNextIndex(14, false)).isEqualTo(14);
  }

  private static long correctNextIndex(long repliedIndex, boolean isHeartbeat) {
    var follower =
        (FollowerInfo)
            Proxy.newProxyInstance(
                FollowerInfo.class.getClassLoader(),
                new Class<?>[] {FollowerInfo.class},
                (_, method, _) -> method.getName().equals("getNextIndex") ? NEXT_INDEX : null);
    var reply =
        AppendEntriesReplyProto.newBuilder()
            .setResult(AppendResult.SUCCESS)
            .setIsHearbeat(isHeartbeat)
            .setNextIndex(repliedIndex)
            .build();
    return GuardedTransport.correctReply(reply, follower).getNextIndex();
  }
}
