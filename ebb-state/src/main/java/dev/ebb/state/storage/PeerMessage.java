package dev.ebb.state.storage;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.cluster.io.Protocol;
import java.util.List;

/** Reads of another worker's local files. The reader verifies the checksums. */
public sealed interface PeerMessage {
  Protocol<PeerMessage> PROTOCOL = new Protocol<>("state", 3, PeerMessage.class);

  int MAX_RANGE_COUNT = 128;

  /** Asks for up to {@link #MAX_RANGE_COUNT} ranges. */
  record ReadRequest(long requestId, List<ObjectRange> ranges) implements PeerMessage {}

  /** The content of each range, which is empty if the server lacks it or is busy. */
  record ReadResponse(long requestId, List<Bytes> contents) implements PeerMessage {}
}
