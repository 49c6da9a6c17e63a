package dev.ebb.planner.forecast;

import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Smooths the ingress rate, and detects a rise. It divides the latest samples into three blocks,
 * and reports a slope only if the median rose significantly from each block to the next. A
 * regression line would extrapolate a step or a burst as if it were a ramp.
 */
final class TrendEstimator {
  private record Sample(double seconds, double rate) {}

  /** The latest samples, one a second, newest first. */
  private final List<Sample> samples = new ArrayList<>();

  private double lastThrottledSeconds = Double.NEGATIVE_INFINITY;

  void addSample(double seconds, double rate, boolean isThrottled) {
    if (isThrottled) {
      lastThrottledSeconds = seconds;
    }
    samples.addFirst(new Sample(seconds, rate));
    if (samples.size() > Tuning.HALF_LIFE_SECONDS) {
      samples.removeLast();
    }
  }

  double getLatestRate() {
    return samples.isEmpty() ? 0 : samples.getFirst().rate();
  }

  boolean hasEnoughSamples() {
    return samples.size() >= Tuning.TREND_BLOCK_SIZES.getFirst();
  }

  /** While producers wait, the rate dips, and it then overshoots as their buffers drain. */
  boolean isDistorted() {
    return !samples.isEmpty()
        && samples.getFirst().seconds() - lastThrottledSeconds < Tuning.TREND_BLOCK_SIZES.getLast();
  }

  /** Returns the present rate, without the gap and the burst that a stall makes. */
  double computeRate() {
    double slope = computeSlope();
    return Numerics.computeMedian(
        samples.stream()
            .limit(Tuning.TREND_BLOCK_SIZES.get(1))
            .mapToDouble(
                sample ->
                    sample.rate() + slope * (samples.getFirst().seconds() - sample.seconds())));
  }

  /**
   * Returns the growth of the rate per second, which is never negative. Longer blocks are more
   * precise, so shorter ones count only if they differ significantly.
   */
  double computeSlope() {
    double noise = estimateNoise();
    double slope = 0;
    for (int blockSize : Tuning.TREND_BLOCK_SIZES.reversed()) {
      if (samples.size() >= 3 * blockSize) {
        slope = correctSlope(slope, blockSize, noise);
      }
    }
    return isDistorted() ? slope : Math.max(slope, computeLatestSlope(slope, noise));
  }

  /**
   * Returns the slope of the latest samples if each rose significantly faster than {@code
   * knownSlope}, or else 0. That shows a steep ramp in half the time that the blocks need.
   */
  private double computeLatestSlope(double knownSlope, double noise) {
    if (samples.size() <= Tuning.STEEP_RISE_COUNT) {
      return 0;
    }
    DoubleSummaryStatistics slopes =
        IntStream.range(0, Tuning.STEEP_RISE_COUNT)
            .mapToDouble(
                index ->
                    (samples.get(index).rate() - samples.get(index + 1).rate())
                        / (samples.get(index).seconds() - samples.get(index + 1).seconds()))
            .summaryStatistics();
    // A return to an earlier rate, as after an overload, is no ramp.
    double earlierRate =
        Numerics.computeMedian(
            samples.stream().limit(Tuning.TREND_BLOCK_SIZES.getLast()).mapToDouble(Sample::rate));
    if (samples.get(Tuning.STEEP_RISE_COUNT).rate()
        < (1 - Tuning.TREND_SIGNIFICANCE * noise) * earlierRate) {
      return 0;
    }
    double excess = slopes.getMin() - knownSlope;
    return excess > noise * getLatestRate()
            && slopes.getSum() > Tuning.LOAD_TOLERANCE * getLatestRate()
            && slopes.getAverage() - knownSlope
                > Tuning.TREND_SIGNIFICANCE / 2 * noise * getLatestRate()
        ? Math.min(slopes.getAverage(), 2 * slopes.getMin())
        : 0;
  }

  private double correctSlope(double slope, int blockSize, double noise) {
    List<Sample> blocks =
        IntStream.range(0, samples.size() / blockSize)
            .mapToObj(index -> summarizeBlock(index, blockSize))
            .toList();
    Sample last = blocks.get(0);
    Sample middle = blocks.get(1);
    Sample first = blocks.get(2);
    double seconds = (last.seconds() - first.seconds()) / 2;
    double firstRise = middle.rate() - first.rate();
    // A return to an earlier rate, as after an overload, is no ramp.
    double earlierRate =
        blocks.stream()
            .skip(1)
            .filter(
                block ->
                    block.seconds() >= first.seconds() || block.seconds() <= lastThrottledSeconds)
            .mapToDouble(Sample::rate)
            .max()
            .orElseThrow();
    double latestRate =
        Math.min(last.rate(), summarizeBlock(0, Tuning.TREND_BLOCK_SIZES.getFirst()).rate());
    double minSlope = Math.min(firstRise, latestRate - earlierRate) / seconds;
    double maxSlope = Math.max(firstRise, last.rate() - middle.rate()) / seconds;
    double error =
        Tuning.TREND_SIGNIFICANCE * noise * middle.rate() / Math.sqrt(blockSize) / seconds;
    boolean isReliable = !isDistorted() || 2 * blockSize > Tuning.TREND_BLOCK_SIZES.getLast();
    // The end of a ramp within the middle block leaves a small second rise, which will not go on.
    boolean hasEnded = Tuning.RAMP_END_FACTOR * minSlope < firstRise / seconds;
    boolean isLarge = 2 * seconds * minSlope > Tuning.LOAD_TOLERANCE * middle.rate();
    if (isReliable && isLarge && !hasEnded && minSlope > slope + error) {
      return minSlope;
    }
    if (maxSlope >= slope - error) {
      return slope;
    }
    // Longer blocks still show an earlier slope, which noise must not continue.
    return maxSlope > error ? maxSlope : 0;
  }

  private Sample summarizeBlock(int blockIndex, int blockSize) {
    List<Sample> block = samples.subList(blockIndex * blockSize, (blockIndex + 1) * blockSize);
    return new Sample(
        block.get(blockSize / 2).seconds(),
        Numerics.computeMedian(block.stream().mapToDouble(Sample::rate)));
  }

  /** Returns the median relative distance of a sample from the mean of its neighbors. */
  double estimateNoise() {
    return Numerics.computeMedian(
        IntStream.range(1, samples.size() - 1)
            .mapToDouble(
                index ->
                    1
                        - Numerics.divideOrZero(
                            2 * samples.get(index).rate(),
                            samples.get(index - 1).rate() + samples.get(index + 1).rate()))
            .map(Math::abs));
  }
}
