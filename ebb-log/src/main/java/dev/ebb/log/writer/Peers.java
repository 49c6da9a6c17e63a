package dev.ebb.log.writer;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.control.MetadataClient;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.log.AppendMessage;
import dev.ebb.log.Members;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A writer's connections to replicas, and their health. A failed replica gets only probes until it
 * answers one. New segments then avoid it for a quarantine, which grows while it keeps failing.
 */
final class Peers implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Peers.class);
  private static final Duration PROBE_DELAY = Duration.ofMillis(200);
  private static final Duration SILENCE_REPORT_INTERVAL = Duration.ofMillis(250);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
  private static final long MIN_QUARANTINE_NANOS = Duration.ofMillis(500).toNanos();
  private static final long MAX_QUARANTINE_NANOS = Duration.ofSeconds(16).toNanos();

  /** Receives the events of all replicas. */
  interface Listener {
    void onMessage(Incarnation replica, AppendMessage message);

    void onFailure(Incarnation replica);

    /** Reports that a failed replica answers probes, but cannot write. */
    void onUnwritable(Incarnation replica);

    /** Reports that {@code replica} is responsive again. Earlier messages to it may be lost. */
    void onRecovery(Incarnation replica);
  }

  private final EventLoop loop;
  private final Network network;
  private final MetadataClient metadata;
  private final Listener listener;
  private final Map<Incarnation, Peer> peers = new LinkedHashMap<>();

  Peers(EventLoop loop, Network network, MetadataClient metadata, Listener listener) {
    this.loop = loop;
    this.network = network;
    this.metadata = metadata;
    this.listener = listener;
  }

  /** Sends {@code message}, or discards it if {@code replica} has failed. */
  void send(Incarnation replica, AppendMessage message) {
    Peer peer = peers.computeIfAbsent(replica, Peer::new);
    if (peer.isResponsive) {
      peer.getOrOpenConnection().send(message);
    }
  }

  void reportFailure(Incarnation replica, String reason) {
    peers.computeIfAbsent(replica, Peer::new).fail(reason);
  }

  /** Returns whether {@code replica} is neither fenced nor failed. */
  boolean isUsable(Incarnation replica) {
    Peer peer = peers.get(replica);
    return (peer == null || peer.isResponsive) && !Members.isFenced(metadata, replica);
  }

  boolean areUsable(List<Incarnation> replicas) {
    for (Incarnation replica : replicas) {
      if (!isUsable(replica)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether {@code replica} has been unusable for at least {@code duration}. */
  boolean hasFailedFor(Incarnation replica, Duration duration) {
    Peer peer = peers.get(replica);
    return peer != null
        && !peer.isResponsive
        && loop.getNanoTime() - peer.failureNanos >= duration.toNanos();
  }

  /** Returns the replicas whose probes have been unanswered for a while. */
  List<Member> listSilentReplicas() {
    return peers.values().stream()
        .filter(peer -> peer.isSilent)
        .flatMap(peer -> Stream.ofNullable(metadata.findLiveMember(peer.replica)))
        .toList();
  }

  boolean isQuarantined(Incarnation replica) {
    Peer peer = peers.get(replica);
    return peer != null && loop.getNanoTime() - peer.failureNanos < peer.quarantineNanos;
  }

  /** Disconnects from the replicas outside {@code inUse}, except those with a recent failure. */
  void retainPeers(Set<Incarnation> inUse) {
    for (Peer peer : List.copyOf(peers.values())) {
      boolean isHealthy = peer.isResponsive && !peer.hasFailedRecently();
      if (!inUse.contains(peer.replica)
          && (isHealthy || Members.isFenced(metadata, peer.replica))) {
        peer.close();
        peers.remove(peer.replica);
      }
    }
  }

  @Override
  public void close() {
    peers.values().forEach(Peer::close);
    peers.clear();
  }

  private final class Peer implements Receiver<AppendMessage> {
    private final Incarnation replica;
    private @Nullable Connection<AppendMessage> connection;
    private Cancellable probeTimer = () -> {};
    private Cancellable silenceTimer = () -> {};
    private boolean isResponsive = true;
    private boolean isSilent;
    private long failureNanos;
    private long quarantineNanos;

    Peer(Incarnation replica) {
      this.replica = replica;
    }

    @Override
    public void onMessage(Connection<AppendMessage> source, AppendMessage message) {
      if (!source.equals(connection)) {
        return;
      }
      if (!(message instanceof AppendMessage.Probed(boolean isWritable))) {
        listener.onMessage(replica, message);
        return;
      }
      silenceTimer.cancel();
      isSilent = false;
      if (isWritable) {
        probeTimer.cancel();
        isResponsive = true;
        listener.onRecovery(replica);
      } else {
        restartTimer(PROBE_DELAY, this::sendProbe);
        listener.onUnwritable(replica);
      }
    }

    @Override
    public void onClose(Connection<AppendMessage> source) {
      if (source.equals(connection)) {
        connection = null;
        if (isResponsive) {
          fail("the connection closed");
          metadata.reportSilentReplica(replica, Duration.ZERO);
        } else {
          restartTimer(PROBE_DELAY, this::sendProbe);
        }
      }
    }

    void fail(String reason) {
      if (!isResponsive) {
        return;
      }
      LOG.info("Avoiding log replica {}: {}", replica, reason);
      isResponsive = false;
      quarantineNanos =
          hasFailedRecently()
              ? Math.min(2 * quarantineNanos, MAX_QUARANTINE_NANOS)
              : MIN_QUARANTINE_NANOS;
      failureNanos = loop.getNanoTime();
      silenceTimer = loop.schedulePeriodically(SILENCE_REPORT_INTERVAL, this::reportSilence);
      sendProbe();
      listener.onFailure(replica);
    }

    boolean hasFailedRecently() {
      return quarantineNanos > 0 && loop.getNanoTime() - failureNanos < 2 * MAX_QUARANTINE_NANOS;
    }

    Connection<AppendMessage> getOrOpenConnection() {
      if (connection == null) {
        Address address = Members.getAddress(metadata, replica.node());
        connection = network.connect(address, AppendMessage.PROTOCOL, loop, this);
      }
      return connection;
    }

    void close() {
      silenceTimer.cancel();
      disconnect();
    }

    private void reportSilence() {
      isSilent = true;
      metadata.reportSilentReplica(replica, Duration.ofNanos(loop.getNanoTime() - failureNanos));
    }

    private void disconnect() {
      probeTimer.cancel();
      if (connection != null) {
        connection.close();
        connection = null;
      }
    }

    private void sendProbe() {
      getOrOpenConnection().send(new AppendMessage.Probe(replica));
      restartTimer(
          PROBE_TIMEOUT,
          () -> {
            disconnect();
            sendProbe();
          });
    }

    private void restartTimer(Duration delay, Runnable action) {
      probeTimer.cancel();
      probeTimer = loop.schedule(delay, action);
    }
  }
}
