package dev.ebb.runtime.call;

import dev.ebb.api.Pipeline;

/** Stops the task of a stage that must not drop a record. See {@link Pipeline#stopOnException}. */
public final class StageFailedError extends Error {
  public StageFailedError(Throwable thrown) {
    Throwable failure = UserCode.copyFailure(thrown);
    super("threw " + failure + ", and the pipeline stops on exceptions", failure);
    setStackTrace(failure.getStackTrace());
  }
}
