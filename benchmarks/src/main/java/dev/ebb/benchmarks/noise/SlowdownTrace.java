package dev.ebb.benchmarks.noise;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The time that each machine takes for a unit of work in each step, relative to a quiet core. */
public final class SlowdownTrace {
  public static final Duration STEP = Duration.ofMillis(200);

  private static final Pattern SEPARATOR = Pattern.compile("\\s+");
  private static final int GENERATED_STEP_COUNT = 18_000;

  // The logarithm of the slowdown. See journal/decisions/replayed-noise.md for the fit.
  private static final double MEAN = 0.205;
  private static final double MACHINE_DEVIATION = 0.078;
  private static final double SLOW_DEVIATION = 0.105;
  private static final double SLOW_CORRELATION = 0.992;
  private static final double FAST_DEVIATION = 0.125;
  private static final double FAST_CORRELATION = 0.5;
  private static final double SPIKE_PROBABILITY = 0.025;
  private static final double SPIKE_MEAN = 0.3;

  private final List<double[]> machines;

  private SlowdownTrace(List<double[]> machines) {
    this.machines = machines;
  }

  /** Generates an hour with the statistics of shared one-core VMs on a quiet day. */
  public static SlowdownTrace generateTrace(long seed, int machineCount) {
    var random = new Random(seed);
    return new SlowdownTrace(
        IntStream.range(0, machineCount).mapToObj(_ -> generateMachine(random)).toList());
  }

  /**
   * Reads a line per step and a column per machine, in percent. Each machine starts at a step that
   * {@code seed} selects, and machines beyond the columns repeat them from other steps.
   */
  public static SlowdownTrace readTrace(Path file, long seed, int machineCount) throws IOException {
    List<double[]> rows =
        Files.readString(file)
            .replace("\uFEFF", "")
            .lines()
            .filter(line -> !line.isBlank())
            .map(line -> parseRow(file, line))
            .toList();
    if (rows.stream().map(row -> row.length).distinct().count() != 1) {
      throw new IllegalArgumentException(file + " must have lines with equal numbers of columns");
    }
    int columnCount = rows.getFirst().length;
    int[] firstSteps = new Random(seed).ints(machineCount, 0, rows.size()).toArray();
    return new SlowdownTrace(
        IntStream.range(0, machineCount)
            .mapToObj(
                index -> copyColumn(rows, index % columnCount, firstSteps[index / columnCount]))
            .toList());
  }

  /** The trace repeats after its end. */
  public double getSlowdown(int machineIndex, long step) {
    double[] slowdowns = machines.get(machineIndex);
    return slowdowns[(int) (step % slowdowns.length)];
  }

  private static double[] generateMachine(Random random) {
    double mean = random.nextGaussian(MEAN, MACHINE_DEVIATION);
    double slow = random.nextGaussian();
    double fast = 0;
    double[] slowdowns = new double[GENERATED_STEP_COUNT];
    for (int step = 0; step < slowdowns.length; step++) {
      slow = drawCorrelated(slow, SLOW_CORRELATION, random);
      fast = drawCorrelated(fast, FAST_CORRELATION, random);
      double spike =
          random.nextDouble() < SPIKE_PROBABILITY ? SPIKE_MEAN * random.nextExponential() : 0;
      slowdowns[step] = Math.exp(mean + SLOW_DEVIATION * slow + FAST_DEVIATION * fast + spike);
    }
    return slowdowns;
  }

  /** Returns the next value of an autoregressive process of variance 1. */
  private static double drawCorrelated(double previous, double correlation, Random random) {
    return random.nextGaussian(correlation * previous, Math.sqrt(1 - correlation * correlation));
  }

  private static double[] parseRow(Path file, String line) {
    return SEPARATOR
        .splitAsStream(line.strip())
        .mapToDouble(
            cell -> {
              if (!cell.matches("\\d+(\\.\\d+)?")) {
                throw new IllegalArgumentException(
                    "%s has '%s' where a percentage is expected".formatted(file, cell));
              }
              return Double.parseDouble(cell) / 100;
            })
        .toArray();
  }

  private static double[] copyColumn(List<double[]> rows, int column, int firstStep) {
    double[] slowdowns = new double[rows.size()];
    Arrays.setAll(slowdowns, step -> rows.get((firstStep + step) % rows.size())[column]);
    return slowdowns;
  }
}
