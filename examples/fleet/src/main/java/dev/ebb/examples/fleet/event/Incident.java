package dev.ebb.examples.fleet.event;

/** What an alert says about the position that caused it. */
public record Incident(
    int truck, int driver, int depot, int region, long seq, long timestampMs, Digest digest) {
  private static final long MS_PER_DAY = 86_400_000;

  public long getDay() {
    return timestampMs / MS_PER_DAY;
  }
}
