package dev.ebb.cli;

import dev.ebb.cli.migration.DataMigration;
import dev.ebb.cli.options.ClusterIdFile;
import dev.ebb.cluster.system.ConfigurationException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import picocli.CommandLine.Unmatched;

/** {@code ebb migrate}. */
@Command(
    name = "migrate",
    description = {
      "Convert the data of release 0.5.0 or an earlier one, and exit.",
      "Give it the options of 'ebb local' or 'ebb node', which also do this at their start."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class MigrateCommand implements Callable<Integer> {
  @Option(
      names = "--data",
      paramLabel = "DIR",
      required = true,
      description = "The files of a local cluster, or of one node.")
  private Path dataDirectory;

  @Unmatched private List<String> otherArguments = new ArrayList<>();

  @Spec private CommandSpec spec;

  @Override
  public Integer call() {
    boolean isNode =
        Files.exists(dataDirectory.resolve(ClusterIdFile.NAME))
            || otherArguments.stream().anyMatch(argument -> argument.matches("--id(=.*)?"));
    if (!isNode && !Files.isDirectory(dataDirectory)) {
      throw new ConfigurationException("--data " + dataDirectory + " is not a directory");
    }
    var arguments = new ArrayList<>(spec.root().commandLine().getParseResult().originalArgs());
    arguments.set(0, isNode ? "node" : "local");
    arguments.add(DataMigration.ONLY_OPTION);
    return Main.runCommand(arguments);
  }
}
