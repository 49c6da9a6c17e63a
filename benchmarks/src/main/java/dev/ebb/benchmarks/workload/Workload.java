package dev.ebb.benchmarks.workload;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The whole input of a run: a preload, then a load that consists of a warm-up and the timed phase.
 * Equal arguments give equal records, whatever the wall clock and the number of generators.
 */
public final class Workload implements Input {
  /**
   * The {@code ts} at the start of the load: 30 s before a midnight, so that runs span two days.
   */
  static final long START_TIMESTAMP = Instant.parse("2025-12-31T23:59:30Z").toEpochMilli();

  private final PipelineKind pipeline;
  private final long seed;
  private final int truckCount;
  private final int legCount;
  private final Duration warmUp;
  private final RateProfile profile;
  private final Geography geography;
  private final Organization organization;
  private final Traffic traffic;

  private LegScan legScan = LegScan.NONE;
  private volatile long endMillis;

  /** Creates a workload for the fleet pipeline. */
  public Workload(
      long seed, int truckCount, int legCount, Duration warmUp, RateProfile timedProfile) {
    this(PipelineKind.FLEET, seed, truckCount, legCount, warmUp, timedProfile);
  }

  public Workload(
      PipelineKind pipeline,
      long seed,
      int truckCount,
      int legCount,
      Duration warmUp,
      RateProfile timedProfile) {
    this.pipeline = pipeline;
    this.seed = seed;
    this.truckCount = truckCount;
    this.legCount = legCount;
    this.warmUp = warmUp;
    this.profile = timedProfile.prependWarmUp(warmUp);
    this.geography = new Geography(seed, truckCount);
    this.organization = new Organization(truckCount);
    this.traffic = new Traffic(new Seed(seed).derive("traffic"), truckCount, profile.getPeakRate());
    this.endMillis = Math.round(profile.getDurationSeconds() * 1e3);
  }

  /** Call it before the first truck is created. */
  public void setLegScan(LegScan legScan) {
    this.legScan = legScan;
  }

  public PipelineKind getPipeline() {
    return pipeline;
  }

  public Truck createTruck(int id) {
    Seed truckSeed = new Seed(seed).derive("trucks").derive(id);
    return new Truck(
        id,
        truckSeed.derive("behavior"),
        traffic,
        organization,
        new TruckClock(id, traffic, profile),
        new Route(id, legCount, geography, truckSeed.derive("route")),
        legScan);
  }

  /** Returns the scheduled send time of a position, and so of the alerts that carry its fields. */
  public long getSendMillis(int truck, long timestamp) {
    return traffic.getSendMillis(truck, timestamp - START_TIMESTAMP);
  }

  /** Returns the rate profile of the whole load, including the warm-up. */
  public RateProfile getProfile() {
    return profile;
  }

  /** Returns the time at which the timed phase starts. */
  public long getWarmUpMillis() {
    return warmUp.toMillis();
  }

  /** Returns the time at which the load ends. A position that is due later is never sent. */
  public long getEndMillis() {
    return endMillis;
  }

  /** Ends the load early, at a time that no generator has reached yet. */
  public void shortenLoad(long newEndMillis) {
    endMillis = Math.min(endMillis, newEndMillis);
  }

  @Override
  public List<Fence> getFences() {
    return geography.createFences();
  }

  @Override
  public IntStream getTruckIds() {
    return IntStream.range(0, truckCount);
  }

  @Override
  public void replayTruck(int id, Consumer<Event> sink) {
    Truck truck = createTruck(id);
    truck.emitPreload(sink);

    while (truck.getSendMillis() < endMillis) {
      truck.emitNext(sink);
    }
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%s, seed %d, %,d trucks with %d legs, up to %,.0f positions/s, %.0f s warm-up, %.0f s"
            + " timed",
        pipeline,
        seed,
        truckCount,
        legCount,
        profile.getPeakRate(),
        getWarmUpMillis() / 1e3,
        (getEndMillis() - getWarmUpMillis()) / 1e3);
  }
}
