package dev.ebb.state;

/** Limits the rate of a transfer. */
@FunctionalInterface
public interface TransferPacer {
  /** Later runs {@code step}, which sends or receives {@code byteCount} bytes, on the loop. */
  void submitStep(int byteCount, Runnable step);
}
