package dev.ebb.connectors.common;

import dev.ebb.cluster.control.ConnectorReport.Problem;
import dev.ebb.cluster.control.ConnectorReport.Severity;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;

/** A failure that no retry resolves without an operator. */
public final class ConnectorException extends RuntimeException {
  private static final int MAX_CAUSE_COUNT = 8;

  private final Severity severity;

  private ConnectorException(Severity severity, String message) {
    super(message);
    this.severity = severity;
  }

  public static ConnectorException createFailure(String message) {
    return new ConnectorException(Severity.FAILED, message);
  }

  /** Returns the exception for options that cannot apply. */
  public static ConnectorException createRefusal(String message) {
    return new ConnectorException(Severity.REFUSED, message);
  }

  /**
   * Returns the problem that {@code failure} causes, which has {@code severity} unless it names
   * one.
   */
  public static Problem toProblem(Throwable failure, Severity severity) {
    return failure instanceof ConnectorException known
        ? new Problem(known.severity, String.valueOf(known.getMessage()))
        : new Problem(severity, describeFailure(failure));
  }

  /** The methods of a plugin's exception can fail too. */
  static String describeFailure(Throwable failure) {
    try {
      return describeCauses(failure);
    } catch (Throwable _) {
      return failure.getClass().getName();
    }
  }

  /** A client's own message is often only in a cause. */
  private static String describeCauses(Throwable failure) {
    var description = new StringBuilder();
    Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .limit(MAX_CAUSE_COUNT)
        .filter(cause -> !(cause instanceof ExecutionException))
        .map(
            cause ->
                cause.getMessage() == null || cause instanceof Error
                    ? cause.toString()
                    : cause.getMessage())
        .filter(message -> description.indexOf(message) < 0)
        .forEach(message -> description.append(description.isEmpty() ? "" : ": ").append(message));
    return description.toString();
  }
}
