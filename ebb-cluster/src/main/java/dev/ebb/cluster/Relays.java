package dev.ebb.cluster;

/** What workers and the planner both assume about relayed shuffles. */
public final class Relays {
  /**
   * With fewer workers, relays save less than the ticks that they cost: see
   * journal/decisions/ticks.md.
   */
  public static final int MAX_DIRECT_WORKERS = 36;

  private Relays() {}

  /** Returns whether a cluster with {@code activeWorkerCount} relays its handoffs. */
  public static boolean isRelayed(double activeWorkerCount) {
    return activeWorkerCount > MAX_DIRECT_WORKERS;
  }
}
