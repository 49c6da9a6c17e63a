package dev.ebb.worker;

import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.Member;

/** Counts the bytes, in both directions, on the connections that a worker opens to other zones. */
final class CrossZoneMeter {
  private final Network network;
  private final ControlPlane control;

  CrossZoneMeter(Network network, ControlPlane control) {
    this.network = network;
    this.control = control;
  }

  /** Returns the bytes since the last call. */
  long takeByteCount() {
    String ownZone = getCloudZone(control.getSelf());
    return ownZone.isEmpty()
        ? 0
        : control.getMembers().stream()
            .filter(member -> !getCloudZone(member).equals(ownZone))
            .mapToLong(member -> network.takeByteCount(member.descriptor().address()))
            .sum();
  }

  /** A slash starts a smaller failure domain within the zone. */
  private static String getCloudZone(Member member) {
    return member.descriptor().zone().split("/", 2)[0];
  }
}
