package dev.ebb.state;

/**
 * A read needs a block that is not in memory. The caller rolls back, and retries in {@link
 * TaskStore#whenReadsComplete}. It is an {@link Error} so that user code does not catch it.
 */
public final class StateUnavailableException extends Error {
  @SuppressWarnings("StaticAssignmentOfThrowable") // It has no stack trace or mutable state.
  public static final StateUnavailableException INSTANCE = new StateUnavailableException();

  private StateUnavailableException() {
    super("a state block is being fetched", null, false, false);
  }
}
