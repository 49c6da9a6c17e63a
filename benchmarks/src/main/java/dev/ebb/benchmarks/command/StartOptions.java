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
      description =
          "Where all wait for each other after the preload: the address of the separate checker, or"
              + " else of generator 0.")
  private @Nullable Rendezvous rendezvous;

  @Option(
      names = "--start-time",
      paramLabel = "<epoch millis>",
      description = "When the load starts, if the preload was sent separately.")
  @Nullable Long startTimeMillis;

  @Option(
      names = "--separate-checker",
      description =
          "'bench run' only checks, and 'bench generate' sends every slice. Pass it to all.")
  boolean hasSeparateChecker;

  void requireSharedStart() {
    if ((generatorCount > 1 || hasSeparateChecker)
        && (startTimeMillis == null) == (rendezvous == null)) {
      throw new IllegalArgumentException(
          "several generators need a shared --start-time or --rendezvous, but not both");
    }
  }

  LoadClock awaitCheckerClock() throws IOException, InterruptedException {
    return awaitClock(0);
  }

  LoadClock awaitGeneratorClock(int generatorIndex) throws IOException, InterruptedException {
    return awaitClock(hasSeparateChecker ? generatorIndex + 1 : generatorIndex);
  }

  private LoadClock awaitClock(int processIndex) throws IOException, InterruptedException {
    var slice =
        new Generator.Slice(processIndex, hasSeparateChecker ? generatorCount + 1 : generatorCount);
    return rendezvous == null
        ? Phases.createClock(startTimeMillis)
        : new LoadClock(rendezvous.awaitStartTime(slice));
  }
}
