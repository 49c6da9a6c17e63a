package dev.ebb.worker.topic;

/** Lets a gateway make its producers send in one wave per tick, which the worker then commits. */
public interface InputSchedule {
  /** For a node without ticks, where input is always due. */
  InputSchedule UNTIMED =
      new InputSchedule() {
        @Override
        public long getStragglerTimeoutNanos() {
          return 0;
        }

        @Override
        public void onUrgentRequest(Object connection) {}

        @Override
        public void whenInputIsDue(Runnable action) {
          action.run();
        }
      };

  /** Returns the longest time for which the first request of a wave waits for the others. */
  long getStragglerTimeoutNanos();

  /**
   * Reports a request whose records have already waited in their producer. It is committed with the
   * requests of the other connections that are due, and does not wait for a tick.
   */
  void onUrgentRequest(Object connection);

  /** Runs {@code action} at the next tick. */
  void whenInputIsDue(Runnable action);
}
