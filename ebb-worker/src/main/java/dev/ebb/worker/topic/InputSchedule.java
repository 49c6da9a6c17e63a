package dev.ebb.worker.topic;

/** Tells a gateway when producers should send, so that their records just make a tick. */
public interface InputSchedule {
  /** For a node without ticks, where input is always due. */
  InputSchedule UNTIMED =
      new InputSchedule() {
        @Override
        public long getLeadNanos() {
          return 0;
        }

        @Override
        public void recordReactionTime(long reactionNanos) {}

        @Override
        public void whenInputIsDue(Runnable action) {
          action.run();
        }
      };

  /** Returns how long before a tick producers are prompted to send. */
  long getLeadNanos();

  /** Reports how long a producer with queued records took to send them when it was prompted. */
  void recordReactionTime(long reactionNanos);

  /** Runs {@code action} after the next tick, {@link #getLeadNanos} before the one after it. */
  void whenInputIsDue(Runnable action);
}
