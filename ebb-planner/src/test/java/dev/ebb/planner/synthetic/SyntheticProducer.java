package dev.ebb.planner.synthetic;

import dev.ebb.planner.Numerics;
import java.util.ArrayList;
import java.util.List;

/** A producer that stamps its records, and creates none while its buffer is full. */
final class SyntheticProducer {
  private static final double BUFFER_SECONDS = 5;

  /** The records created up to the end of each second. */
  private final List<Double> createdCounts = new ArrayList<>(List.of(0.0));

  private double sentCount;

  double getBacklog() {
    return createdCounts.getLast() - sentCount;
  }

  /** Runs for one second, and returns the timestamp of the last record sent. */
  long sendRecords(double offeredRate, double admittedRate) {
    double backlog =
        Math.min(getBacklog() + offeredRate - admittedRate, BUFFER_SECONDS * offeredRate);
    sentCount += admittedRate;
    createdCounts.add(sentCount + backlog);
    int second = createdCounts.size() - 1;
    while (second > 1 && createdCounts.get(second - 1) >= sentCount) {
      second--;
    }
    double unsentFraction =
        Numerics.divideOrZero(
            createdCounts.get(second) - sentCount,
            createdCounts.get(second) - createdCounts.get(second - 1));
    return Math.round(1_000 * (second - unsentFraction));
  }
}
