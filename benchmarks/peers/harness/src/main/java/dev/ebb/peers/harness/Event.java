package dev.ebb.peers.harness;

import java.util.Locale;

/** What happens to the engine under load. */
enum Event {
  NONE,
  /** The worker count doubles. */
  RESCALE,
  /** A worker receives SIGKILL. */
  FAILOVER;

  /** A setting with this prefix replaces the one without it. */
  String getSettingsPrefix() {
    return "on-" + name().toLowerCase(Locale.ROOT) + ".";
  }
}
