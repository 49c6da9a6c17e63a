package dev.ebb.cluster.control;

import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Protocol;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.cluster.metadata.Member;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether this node reaches certain other members. Only suspected ones are probed, since
 * probing all pairs would cost more messages than the pipeline.
 */
final class PeerProber implements AutoCloseable {
  private static final int PERIODS_UNTIL_UNREACHABLE = 6;

  /** A probe, which the peer sends back. */
  sealed interface ProbeMessage {
    Protocol<ProbeMessage> PROTOCOL =
        new Protocol<>("probe", 1, Codecs.ofSealed(ProbeMessage.class));

    record Echo() implements ProbeMessage {}
  }

  private final EventLoop loop;
  private final Network network;
  private final MetadataClient metadata;
  private final Consumer<Incarnation> onUnreachable;
  private final Cancellable listener;
  private final Cancellable timer;
  private final Map<Incarnation, Probe> probes = new LinkedHashMap<>();
  private @Nullable Runnable onAllReached;

  /** Calls {@code onUnreachable} once per heartbeat interval for each peer that stays silent. */
  PeerProber(
      EventLoop loop,
      Network network,
      MetadataClient metadata,
      Consumer<Incarnation> onUnreachable) {
    this.loop = loop;
    this.network = network;
    this.metadata = metadata;
    this.onUnreachable = onUnreachable;
    listener = network.listen(ProbeMessage.PROTOCOL, loop, Connection::send);
    timer = loop.schedulePeriodically(ControlMessage.HEARTBEAT_INTERVAL, this::repeatProbes);
  }

  /** Probes {@code peer} until it answers or is fenced. */
  void probe(Incarnation peer) {
    Member member = metadata.findLiveMember(peer);
    if (member != null) {
      probes.computeIfAbsent(peer, _ -> new Probe(peer, member.descriptor().address()));
    }
  }

  /** Runs {@code callback} once no probe is left. */
  void whenAllReached(Runnable callback) {
    onAllReached = callback;
    removeFinishedProbes();
  }

  void removeFinishedProbes() {
    for (Probe probe : List.copyOf(probes.values())) {
      if (probe.isAnswered || metadata.findLiveMember(probe.peer) == null) {
        probe.connection.close();
        probes.remove(probe.peer);
      }
    }
    Runnable callback = onAllReached;
    if (probes.isEmpty() && callback != null) {
      onAllReached = null;
      callback.run();
    }
  }

  @Override
  public void close() {
    listener.cancel();
    timer.cancel();
    probes.values().forEach(probe -> probe.connection.close());
    probes.clear();
    onAllReached = null;
  }

  private void repeatProbes() {
    for (Probe probe : probes.values()) {
      if (++probe.silentPeriods >= PERIODS_UNTIL_UNREACHABLE) {
        onUnreachable.accept(probe.peer);
      }
      // A new connection avoids TCP's backoff once a partition has ended.
      if (!probe.connection.isOpen() || probe.silentPeriods % PERIODS_UNTIL_UNREACHABLE == 0) {
        probe.connection.close();
        probe.connection = probe.sendEcho();
      }
    }
  }

  private final class Probe implements Receiver<ProbeMessage> {
    final Incarnation peer;
    final Address address;
    Connection<ProbeMessage> connection;
    int silentPeriods;
    boolean isAnswered;

    Probe(Incarnation peer, Address address) {
      this.peer = peer;
      this.address = address;
      connection = sendEcho();
    }

    Connection<ProbeMessage> sendEcho() {
      var opened = network.connect(address, ProbeMessage.PROTOCOL, loop, this);
      opened.send(new ProbeMessage.Echo());
      return opened;
    }

    @Override
    public void onMessage(Connection<ProbeMessage> source, ProbeMessage message) {
      isAnswered = true;
      removeFinishedProbes();
    }
  }
}
