package dev.ebb.worker.relay;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The connection to one neighbor, and the packets that wait for its next bundle. */
final class NeighborLink {
  private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long MIN_ADOPTION_AGE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int MAX_BUNDLE_BYTES = 1 << 20;
  private static final long NO_EXCHANGE = Long.MIN_VALUE;

  private final EventLoop loop;
  private final NodeId self;
  private final long creationNanos;
  private Connection<RelayMessage> connection;
  private List<RelayMessage.Packet> packets = new ArrayList<>();
  private int packetBytes;
  private int turn;
  private boolean isLate;
  private boolean hasAnnouncedBundle;
  private long awaitedExchangeNumber = NO_EXCHANGE;
  private int awaitedTurn;
  private long lastUseNanos;

  NeighborLink(EventLoop loop, NodeId self, int turn, Connection<RelayMessage> connection) {
    this.loop = loop;
    this.self = self;
    this.turn = turn;
    this.connection = connection;
    creationNanos = loop.getNanoTime();
    lastUseNanos = creationNanos;
  }

  int getTurn() {
    return turn;
  }

  void setTurn(int newTurn) {
    turn = newTurn;
  }

  boolean isLate() {
    return isLate && !packets.isEmpty();
  }

  void markLate() {
    isLate = true;
  }

  long getQueuedBytes() {
    return packetBytes + connection.getQueuedBytes();
  }

  boolean isIdle() {
    return loop.getNanoTime() - lastUseNanos > IDLE_TIMEOUT_NANOS;
  }

  boolean usesConnection(Connection<RelayMessage> candidate) {
    return connection.equals(candidate);
  }

  void recordBundle(RelayMessage.Bundle bundle, long exchangeNumber) {
    lastUseNanos = loop.getNanoTime();
    if (bundle.turn() != RelayMessage.Bundle.NO_TURN) {
      awaitedExchangeNumber = bundle.packets().isEmpty() ? NO_EXCHANGE : exchangeNumber + 1;
      awaitedTurn = bundle.turn();
    }
  }

  /**
   * Returns whether a bundle is missing that the neighbor announced for a turn before {@code
   * endTurn}.
   */
  boolean awaitsBundle(long exchangeNumber, int endTurn) {
    return awaitedExchangeNumber == exchangeNumber && awaitedTurn < endTurn;
  }

  void stopAwaitingBundle() {
    awaitedExchangeNumber = NO_EXCHANGE;
  }

  /** Switches to {@code newConnection}, unless bundles may still wait for a handshake. */
  void adoptConnection(Connection<RelayMessage> newConnection) {
    if (!usesConnection(newConnection)
        && connection.getQueuedBytes() == 0
        && loop.getNanoTime() - creationNanos > MIN_ADOPTION_AGE_NANOS) {
      connection.close();
      connection = newConnection;
    }
  }

  void addPacket(RelayMessage.Packet packet) {
    packets.add(packet);
    packetBytes += packet.getSizeBytes();
    if (packetBytes >= MAX_BUNDLE_BYTES) {
      flush();
    }
  }

  void takeTurn() {
    if (hasAnnouncedBundle || !packets.isEmpty()) {
      hasAnnouncedBundle = !packets.isEmpty();
      sendBundle(turn);
    }
  }

  /** Sends the queued packets outside the link's turn. */
  void flush() {
    sendBundle(RelayMessage.Bundle.NO_TURN);
  }

  void close() {
    connection.close();
  }

  private void sendBundle(int bundleTurn) {
    lastUseNanos = loop.getNanoTime();
    connection.send(new RelayMessage.Bundle(self, bundleTurn, packets));
    packets = new ArrayList<>();
    packetBytes = 0;
    isLate = false;
  }
}
