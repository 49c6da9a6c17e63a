package dev.ebb.log.recovery;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.log.RecoveryMessage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * A pool of connections to replicas, on one loop. A connection carries one call at a time, and is
 * reused after the response, since a handshake takes longer than a read.
 */
public final class RecoveryConnections {
  /** A replica reads serially, and its port accepts a limited number of concurrent handshakes. */
  private static final int MAX_SHARED_COUNT_PER_REPLICA = 8;

  private static final Duration IDLE_TIMEOUT = Duration.ofMillis(500);

  /** One request and its response. */
  interface Call {
    /** Sends the request. */
    void onConnectionAssigned(Connection<RecoveryMessage> connection);

    void onMessage(RecoveryMessage message);

    void onClose();

    /** Reports that the replica has not answered this call, or one that it is queued behind. */
    void onTimeout();
  }

  private final EventLoop loop;
  private final Network network;
  private final int maxCountPerReplica;
  private final Map<Address, Replica> replicas = new LinkedHashMap<>();
  private Cancellable idleTimer = () -> {};
  private boolean isPaused;

  private RecoveryConnections(EventLoop loop, Network network, int maxCountPerReplica) {
    this.loop = loop;
    this.network = network;
    this.maxCountPerReplica = maxCountPerReplica;
  }

  /** Returns a pool for any number of readers, whose calls queue for a few connections. */
  public static RecoveryConnections createBounded(EventLoop loop, Network network) {
    return new RecoveryConnections(loop, network, MAX_SHARED_COUNT_PER_REPLICA);
  }

  /** Returns a pool in which no call waits for another. */
  static RecoveryConnections createUnbounded(EventLoop loop, Network network) {
    return new RecoveryConnections(loop, network, Integer.MAX_VALUE);
  }

  /** While it is paused, the pool starts no call. No timeout runs for those that it queues. */
  public void setPaused(boolean shouldPause) {
    boolean resumes = isPaused && !shouldPause;
    isPaused = shouldPause;
    if (resumes) {
      List.copyOf(replicas.values()).forEach(Replica::startQueuedCalls);
    }
  }

  Address getLocalAddress() {
    return network.getAddress();
  }

  void addCall(Address address, Call call) {
    Replica replica = replicas.computeIfAbsent(address, Replica::new);
    replica.queuedCalls.add(call);
    replica.startQueuedCalls();
  }

  /** Removes {@code call}. Its connection is closed unless the call {@code isAnswered}. */
  void removeCall(Address address, Call call, boolean isAnswered) {
    Replica replica = replicas.get(address);
    if (replica != null) {
      replica.removeCall(call, isAnswered);
      idleTimer.cancel();
      idleTimer = loop.schedule(IDLE_TIMEOUT, this::closeIdleConnections);
    }
  }

  /** Also times out the queued calls, which would otherwise each wait for a timeout in turn. */
  void timeOutCall(Address address, Call call) {
    Replica replica = replicas.get(address);
    if (replica != null) {
      List<Call> queuedCalls = List.copyOf(replica.queuedCalls);
      replica.queuedCalls.clear();
      call.onTimeout();
      queuedCalls.forEach(Call::onTimeout);
    }
  }

  private void closeIdleConnections() {
    for (Replica replica : replicas.values()) {
      while (!replica.idleConnections.isEmpty()) {
        replica.idleConnections.remove().close();
      }
    }
    replicas
        .values()
        .removeIf(replica -> replica.connectionsByCall.isEmpty() && replica.queuedCalls.isEmpty());
  }

  private final class Replica implements Receiver<RecoveryMessage> {
    private final Address address;
    private final SequencedSet<Call> queuedCalls = new LinkedHashSet<>();
    private final Map<Call, Connection<RecoveryMessage>> connectionsByCall = new HashMap<>();
    private final Map<Connection<RecoveryMessage>, Call> callsByConnection = new HashMap<>();
    private final ArrayDeque<Connection<RecoveryMessage>> idleConnections = new ArrayDeque<>();

    Replica(Address address) {
      this.address = address;
    }

    @Override
    public void onMessage(Connection<RecoveryMessage> source, RecoveryMessage message) {
      Call call = callsByConnection.get(source);
      if (call != null) {
        call.onMessage(message);
      }
    }

    @Override
    public void onClose(Connection<RecoveryMessage> source) {
      idleConnections.remove(source);
      Call call = callsByConnection.get(source);
      if (call != null) {
        call.onClose();
      }
    }

    private void startQueuedCalls() {
      while (!isPaused && !queuedCalls.isEmpty() && connectionsByCall.size() < maxCountPerReplica) {
        Call call = queuedCalls.removeFirst();
        Connection<RecoveryMessage> connection =
            idleConnections.isEmpty()
                ? network.connect(address, RecoveryMessage.PROTOCOL, loop, this)
                : idleConnections.remove();
        connectionsByCall.put(call, connection);
        callsByConnection.put(connection, call);
        call.onConnectionAssigned(connection);
      }
    }

    private void removeCall(Call call, boolean isAnswered) {
      queuedCalls.remove(call);
      Connection<RecoveryMessage> connection = connectionsByCall.remove(call);
      if (connection != null) {
        callsByConnection.remove(connection);
        if (isAnswered) {
          idleConnections.add(connection);
        } else {
          connection.close();
        }
        startQueuedCalls();
      }
    }
  }
}
