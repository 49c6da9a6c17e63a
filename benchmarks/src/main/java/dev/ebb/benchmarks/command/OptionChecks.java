package dev.ebb.benchmarks.command;

/** Validation of option values. */
final class OptionChecks {
  private OptionChecks() {}

  static int requireInRange(String option, int value, int min, int max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          "%s must be from %d to %d, but is %d".formatted(option, min, max, value));
    }
    return value;
  }
}
