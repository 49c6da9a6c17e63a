package dev.ebb.benchmarks.workload;

/**
 * The times at which one truck records its positions.
 *
 * <p>The clock advances on the axis of the fleet's cumulative position count, where the truck's
 * mean interval is the inverse of its share. The rate profile maps that axis to time, so the trucks
 * together follow the profile without any shared state.
 */
final class TruckClock {
  private final int truck;
  private final Traffic traffic;
  private final RateProfile profile;
  private double fleetCount;
  private long epoch;
  private double epochEndCount;
  private double share;

  TruckClock(int truck, Traffic traffic, RateProfile profile) {
    this.truck = truck;
    this.traffic = traffic;
    this.profile = profile;
    // A truck that is offline at time 0 already holds positions, so short runs have uploads too.
    Traffic.Outage outage = traffic.findOutage(truck, 0);
    long startMillis = outage == null ? 0 : outage.startMillis() + 1;
    fleetCount = profile.getCountAt(startMillis / 1e3);
    enterEpoch(Traffic.getEpoch(startMillis));
  }

  /** Advances by a multiple of the truck's mean interval, and returns the time in milliseconds. */
  long advance(double intervals) {
    double remaining = intervals;
    while (fleetCount + remaining / share > epochEndCount) {
      remaining -= (epochEndCount - fleetCount) * share;
      fleetCount = epochEndCount;
      enterEpoch(epoch + 1);
    }
    fleetCount += remaining / share;
    return (long) Math.floor(profile.getSecondsAt(fleetCount) * 1e3);
  }

  private void enterEpoch(long newEpoch) {
    epoch = newEpoch;
    epochEndCount = profile.getCountAt((epoch + 1) * Traffic.EPOCH_MILLIS / 1e3);
    share = traffic.getShare(truck, epoch);
  }
}
