package dev.ebb.state.storage;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.state.storage.PeerMessage.ReadRequest;
import dev.ebb.state.storage.PeerMessage.ReadResponse;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads files from one peer, over a connection that exists only while it is in use. */
public final class PeerClient implements Receiver<PeerMessage> {
  private static final Duration RESPONSE_TIMEOUT = Duration.ofMillis(500);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_REQUEST_COUNT = 32;

  private final EventLoop loop;
  private final Network network;
  private final Address address;
  private final AsyncSemaphore permits = new AsyncSemaphore(MAX_REQUEST_COUNT);
  private final Map<Long, Consumer<Bytes>> callbacks = new LinkedHashMap<>();
  private @Nullable Connection<PeerMessage> connection;
  private Cancellable timeout = () -> {};
  private long nextRequestId;
  private int failureCount;
  private boolean isSuspected;

  PeerClient(EventLoop loop, Network network, Address address) {
    this.loop = loop;
    this.network = network;
    this.address = address;
  }

  @Override
  public void onMessage(Connection<PeerMessage> source, PeerMessage message) {
    if (message instanceof ReadResponse response) {
      Consumer<Bytes> callback = callbacks.remove(response.requestId());
      if (callback != null) {
        isSuspected = false;
        restartTimeout();
        permits.release();
        callback.accept(response.content());
      }
    }
  }

  @Override
  public void onClose(Connection<PeerMessage> source) {
    if (source.equals(connection)) {
      failRequests();
    }
  }

  /** Passes the unverified range to {@code callback}, or empty bytes after any failure. */
  void read(String name, long position, int length, Consumer<Bytes> callback) {
    int initialFailureCount = failureCount;
    permits.acquire(
        () -> {
          if (failureCount == initialFailureCount) {
            send(new ReadRequest(nextRequestId++, name, position, length), callback);
          } else {
            permits.release();
            callback.accept(Bytes.EMPTY);
          }
        });
  }

  /** Returns whether the last request timed out or lost its connection. */
  boolean isSuspected() {
    return isSuspected;
  }

  void clearSuspicion() {
    isSuspected = false;
  }

  void disconnect() {
    timeout.cancel();
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  private void send(ReadRequest request, Consumer<Bytes> callback) {
    if (connection == null) {
      connection = network.connect(address, PeerMessage.PROTOCOL, loop, this);
    }
    connection.send(request);
    callbacks.put(request.requestId(), callback);
    if (callbacks.size() == 1) {
      restartTimeout();
    }
  }

  private void restartTimeout() {
    timeout.cancel();
    timeout =
        loop.schedule(callbacks.isEmpty() ? IDLE_TIMEOUT : RESPONSE_TIMEOUT, this::failRequests);
  }

  private void failRequests() {
    disconnect();
    List<Consumer<Bytes>> failed = List.copyOf(callbacks.values());
    callbacks.clear();
    isSuspected |= !failed.isEmpty();
    failureCount++;
    for (Consumer<Bytes> callback : failed) {
      permits.release();
      callback.accept(Bytes.EMPTY);
    }
  }
}
