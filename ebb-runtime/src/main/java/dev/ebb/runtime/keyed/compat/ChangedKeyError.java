package dev.ebb.runtime.keyed.compat;

/** An error stops the task with its input, where an exception would give a dead letter. */
public final class ChangedKeyError extends Error {
  public ChangedKeyError(String message) {
    super(message);
  }
}
