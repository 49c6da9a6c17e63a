package dev.ebb.examples.fleet.telemetry;

/** A value breaks the input rules. It has no stack trace, since bad input is expected. */
public final class InvalidTelemetryException extends Exception {
  InvalidTelemetryException(String message) {
    super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }
}
