package dev.ebb.cluster.system;

import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Remembers that a peer's release is incompatible with this one. Any thread may use it. */
final class VersionMismatches {
  private static final Logger LOG = LoggerFactory.getLogger(VersionMismatches.class);

  /** Peers reconnect several times a second, so an older mismatch has ended. */
  private static final long RETENTION_NANOS = Duration.ofSeconds(10).toNanos();

  private @Nullable String description;
  private long recordedNanos;

  void recordGreeting(String peer, String peerGreeting, String ownGreeting) {
    recordMismatch(
        ("%s runs another release: its protocol version is '%s', and this node's is '%s'. Stop all"
                + " nodes, and start them with one release")
            .formatted(peer, peerGreeting, ownGreeting));
  }

  synchronized void recordMismatch(String newDescription) {
    boolean isNew = findMismatch().isEmpty();
    description = newDescription;
    recordedNanos = System.nanoTime();
    if (isNew) {
      LOG.warn("Refusing connections: {}", description);
    }
  }

  synchronized Optional<String> findMismatch() {
    return Optional.ofNullable(description)
        .filter(_ -> System.nanoTime() - recordedNanos < RETENTION_NANOS);
  }
}
