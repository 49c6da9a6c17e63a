package dev.ebb.connectors.common;

/**
 * The cause of a rejection that all records may share, as from a faulty trigger. The sink names the
 * record, but {@code --allow-loss} does not skip it.
 */
public final class UnknownFailure extends Exception {
  public UnknownFailure(Throwable cause) {
    super(cause);
  }
}
