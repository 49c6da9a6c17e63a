package dev.ebb.benchmarks.reference;

/** A row of the {@code rollups} topic, or one position's contribution to it. */
public record Rollup(
    Key key,
    long positions,
    long meters,
    long offMeters,
    long unrouted,
    long points,
    long alerts,
    long checksum) {
  /** The identity of a row. */
  public record Key(int region, long minute) {}

  public Rollup plus(Rollup other) {
    return new Rollup(
        key,
        positions + other.positions,
        meters + other.meters,
        offMeters + other.offMeters,
        unrouted + other.unrouted,
        points + other.points,
        alerts + other.alerts,
        checksum + other.checksum);
  }
}
