package dev.ebb.cluster.control;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.Member;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells a broken link from a slow peer, when traffic to that peer has stalled. Only suspected peers
 * are probed, since probing all pairs would cost more messages than the pipeline. It counts its own
 * ticks, so that a pause of this node is not held against a peer.
 */
final class PeerProber implements AutoCloseable {
  private static final long TICK_MS = 250;
  private static final long RETRY_INTERVAL_MS = 500;
  private static final long MIN_REPORTED_SILENCE_MS = 500;

  /** A slow link has this many retry intervals to answer a probe. */
  private static final int MAX_OPEN_PROBES_PER_PEER = 10;

  /** An overload stalls all links at once, and must not be worsened by probes. */
  private static final int MAX_NEW_PEERS_PER_TICK = 2;

  private static final int MAX_PROBED_PEERS = 16;

  private final EventLoop loop;
  private final Network network;
  private final MetadataClient metadata;
  private final Consumer<ControlMessage.Unreachable> reporter;
  private final SequencedSet<Incarnation> queuedPeers = new LinkedHashSet<>();
  private final Map<Incarnation, Silence> silences = new LinkedHashMap<>();
  private @Nullable Cancellable timer;

  private static final class Silence {
    final Deque<EchoProbe> probes = new ArrayDeque<>();
    long durationMs;
  }

  PeerProber(
      EventLoop loop,
      Network network,
      MetadataClient metadata,
      Consumer<ControlMessage.Unreachable> reporter) {
    this.loop = loop;
    this.network = network;
    this.metadata = metadata;
    this.reporter = reporter;
  }

  /** Probes {@code peer} until it answers, is fenced, or is cleared. */
  void suspectPeer(Incarnation peer) {
    if (!silences.containsKey(peer) && queuedPeers.add(peer) && timer == null) {
      timer = loop.schedule(Duration.ZERO, this::runTick);
    }
  }

  void clearSuspicion(Incarnation peer) {
    queuedPeers.remove(peer);
    Silence silence = silences.remove(peer);
    if (silence != null) {
      silence.probes.forEach(EchoProbe::cancel);
    }
  }

  @Override
  public void close() {
    if (timer != null) {
      timer.cancel();
    }
    List.copyOf(silences.keySet()).forEach(this::clearSuspicion);
  }

  private void runTick() {
    int maxCount = Math.min(silences.size() + MAX_NEW_PEERS_PER_TICK, MAX_PROBED_PEERS);
    while (!queuedPeers.isEmpty() && silences.size() < maxCount) {
      silences.put(queuedPeers.removeFirst(), new Silence());
    }
    timer = silences.isEmpty() ? null : loop.schedule(Duration.ofMillis(TICK_MS), this::runTick);
    new LinkedHashMap<>(silences).forEach(this::probePeer);
  }

  private void probePeer(Incarnation peer, Silence silence) {
    Member member = metadata.findLiveMember(peer);
    if (member == null) {
      clearSuspicion(peer);
      return;
    }
    if (silence.durationMs % RETRY_INTERVAL_MS == 0) {
      if (silence.probes.size() == MAX_OPEN_PROBES_PER_PEER) {
        silence.probes.remove().cancel();
      }
      silence.probes.add(
          EchoProbe.start(loop, network, member.descriptor().address(), _ -> clearSuspicion(peer)));
    }
    if (silence.durationMs >= MIN_REPORTED_SILENCE_MS) {
      reporter.accept(new ControlMessage.Unreachable(peer, silence.durationMs));
    }
    silence.durationMs += TICK_MS;
  }
}
