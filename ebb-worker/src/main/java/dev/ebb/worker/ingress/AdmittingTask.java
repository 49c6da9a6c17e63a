package dev.ebb.worker.ingress;

import dev.ebb.worker.commit.LoggedTask;

/** What the classes that admit and acknowledge inputs need of their task. */
public interface AdmittingTask extends LoggedTask {
  /** Returns the version of the pipeline for each new block. A replayed block keeps its own. */
  int getVersion();

  /** Runs all blocks that have not begun with the current version. */
  void upgradeVersion();

  int getCoreIndex();

  /** Ends a sleep. It must precede every change that a tick may have to act on. */
  void wakeUp();

  void scheduleIfRunnable();

  /** Continues whatever has waited for space in the outbox, or for the store. */
  void advance();
}
