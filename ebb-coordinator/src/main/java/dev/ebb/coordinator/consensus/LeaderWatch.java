package dev.ebb.coordinator.consensus;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.io.AlignedTimer;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Receiver;
import java.time.Duration;

/**
 * Notices that the leader's process has ended, long before an election timeout does. It holds a
 * connection to the leader, and takes it for dead if that closes and a new one is refused.
 */
final class LeaderWatch implements Receiver<ProbeMessage>, AutoCloseable {
  /** A machine that has restarted resets a connection only when data arrives on it. */
  private static final Duration QUERY_INTERVAL = Duration.ofMillis(250);

  private final EventLoop loop;
  private final Network network;
  private final Address leader;
  private final Runnable onLeaderExited;
  private final Cancellable queryTimer;
  private Connection<ProbeMessage> connection;
  private boolean isAwaitingAnswer = true;
  private boolean hasAnswer;
  private boolean needsConnection;

  LeaderWatch(EventLoop loop, Network network, Address leader, Runnable onLeaderExited) {
    this.loop = loop;
    this.network = network;
    this.leader = leader;
    this.onLeaderExited = onLeaderExited;
    connection = sendQuery();
    queryTimer = new AlignedTimer(loop, QUERY_INTERVAL, this::repeatQuery);
  }

  @Override
  public void onMessage(Connection<ProbeMessage> source, ProbeMessage message) {
    hasAnswer = true;
    isAwaitingAnswer = false;
  }

  @Override
  public void onClose(Connection<ProbeMessage> source) {
    if (hasAnswer) {
      hasAnswer = false;
      connection = sendQuery();
    } else if (source.isRefused()) {
      onLeaderExited.run();
    } else {
      needsConnection = true;
    }
  }

  @Override
  public void close() {
    queryTimer.cancel();
    connection.close();
  }

  private void repeatQuery() {
    if (needsConnection) {
      needsConnection = false;
      connection = sendQuery();
    } else if (!isAwaitingAnswer) {
      isAwaitingAnswer = true;
      connection.send(new ProbeMessage.Query());
    }
  }

  private Connection<ProbeMessage> sendQuery() {
    var opened = network.connect(leader, ProbeMessage.PROTOCOL, loop, this);
    opened.send(new ProbeMessage.Query());
    return opened;
  }
}
