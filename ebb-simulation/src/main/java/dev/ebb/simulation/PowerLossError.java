package dev.ebb.simulation;

/** Unwinds the action during which its machine lost power. No production code catches it. */
final class PowerLossError extends Error {
  PowerLossError() {
    super("the machine lost power", null, false, false);
  }
}
