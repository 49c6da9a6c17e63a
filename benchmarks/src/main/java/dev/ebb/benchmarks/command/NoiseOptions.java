package dev.ebb.benchmarks.command;

import dev.ebb.benchmarks.noise.CpuNoise;
import dev.ebb.benchmarks.noise.SlowdownTrace;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that slow a local cluster's CPUs. */
final class NoiseOptions {
  private static final int MAX_GAIN = 4;

  @Option(
      names = "--noise-gain",
      description =
          "Slow the cluster's CPUs like shared VMs. 1 is a quiet day, and 2 squares its slowdown."
              + " Default: 0, or 1 with --noise-trace. Needs root.")
  private @Nullable Double gain;

  @Option(
      names = "--noise-trace",
      paramLabel = "<file>",
      description =
          "Replay this slowdown: a line per 200 ms, a column per machine, in percent. Default:"
              + " generated from the seed.")
  private @Nullable Path traceFile;

  CpuNoise.Config createConfig(long seed, int cpuCount) throws IOException {
    double exponent = Objects.requireNonNullElse(gain, traceFile == null ? 0.0 : 1.0);
    if (!(exponent >= 0 && exponent <= MAX_GAIN)) {
      throw new IllegalArgumentException(
          "--noise-gain must be from 0 to %d, but is %s".formatted(MAX_GAIN, exponent));
    }
    return new CpuNoise.Config(
        traceFile == null
            ? SlowdownTrace.generateTrace(seed, cpuCount)
            : SlowdownTrace.readTrace(traceFile, seed, cpuCount),
        exponent);
  }
}
