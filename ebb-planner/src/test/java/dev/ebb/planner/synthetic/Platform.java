package dev.ebb.planner.synthetic;

/**
 * The true costs of the engine on some machines.
 *
 * @param baseLoad the load of having any task
 * @param linkNanos per link and flush, at each end
 * @param clientNanos per flush, for all producers of a worker that has source tasks
 * @param taskNanos per task and flush
 * @param sliceNanos per slice, of which each channel carries at most one per flush
 * @param recordNanos per record that a task receives and logs, outside its execution
 * @param cacheMissLoad per chain and worker, for the first records of each flush
 * @param noise how much machines differ and vary, relative to shared one-core VMs
 * @param stealsPerSecond how often a host starts to take part of a machine's time, for seconds
 */
public record Platform(
    double baseLoad,
    double linkNanos,
    double clientNanos,
    double taskNanos,
    double sliceNanos,
    double recordNanos,
    double cacheMissLoad,
    double noise,
    double stealsPerSecond) {
  /** Version 0.1.0 on one-core VMs. {@code CalibrationTest} compares it with measurements. */
  public static final Platform HIGH_OVERHEAD =
      new Platform(0.15, 220_000, 6_000_000, 45_000, 14_000, 800, 0, 1, 0);

  /** The same VMs, with a fixed cost of 0.15 per worker and no cost per slice. */
  public static final Platform LOW_OVERHEAD =
      new Platform(0.06, 110_000, 2_200_000, 10_000, 0, 800, 0.06, 1, 0);

  /** The VMs of the fleet's day. {@code CalibrationTest} compares it with a recorded one. */
  public static final Platform SHARED_VMS =
      new Platform(0.1, 150_000, 2_200_000, 200_000, 0, 800, 0.1, 1, 0.002);

  public Platform withRecordNanos(double nanos) {
    return new Platform(
        baseLoad,
        linkNanos,
        clientNanos,
        taskNanos,
        sliceNanos,
        nanos,
        cacheMissLoad,
        noise,
        stealsPerSecond);
  }

  public Platform withNoise(double newNoise) {
    return new Platform(
        baseLoad,
        linkNanos,
        clientNanos,
        taskNanos,
        sliceNanos,
        recordNanos,
        cacheMissLoad,
        newNoise,
        stealsPerSecond);
  }

  public Platform withoutCacheMisses() {
    return new Platform(
        baseLoad,
        linkNanos,
        clientNanos,
        taskNanos,
        sliceNanos,
        recordNanos,
        0,
        noise,
        stealsPerSecond);
  }

  public Platform withClientNanos(double nanos) {
    return new Platform(
        baseLoad,
        linkNanos,
        nanos,
        taskNanos,
        sliceNanos,
        recordNanos,
        cacheMissLoad,
        noise,
        stealsPerSecond);
  }

  public Platform withLinkNanos(double nanos) {
    return new Platform(
        baseLoad,
        nanos,
        clientNanos,
        taskNanos,
        sliceNanos,
        recordNanos,
        cacheMissLoad,
        noise,
        stealsPerSecond);
  }
}
