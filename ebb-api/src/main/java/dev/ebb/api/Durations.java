package dev.ebb.api;

import java.time.Duration;

/** Checks the durations among a stage's arguments. */
final class Durations {
  /** Keeps the sum of a time and a few durations within the range of timers. */
  private static final Duration MAX_DURATION = Duration.ofDays(36_500);

  private Durations() {}

  /** Returns {@code duration}, which must be from {@code minMs} to 100 years. */
  static long requireMillis(String stageName, String parameterName, Duration duration, long minMs) {
    InvalidPipelineException.requireArgument(stageName, parameterName, duration);
    if (duration.compareTo(Duration.ofMillis(minMs)) < 0 || duration.compareTo(MAX_DURATION) > 0) {
      throw new InvalidPipelineException(
          "the %s of '%s' must be from %s to 100 years, but is %s"
              .formatted(
                  parameterName, stageName, minMs < 0 ? "-100 years" : minMs + " ms", duration));
    }
    return duration.toMillis();
  }

  static long requireSignedMillis(String stageName, String parameterName, Duration duration) {
    return requireMillis(stageName, parameterName, duration, -MAX_DURATION.toMillis());
  }
}
