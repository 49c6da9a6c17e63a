package dev.ebb.worker.relay;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.Protocol;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a worker sends to a neighbor on the grid. */
sealed interface RelayMessage {
  Protocol<RelayMessage> PROTOCOL = new Protocol<>("relay", 4, RelayMessage.class);

  /**
   * The packets of all tunnels that cross one link. A bundle that has packets and a turn announces
   * another in the next exchange, which is sent even if it is empty.
   *
   * @param turn the link's turn in the exchange, or {@link #NO_TURN}
   */
  record Bundle(NodeId sender, int turn, List<Packet> packets) implements RelayMessage {
    /** Marks an additional bundle, whose packets are late or too many to wait. */
    static final int NO_TURN = -1;
  }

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

    private static final int HEADER_BYTES = 32;

    int getSizeBytes() {
      return HEADER_BYTES + (content == null ? 0 : content.length());
    }

    /** Returns whether the path is reversed, and so takes a whole exchange per hop. */
    boolean isOnReversePath() {
      return isReply && number != UNORDERED;
    }
  }
}
