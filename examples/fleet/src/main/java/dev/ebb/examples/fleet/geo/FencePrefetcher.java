package dev.ebb.examples.fleet.geo;

/** Gathers positions, to load the parts of a {@link FenceIndex} that they need all at once. */
public final class FencePrefetcher {
  private static final int CAPACITY = 256;

  private final FenceIndex fences;
  private final int[] lats = new int[CAPACITY];
  private final int[] lons = new int[CAPACITY];
  private int count;

  /** Keeps the JIT compiler from dropping the loads. */
  @SuppressWarnings("UnusedVariable")
  private int checksum;

  public FencePrefetcher(FenceIndex fences) {
    this.fences = fences;
  }

  public void addPosition(int lat, int lon) {
    if (count < CAPACITY) {
      lats[count] = lat;
      lons[count++] = lon;
    }
  }

  public void loadAddedPositions() {
    if (count > 0) {
      checksum += fences.loadCandidates(lats, lons, count);
      count = 0;
    }
  }
}
