package dev.ebb.benchmarks.command;

import dev.ebb.benchmarks.workload.Fence;
import dev.ebb.benchmarks.workload.FenceFile;
import dev.ebb.benchmarks.workload.Geography;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Writes the fences of a seed. */
@Command(name = "fences", description = "Write the GeoJSON for the pipeline parameter 'fences'.")
public final class FencesCommand implements Callable<Integer> {
  @Mixin private final FleetOptions fleet = new FleetOptions();

  @Option(names = "--output", description = "The file to write.")
  private Path outputFile = Path.of("fences.geojson");

  @Override
  public Integer call() throws IOException {
    long seed = fleet.getOrCreateSeed();
    List<Fence> fences = new Geography(seed, fleet.getTruckCount()).createFences();
    FenceFile.writeFences(fences, outputFile);
    Report.printLine(
        "wrote %,d fences to %s for --seed %d --trucks %d",
        fences.size(), outputFile, seed, fleet.getTruckCount());
    return CommandLine.ExitCode.OK;
  }
}
