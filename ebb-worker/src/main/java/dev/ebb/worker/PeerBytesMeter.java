package dev.ebb.worker;

import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.control.PeerBytes;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.Member;
import java.util.Map;
import java.util.TreeMap;

/** Counts the bytes, in both directions, on the connections that a worker opens to other nodes. */
final class PeerBytesMeter {
  private final Network network;
  private final ControlPlane control;

  PeerBytesMeter(Network network, ControlPlane control) {
    this.network = network;
    this.control = control;
  }

  /** Returns the bytes since the last call, by the name of their protocol. */
  Map<String, PeerBytes> takeTraffic() {
    String ownZone = getCloudZone(control.getSelf());
    var traffic = new TreeMap<String, PeerBytes>();
    for (Member member : control.getMembers()) {
      boolean isCrossZone = !ownZone.isEmpty() && !getCloudZone(member).equals(ownZone);
      network
          .takeByteCounts(member.descriptor().address())
          .forEach(
              (protocol, byteCount) ->
                  traffic.merge(
                      protocol,
                      new PeerBytes(byteCount, isCrossZone ? byteCount : 0),
                      PeerBytes::add));
    }
    return traffic;
  }

  /** A slash starts a smaller failure domain within the zone. */
  private static String getCloudZone(Member member) {
    return member.descriptor().zone().split("/", 2)[0];
  }
}
