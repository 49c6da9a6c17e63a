package dev.ebb.worker.scheduler;

import java.time.Duration;

/**
 * Divides a worker's turns between its replays and its serving tasks. A failover's replay has the
 * oldest records, so it gets all turns at first, and then every second one. A speculative replay
 * may be discarded, so it gets the time that is left, and every fifth turn if there is none.
 */
final class ReplayPriority {
  /** Covers the usual lag of a standby, and bounds the delay of the serving tasks. */
  private static final long MAX_EXCLUSIVE_NANOS = Duration.ofMillis(500).toNanos();

  /** A replay after a gap of this length belongs to another failover. */
  private static final long MIN_GAP_NANOS = Duration.ofSeconds(2).toNanos();

  private static final int TURNS_PER_REPLAY_TURN = 2;
  private static final int TURNS_PER_SPECULATIVE_TURN = 5;

  private long replayNanos;
  private long lastTurnEndNanos;
  private long turnCount;

  /** Returns whether a replay gets the next turn, although a serving task is runnable. */
  boolean takeTurn(long nowNanos, boolean isSpeculative, boolean isSaturated) {
    if (isSpeculative) {
      return isSaturated && ++turnCount % TURNS_PER_SPECULATIVE_TURN == 0;
    }
    return getReplayNanos(nowNanos) < MAX_EXCLUSIVE_NANOS
        || ++turnCount % TURNS_PER_REPLAY_TURN == 0;
  }

  /** Counts the turn of a replay. */
  void recordTurn(long startNanos, long endNanos) {
    replayNanos = getReplayNanos(startNanos) + endNanos - startNanos;
    lastTurnEndNanos = endNanos;
  }

  private long getReplayNanos(long nowNanos) {
    return nowNanos - lastTurnEndNanos < MIN_GAP_NANOS ? replayNanos : 0;
  }
}
