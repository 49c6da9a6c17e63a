package dev.ebb.coordinator.consensus;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Receiver;

/**
 * Notices that the leader's process has ended, long before an election timeout does. It holds an
 * idle connection to the leader, and takes it for dead if that closes and a new one is refused.
 */
final class LeaderWatch implements Receiver<SurveyMessage>, AutoCloseable {
  private final EventLoop loop;
  private final Network network;
  private final Address leader;
  private final Runnable onLeaderExited;
  private Connection<SurveyMessage> connection;
  private boolean hasAnswer;

  LeaderWatch(EventLoop loop, Network network, Address leader, Runnable onLeaderExited) {
    this.loop = loop;
    this.network = network;
    this.leader = leader;
    this.onLeaderExited = onLeaderExited;
    connection = sendQuery();
  }

  @Override
  public void onMessage(Connection<SurveyMessage> source, SurveyMessage message) {
    hasAnswer = true;
  }

  @Override
  public void onClose(Connection<SurveyMessage> source) {
    if (hasAnswer) {
      hasAnswer = false;
      connection = sendQuery();
    } else {
      onLeaderExited.run();
    }
  }

  @Override
  public void close() {
    connection.close();
  }

  private Connection<SurveyMessage> sendQuery() {
    var opened = network.connect(leader, SurveyMessage.PROTOCOL, loop, this);
    opened.send(new SurveyMessage.Query());
    return opened;
  }
}
