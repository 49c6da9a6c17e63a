package dev.ebb.benchmarks.command;

import dev.ebb.benchmarks.generator.Generator;
import dev.ebb.benchmarks.generator.Rendezvous;
import dev.ebb.benchmarks.workload.LoadClock;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How several generators start their load together. */
final class StartOptions {
  @Option(
      names = "--generator-count",
      description = "The number of generators that share the workload.")
  int generatorCount = 1;

  @Option(
      names = "--rendezvous",
      paramLabel = "<host:port>",
      description = "The address of generator 0, where all wait for each other after the preload.")
  private @Nullable Rendezvous rendezvous;

  @Option(
      names = "--start-time",
      paramLabel = "<epoch millis>",
      description = "When the load starts, if the preload was sent separately.")
  @Nullable Long startTimeMillis;

  void requireSharedStart() {
    if (generatorCount > 1 && (startTimeMillis == null) == (rendezvous == null)) {
      throw new IllegalArgumentException(
          "several generators need a shared --start-time or --rendezvous, but not both");
    }
  }

  LoadClock awaitClock(Generator.Slice slice) throws IOException, InterruptedException {
    return rendezvous == null
        ? Phases.createClock(startTimeMillis)
        : new LoadClock(rendezvous.awaitStartTime(slice));
  }
}
