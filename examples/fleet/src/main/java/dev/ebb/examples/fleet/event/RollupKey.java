package dev.ebb.examples.fleet.event;

/** Identifies a row of the {@code rollups} topic. */
public record RollupKey(int region, long minute) {
  private static final long MS_PER_MINUTE = 60_000;

  public static RollupKey ofTimestamp(int region, long timestampMs) {
    return new RollupKey(region, timestampMs / MS_PER_MINUTE);
  }
}
