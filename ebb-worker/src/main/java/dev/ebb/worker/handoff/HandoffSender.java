package dev.ebb.worker.handoff;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.worker.task.Channel;
import dev.ebb.worker.task.Input;
import dev.ebb.worker.task.WorkerMetrics;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sends the ready slices of all of a worker's channels, in one frame per peer. A message costs as
 * much as a hundred records, so it flushes when a commit has released slices, and once per flush
 * interval for those that must be sent again.
 */
public final class HandoffSender implements AutoCloseable {
  private final EventLoop loop;
  private final Network network;
  private final ControlPlane control;
  private final WorkerMetrics metrics;
  private final NodeId self;
  private final List<Channel> readyChannels = new ArrayList<>();
  private final Map<Incarnation, PeerLink> links = new LinkedHashMap<>();

  public HandoffSender(
      EventLoop loop, Network network, ControlPlane control, WorkerMetrics metrics) {
    this.loop = loop;
    this.network = network;
    this.control = control;
    this.metrics = metrics;
    self = control.getSelf().getNodeId();
  }

  /** Includes {@code channel} in every flush until it has nothing left to send. */
  public void addReadyChannel(Channel channel) {
    readyChannels.add(channel);
  }

  public void tick() {
    closeFailedLinks();
    flush();
  }

  @Override
  public void close() {
    links.values().forEach(PeerLink::close);
    links.clear();
    readyChannels.clear();
  }

  public void flush() {
    long nowNanos = loop.getNanoTime();
    for (Channel channel : readyChannels) {
      Route route = control.getRoute(channel.getTarget());
      PeerLink link = route == null ? null : getLink(route.owner());
      if (route != null && link != null && link.isWritable()) {
        channel.transmit(
            route.owner(),
            nowNanos,
            slice -> {
              link.add(channel, slice);
              countRecords(route.owner().node(), slice);
            });
      }
    }
    readyChannels.removeIf(Channel::dequeueIfIdle);
    links.values().forEach(PeerLink::flush);
  }

  private void countRecords(NodeId peer, Input.Slice slice) {
    if (peer.equals(self)) {
      metrics.addLocalRecords(slice.recordCount());
    } else {
      metrics.addRemoteRecords(slice.recordCount());
      metrics.addPeer(peer);
    }
  }

  private @Nullable PeerLink getLink(Incarnation peer) {
    PeerLink link = links.get(peer);
    if (link == null) {
      Member member = control.findLiveMember(peer);
      if (member != null) {
        link = new PeerLink(loop, network, self, member.descriptor().address());
        links.put(peer, link);
      }
    }
    return link;
  }

  private void closeFailedLinks() {
    long nowNanos = loop.getNanoTime();
    links
        .entrySet()
        .removeIf(
            entry -> {
              boolean hasFailed =
                  !entry.getValue().isHealthy(nowNanos)
                      || control.findLiveMember(entry.getKey()) == null;
              if (hasFailed) {
                entry.getValue().close();
                control.suspectPeer(entry.getKey());
              }
              return hasFailed;
            });
  }
}
