package dev.ebb.benchmarks.workload;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the fleet's rate among the trucks, and decides when each is offline.
 *
 * <p>A truck's share follows a Zipf distribution with exponent 0.5 over its rank. The ranks rotate
 * once per epoch, which moves the hot set. Times are milliseconds from the start of the load.
 */
final class Traffic {
  /** An interval in which a truck buffers its positions. It sends them all at {@code endMillis}. */
  record Outage(long startMillis, long endMillis) {}

  static final long EPOCH_MILLIS = 15_000;
  private static final int EPOCHS_PER_ROTATION = 32;
  private static final int OUTAGE_PERIOD_MILLIS = 300_000;
  private static final int OUTAGE_PERCENT_OF_PERIODS = 5;
  private static final int MAX_OUTAGE_MILLIS = 120_000;
  private static final int MAX_BUFFERED_POSITIONS = 1_000;

  private final Seed outageSeed;
  private final int truckCount;
  private final int rankOffset;
  private final int rankStep;
  private final double weightSum;

  /** Hotter trucks stay online: their uploads would exceed {@link #MAX_BUFFERED_POSITIONS}. */
  private final int minOutageRank;

  private final int maxOutageMillis;

  Traffic(Seed seed, int truckCount, double peakRate) {
    this.outageSeed = seed.derive("outages");
    this.truckCount = truckCount;
    this.rankOffset = seed.derive("ranks").toInt(truckCount);
    this.rankStep = Math.ceilDiv(truckCount, EPOCHS_PER_ROTATION);
    this.weightSum = IntStream.range(0, truckCount).mapToDouble(Traffic::getWeight).sum();
    this.minOutageRank = truckCount / 10;
    double maxTruckRate = peakRate * getWeight(minOutageRank) / weightSum;
    this.maxOutageMillis =
        (int) Math.min(MAX_OUTAGE_MILLIS, 1e3 * MAX_BUFFERED_POSITIONS / maxTruckRate);
  }

  static long getEpoch(long millis) {
    return Math.floorDiv(millis, EPOCH_MILLIS);
  }

  /** Returns the fraction of all positions that {@code truck} records during {@code epoch}. */
  double getShare(int truck, long epoch) {
    return getWeight(getRank(truck, epoch)) / weightSum;
  }

  /** Returns when {@code truck} sends a position that it recorded at {@code recordMillis}. */
  long getSendMillis(int truck, long recordMillis) {
    Outage outage = findOutage(truck, recordMillis);
    return outage == null ? recordMillis : outage.endMillis();
  }

  @Nullable Outage findOutage(int truck, long millis) {
    Seed truckSeed = outageSeed.derive(truck);
    long phase = truckSeed.toInt(OUTAGE_PERIOD_MILLIS);
    long period = Math.floorDiv(millis - phase, OUTAGE_PERIOD_MILLIS);
    Seed periodSeed = truckSeed.derive(period);
    if (periodSeed.toInt(100) >= OUTAGE_PERCENT_OF_PERIODS) {
      return null;
    }
    long startMillis = period * OUTAGE_PERIOD_MILLIS + phase;
    long endMillis =
        startMillis + maxOutageMillis - periodSeed.derive(0).toInt(maxOutageMillis / 2 + 1);
    int startRank = getRank(truck, getEpoch(startMillis));
    // A rank only grows until it wraps around into the hot set.
    boolean staysCold =
        startRank >= minOutageRank && getRank(truck, getEpoch(endMillis)) >= startRank;
    return staysCold && millis < endMillis ? new Outage(startMillis, endMillis) : null;
  }

  private int getRank(int truck, long epoch) {
    return Math.floorMod(epoch * rankStep + rankOffset + truck, truckCount);
  }

  private static double getWeight(int rank) {
    return 1 / Math.sqrt(rank + 1);
  }
}
