package dev.ebb.benchmarks.command;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The file for the latency of each alert. */
final class LatencyTraceOption {
  @Option(
      names = "--latency-trace",
      description =
          "A CSV file for each alert's send time, input and output partition, and latency.")
  private @Nullable Path file;

  /** Returns null unless the option is given. */
  @Nullable Writer openFile() throws IOException {
    return file == null ? null : Files.newBufferedWriter(file);
  }
}
