package dev.ebb.examples.fleet.event;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import org.jspecify.annotations.Nullable;

/**
 * The input of the scoring stage. Every position crosses the network and is logged in this form, so
 * the fields that only an alert needs are in the optional {@code penalty}.
 *
 * @param offMeters the distance from the route, or {@link #UNROUTED}
 */
public record DriverSample(
    int driver,
    RollupKey rollupKey,
    long meters,
    long offMeters,
    Digest digest,
    @Nullable Penalty penalty) {
  public static final Codec<DriverSample> CODEC =
      Codecs.ofRecord(DriverSample.class, Digest.FIXED_WIDTH);
  public static final long UNROUTED = -1;

  /** The points that a position adds to its driver's total. */
  public record Penalty(int points, Incident incident) {}
}
