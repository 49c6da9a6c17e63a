package dev.ebb.api.sink;

/** Says that a retry of the same record would fail too. Its partition waits for an operator. */
public final class RejectedRecordException extends Exception {
  public RejectedRecordException(String reason) {
    super(reason);
  }

  public RejectedRecordException(String reason, Throwable cause) {
    super(reason, cause);
  }
}
