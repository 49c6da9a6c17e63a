package dev.ebb.planner.forecast;

import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
import java.util.ArrayList;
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

  void addSample(double seconds, double rate) {
    samples.addFirst(new Sample(seconds, rate));
    if (samples.size() > Tuning.HALF_LIFE_SECONDS) {
      samples.removeLast();
    }
  }

  boolean hasEnoughSamples() {
    return samples.size() >= Tuning.TREND_BLOCK_SIZES.getFirst();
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

  /** Returns the growth of the rate per second, which is never negative. */
  double computeSlope() {
    return Tuning.TREND_BLOCK_SIZES.stream()
        .filter(size -> samples.size() >= 3 * size)
        .mapToDouble(this::computeBlockSlope)
        .filter(slope -> slope > 0)
        .findFirst()
        .orElse(0);
  }

  private double computeBlockSlope(int blockSize) {
    Sample last = summarizeBlock(0, blockSize);
    Sample middle = summarizeBlock(1, blockSize);
    Sample first = summarizeBlock(2, blockSize);
    double rise = Math.min(last.rate() - middle.rate(), middle.rate() - first.rate());
    return rise > Tuning.TREND_SIGNIFICANCE * estimateNoise() * middle.rate() / Math.sqrt(blockSize)
        ? 2 * rise / (last.seconds() - first.seconds())
        : 0;
  }

  private Sample summarizeBlock(int blockIndex, int blockSize) {
    List<Sample> block = samples.subList(blockIndex * blockSize, (blockIndex + 1) * blockSize);
    return new Sample(
        block.get(blockSize / 2).seconds(),
        Numerics.computeMedian(block.stream().mapToDouble(Sample::rate)));
  }

  /** Returns the median relative distance of a sample from the mean of its neighbors. */
  private double estimateNoise() {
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
