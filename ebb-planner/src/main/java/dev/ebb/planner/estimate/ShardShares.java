package dev.ebb.planner.estimate;

import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** How the records of one chain are divided among its shards. */
final class ShardShares {
  private final List<DecayingMean> shares;
  private final double[] hotSeconds;
  private double peakRate;

  ShardShares(int shardCount) {
    shares = Stream.generate(DecayingMean::new).limit(shardCount).toList();
    hotSeconds = new double[shardCount];
  }

  double getShare(int shard) {
    return shares.get(shard).computeMean(1.0 / shares.size());
  }

  /**
   * Adds each shard's latest arrival rate. Backpressure distorts those, and so does the end of a
   * bulk load. They count little then, unless a key has become hot.
   */
  void addRates(double[] rates, double elapsedSeconds, boolean isSaturated) {
    double rate = Arrays.stream(rates).sum();
    double decay = Numerics.computeDecay(elapsedSeconds, Tuning.HALF_LIFE_SECONDS);
    shares.forEach(share -> share.decayWeights(decay));
    peakRate = Math.max(rate, decay * peakRate);
    if (rate == 0) {
      return;
    }
    Arrays.setAll(
        hotSeconds,
        shard ->
            rates[shard] > Tuning.MAX_GROWTH * peakRate * getShare(shard)
                ? hotSeconds[shard] + elapsedSeconds
                : 0);
    double weight = elapsedSeconds * rate / peakRate;
    if (isSaturated
        && Arrays.stream(hotSeconds).anyMatch(seconds -> seconds > Tuning.TRANSIENT_SECONDS)) {
      shares.forEach(DecayingMean::restart);
      weight = Tuning.WARM_UP_SECONDS;
    } else if (isSaturated) {
      weight *= Tuning.TRANSIENT_SECONDS / Tuning.HALF_LIFE_SECONDS;
    }
    for (int shard = 0; shard < rates.length; shard++) {
      shares.get(shard).addSample(rates[shard] / rate, weight);
    }
  }
}
