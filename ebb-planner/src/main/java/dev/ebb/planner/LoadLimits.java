package dev.ebb.planner;

/**
 * The band in which the most loaded worker is kept. Its width keeps noise from moving tasks.
 *
 * @param targetLoad the load that a new worker count is chosen for
 * @param scaleInLoad the same, less what the shorter flush interval during migrations adds
 */
record LoadLimits(double targetLoad, double scaleInLoad) {
  /** Returns the load above which a worker gives up tasks. */
  double getRebalanceLoad() {
    return targetLoad + 0.38 * (1 - targetLoad);
  }

  /** Returns the load above which workers are added, if moving tasks does not suffice. */
  double getScaleOutLoad() {
    return targetLoad + 0.4 * (1 - targetLoad);
  }
}
