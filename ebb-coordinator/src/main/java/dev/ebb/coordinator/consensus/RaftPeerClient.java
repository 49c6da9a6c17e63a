package dev.ebb.coordinator.consensus;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Receiver;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Makes blocking calls to one Raft member, over a connection that it opens on demand. */
final class RaftPeerClient implements Receiver<RaftMessage> {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  private final EventLoop loop;
  private final Network network;
  private final Address address;
  private final Map<Long, CompletableFuture<byte[]>> pendingCalls = new HashMap<>();
  private @Nullable Connection<RaftMessage> connection;
  private long nextCallId;

  RaftPeerClient(EventLoop loop, Network network, Address address) {
    this.loop = loop;
    this.network = network;
    this.address = address;
  }

  /** Returns the payload of the reply. The caller must not be on the loop. */
  byte[] call(RaftMessage.Method method, byte[] payload) throws IOException {
    var reply = new CompletableFuture<byte[]>();
    loop.execute(() -> sendCall(method, payload, reply));
    try {
      return reply.get(CALL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException failure) {
      throw new IOException(method + " at " + address + " failed", failure.getCause());
    } catch (TimeoutException failure) {
      // Closing bounds the queued calls, and avoids TCP's long backoff after a partition.
      loop.execute(this::disconnect);
      throw new IOException(method + " at " + address + " timed out", failure);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      loop.execute(this::disconnect);
      throw new InterruptedIOException(method + " at " + address + " was interrupted");
    }
  }

  @Override
  public void onMessage(Connection<RaftMessage> source, RaftMessage message) {
    switch (message) {
      case RaftMessage.Reply(long callId, byte[] payload) ->
          takeCall(callId).ifPresent(reply -> reply.complete(payload));
      case RaftMessage.Failure(long callId, String reason) ->
          takeCall(callId).ifPresent(reply -> reply.completeExceptionally(new IOException(reason)));
      case RaftMessage.Call _ -> disconnect();
    }
  }

  @Override
  public void onClose(Connection<RaftMessage> source) {
    disconnect();
  }

  private void sendCall(
      RaftMessage.Method method, byte[] payload, CompletableFuture<byte[]> reply) {
    if (connection == null) {
      connection = network.connect(address, RaftMessage.PROTOCOL, loop, this);
    }
    pendingCalls.put(nextCallId, reply);
    connection.send(new RaftMessage.Call(nextCallId++, method, payload));
  }

  private Optional<CompletableFuture<byte[]>> takeCall(long callId) {
    return Optional.ofNullable(pendingCalls.remove(callId));
  }

  private void disconnect() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
    var failure = new IOException("the connection is closed");
    pendingCalls.values().forEach(reply -> reply.completeExceptionally(failure));
    pendingCalls.clear();
  }
}
