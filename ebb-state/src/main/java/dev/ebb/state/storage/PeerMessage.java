package dev.ebb.state.storage;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.io.Protocol;

/** Reads of another worker's local files. The reader verifies the checksums. */
public sealed interface PeerMessage {
  Protocol<PeerMessage> PROTOCOL = new Protocol<>("state", 1, Codecs.ofSealed(PeerMessage.class));

  /** Asks for a range of the object {@code name}. */
  record ReadRequest(long requestId, String name, long position, int length)
      implements PeerMessage {}

  /** The range, or nothing if the server lacks it or is busy. */
  record ReadResponse(long requestId, Bytes content) implements PeerMessage {}
}
