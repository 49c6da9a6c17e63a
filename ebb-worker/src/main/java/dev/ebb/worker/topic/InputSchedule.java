package dev.ebb.worker.topic;

import java.time.Duration;

/** Tells a gateway when producers should send, so that their records just make a tick. */
@FunctionalInterface
public interface InputSchedule {
  /** The time that a producer has from a response until its next request must have arrived. */
  Duration REACTION_TIME = Duration.ofMillis(8);

  /** Runs {@code action} after the next tick, when producers should send for the one after it. */
  void whenInputIsDue(Runnable action);
}
