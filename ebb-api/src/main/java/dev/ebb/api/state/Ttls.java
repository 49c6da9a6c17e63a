package dev.ebb.api.state;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The check that all descriptors share. */
final class Ttls {
  /** Keeps every deadline within the range of the store's timers. */
  private static final Duration MAX_TTL = Duration.ofDays(36_500);

  private Ttls() {}

  static void validateTtl(String stateName, @Nullable Duration ttl) {
    if (ttl != null && (ttl.compareTo(MAX_TTL) > 0 || ttl.toMillis() < 1)) {
      throw new IllegalArgumentException(
          "the ttl of state '" + stateName + "' must be from 1 ms to 100 years, but is " + ttl);
    }
  }
}
