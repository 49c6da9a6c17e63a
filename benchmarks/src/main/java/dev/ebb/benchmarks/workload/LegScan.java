package dev.ebb.benchmarks.workload;

/**
 * Trucks that read their whole route: from {@code startMillis} of the load on, each position is on
 * the next leg, until every leg has had one.
 *
 * @param truckPercent the share of the trucks that do so
 */
public record LegScan(long startMillis, int truckPercent) {
  static final LegScan NONE = new LegScan(0, 0);

  boolean includesPosition(int truck, long sendMillis) {
    return sendMillis >= startMillis && truck % 100 < truckPercent;
  }
}
