package dev.ebb.examples.fleet.telemetry;

/** Who drives a truck, where it belongs, and how fast it may go. */
public record Assignment(int driver, int depot, int region, int limitKmh) {
  /** Applies until a truck's first assignment. */
  public static final Assignment DEFAULT = new Assignment(0, 0, 0, 105);
}
