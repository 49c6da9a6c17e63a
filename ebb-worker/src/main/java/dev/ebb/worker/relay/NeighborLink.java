package dev.ebb.worker.relay;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The connection to one neighbor, and the packets that wait for its next bundle. */
final class NeighborLink {

  private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long MIN_ADOPTION_AGE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int MAX_BUNDLE_BYTES = 1 << 20;
  private static final int PACKET_HEADER_BYTES = 32;

  private final EventLoop loop;
  private final NodeId self;

  private final long creationNanos;
  private Connection<RelayMessage> connection;
  private List<RelayMessage.Packet> packets = new ArrayList<>();
  private int packetBytes;
  private @Nullable Cancellable flushTimer;

  private long flushNanos;
  private long lastUseNanos;

  NeighborLink(EventLoop loop, NodeId self, Connection<RelayMessage> connection) {
    this.loop = loop;
    this.connection = connection;
    this.self = self;

    creationNanos = loop.getNanoTime();
    lastUseNanos = creationNanos;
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

  void recordBundle() {
    lastUseNanos = loop.getNanoTime();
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

  void add(RelayMessage.Packet packet, long deadlineNanos) {
    packets.add(packet);
    packetBytes += PACKET_HEADER_BYTES + (packet.content() == null ? 0 : packet.content().length());
    if (packetBytes >= MAX_BUNDLE_BYTES) {
      flush();
    } else if (flushTimer == null || deadlineNanos - flushNanos < 0) {
      cancelFlush();
      flushNanos = deadlineNanos;
      long delayNanos = deadlineNanos - loop.getNanoTime();
      flushTimer = loop.schedule(Duration.ofNanos(delayNanos), this::flush);
    }
  }

  void close() {
    cancelFlush();
    connection.close();
  }

  private void flush() {
    cancelFlush();
    lastUseNanos = loop.getNanoTime();
    connection.send(new RelayMessage.Bundle(self, packets));
    packets = new ArrayList<>();
    packetBytes = 0;
  }

  private void cancelFlush() {
    if (flushTimer != null) {
      flushTimer.cancel();
      flushTimer = null;
    }
  }
}
