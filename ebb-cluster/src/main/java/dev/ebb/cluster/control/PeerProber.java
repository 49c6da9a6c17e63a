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
import java.time.Duration;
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

  /** A link that loses one packet in ten practically never has so many fast echoes in a row. */
  private static final int STABLE_ECHO_COUNT = 100;

  /** Below the 200 ms that Linux takes to retransmit a packet. */
  private static final long MAX_ECHO_NANOS = Duration.ofMillis(100).toNanos();

  /** After five minutes any answer suffices, since it may be the peer that is slow. */
  private static final int MAX_UNSTABLE_PERIODS = 600;

  /** A probe, which the peer sends back. */
  sealed interface ProbeMessage {
    Protocol<ProbeMessage> PROTOCOL =
        new Protocol<>("probe", 2, Codecs.ofSealed(ProbeMessage.class));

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
    startProbe(peer, 0);
  }

  /** Probes {@code peer} until its answers show neither loss nor delay, or it is fenced. */
  void probeUntilStable(Incarnation peer) {
    startProbe(peer, STABLE_ECHO_COUNT);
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

  private void startProbe(Incarnation peer, int minFastEchoCount) {
    Member member = metadata.findLiveMember(peer);
    if (member != null) {
      probes.computeIfAbsent(
          peer, _ -> new Probe(peer, member.descriptor().address(), minFastEchoCount));
    }
  }

  private void repeatProbes() {
    for (Probe probe : probes.values()) {
      if (++probe.periodCount >= PERIODS_UNTIL_UNREACHABLE) {
        onUnreachable.accept(probe.peer);
      }
      // A new connection avoids TCP's backoff once a partition has ended.
      if (!probe.connection.isOpen() || probe.periodCount % PERIODS_UNTIL_UNREACHABLE == 0) {
        probe.connection.close();
        probe.connection = probe.openConnection();
      }
    }
  }

  private final class Probe implements Receiver<ProbeMessage> {
    final Incarnation peer;
    final Address address;
    final int minFastEchoCount;
    Connection<ProbeMessage> connection;
    int periodCount;
    int fastEchoCount;
    long sendNanos;
    boolean isAnswered;

    Probe(Incarnation peer, Address address, int minFastEchoCount) {
      this.peer = peer;
      this.address = address;
      this.minFastEchoCount = minFastEchoCount;
      connection = openConnection();
    }

    Connection<ProbeMessage> openConnection() {
      var opened = network.connect(address, ProbeMessage.PROTOCOL, loop, this);
      sendEcho(opened);
      return opened;
    }

    void sendEcho(Connection<ProbeMessage> target) {
      sendNanos = loop.getNanoTime();
      target.send(new ProbeMessage.Echo());
    }

    @Override
    public void onMessage(Connection<ProbeMessage> source, ProbeMessage message) {
      fastEchoCount = loop.getNanoTime() - sendNanos < MAX_ECHO_NANOS ? fastEchoCount + 1 : 0;
      if (fastEchoCount < minFastEchoCount && periodCount < MAX_UNSTABLE_PERIODS) {
        sendEcho(source);
      } else {
        isAnswered = true;
        removeFinishedProbes();
      }
    }
  }
}
