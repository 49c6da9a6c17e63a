package dev.ebb.cluster.control;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import java.util.HashMap;
import java.util.Map;

/** Suspects each peer that answers none of a component's requests in time. */
public final class StallTimers {
  private final EventLoop loop;
  private final MetadataClient metadata;
  private final Map<Incarnation, Cancellable> timers = new HashMap<>();

  public StallTimers(EventLoop loop, MetadataClient metadata) {
    this.loop = loop;
    this.metadata = metadata;
  }

  public void recordRequest(Incarnation peer) {
    timers.computeIfAbsent(
        peer, _ -> loop.schedule(MetadataClient.STALL_TIMEOUT, () -> suspectPeer(peer)));
  }

  public void recordAnswer(Incarnation peer) {
    Cancellable timer = timers.remove(peer);
    if (timer != null) {
      timer.cancel();
    }
  }

  private void suspectPeer(Incarnation peer) {
    timers.remove(peer);
    metadata.suspectPeer(peer);
  }
}
