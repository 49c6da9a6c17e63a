package dev.ebb.worker.forwarding;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.io.Protocol;
import java.util.Locale;

/** A service at the internal {@code address} that passes producers' batches to their owners. */
public record Forwarder(Address address, Kind kind) {
  /** The producers' interface. One process can have both, with different lifetimes. */
  public enum Kind {
    HTTP,
    KAFKA
  }

  private static final Protocol<ForwarderMessage> BASE_PROTOCOL =
      new Protocol<>("forwarder", 1, ForwarderMessage.class);

  Protocol<ForwarderMessage> createProtocol() {
    return new Protocol<>(
        kind.name().toLowerCase(Locale.ROOT) + "-" + BASE_PROTOCOL.name(),
        BASE_PROTOCOL.version(),
        BASE_PROTOCOL.codec());
  }
}
