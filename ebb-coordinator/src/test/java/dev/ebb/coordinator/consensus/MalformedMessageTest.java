package dev.ebb.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.security.NodeCredentials;
import dev.ebb.cluster.system.NettyEventLoop;
import dev.ebb.cluster.system.NettyNetwork;
import dev.ebb.coordinator.consensus.RaftMessage.Method;
import dev.ebb.simulation.Fuzzer;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends bad input to the members of a real Raft group. */
class MalformedMessageTest {
  private static final ProbeMessage ANSWER =
      new ProbeMessage.Answer(
          new NodeId(1),
          "cluster",
          new RaftPosition(3, 2, 900),
          Map.of(new NodeId(1), new Address("host", 1)),
          Map.of(new NodeId(1), 7L),
          true,
          false,
          1L);

  private final Fuzzer fuzzer = new Fuzzer();

  @Test
  void decodersThrowOnlyDecodingException() {
    fuzzer.fuzzCodec(
        ProbeMessage.PROTOCOL.codec(), List.of(new ProbeMessage.Query(), ANSWER), _ -> {});
    fuzzer.fuzzCodec(
        RaftMessage.PROTOCOL.codec(),
        List.of(
            new RaftMessage.Call(1, Method.APPEND_ENTRIES, new byte[20]),
            new RaftMessage.Reply(300, new byte[5]),
            new RaftMessage.Failure(2, "reason")),
        _ -> {});
  }

  @Test
  void groupRefusesBadFramesAndCallsAndKeepsCommitting(@TempDir Path directory) throws Exception {
    try (var group = new RatisGroup(directory);
        var loop = new NettyEventLoop("client", Throwable::printStackTrace)) {
      group.startStoppedPeers();
      group.commitThrough(3, 8);
      var network =
          new NettyNetwork(loop, new Address("127.0.0.1", 0), "127.0.0.1", NodeCredentials.NONE);
      for (Address member : group.addresses.values()) {
        sendBadFrames(member);
        sendBadCalls(loop, network, member);
      }
      group.commitThrough(6, 8);
      group.waitForAllPeers(6);
    }
  }

  private void sendBadFrames(Address member) throws IOException {
    var garbage = new byte[40];
    fuzzer.getRandom().nextBytes(garbage);
    for (int length : List.of(Integer.MAX_VALUE, -1, 0, garbage.length, 2 * garbage.length)) {
      try (var socket = new Socket(member.host(), member.port())) {
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write(ByteBuffer.allocate(44).putInt(length).put(garbage).array());
        if (length > garbage.length && length != Integer.MAX_VALUE) {
          socket.shutdownOutput();
        }
        socket.getInputStream().readAllBytes(); // Times out unless the member closes.
      } catch (SocketException _) {
        // A reset is a refusal too.
      }
    }
  }

  /** No call names the group, so even one that is still well-formed must fail. */
  private void sendBadCalls(EventLoop loop, Network network, Address member) throws Exception {
    var answers = new LinkedBlockingQueue<RaftMessage>();
    Connection<RaftMessage> connection =
        CompletableFuture.supplyAsync(
                () ->
                    network.connect(
                        member, RaftMessage.PROTOCOL, loop, (_, answer) -> answers.add(answer)),
                loop)
            .join();
    byte[] request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(
                RaftRpcRequestProto.newBuilder().setRequestorId(ByteString.copyFromUtf8("1")))
            .setLeaderTerm(99)
            .build()
            .toByteArray();
    var payloads =
        new ArrayList<>(List.of(new byte[0], new byte[NetworkRaftRpc.MAX_CALL_BYTES + 1]));
    for (int count = 0; count < Fuzzer.scaleCount(200); count++) {
      payloads.add(fuzzer.mutate(request));
    }
    for (byte[] payload : payloads) {
      Method method = Method.values()[fuzzer.getRandom().nextInt(Method.values().length)];
      loop.execute(() -> connection.send(new RaftMessage.Call(1, method, payload)));
      assertThat(answers.poll(30, TimeUnit.SECONDS)).isInstanceOf(RaftMessage.Failure.class);
    }
  }
}
