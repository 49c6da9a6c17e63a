package dev.ebb.testkit;

import org.jspecify.annotations.Nullable;

/** A fault in user code. Operators catch {@link AssertionError}, but let this pass. */
final class ContractViolation extends Error {
  ContractViolation(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
