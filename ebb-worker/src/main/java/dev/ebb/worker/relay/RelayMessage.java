package dev.ebb.worker.relay;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.Protocol;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a worker sends to a neighbor on the grid. */
sealed interface RelayMessage {
  Protocol<RelayMessage> PROTOCOL = new Protocol<>("relay", 2, Codecs.ofSealed(RelayMessage.class));

  /** The packets of all tunnels that cross one link, for one flush interval. */
  record Bundle(NodeId sender, List<Packet> packets) implements RelayMessage {}

  /**
   * One message of a tunnel.
   *
   * @param path the nodes from this packet's sender to its recipient, both included
   * @param number counts the tunnel's packets in this direction from 0, or is {@link #UNORDERED}
   * @param content the encoded message, or null to close the tunnel
   */
  record Packet(
      long tunnelId, boolean isReply, List<NodeId> path, long number, @Nullable Bytes content) {
    /** The number of a reply's copy, which takes its sender's own path and may be lost. */
    static final long UNORDERED = -1;

    /** Returns whether the path is reversed, and so takes a whole tick per hop. */
    boolean isOnReversePath() {
      return isReply && number != UNORDERED;
    }
  }
}
