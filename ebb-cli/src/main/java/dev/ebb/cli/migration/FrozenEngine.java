package dev.ebb.cli.migration;

import dev.ebb.cli.config.ArgumentsFile;
import dev.ebb.cli.config.ConfigFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Model.CommandSpec;

/**
 * Runs release 0.5.0 with {@code ebb migrate} as a child process. It is the only code that reads
 * the logs and backups of that release and earlier ones. See journal/decisions/frozen-engine.md.
 */
public final class FrozenEngine {
  private FrozenEngine() {}

  /** Runs {@code command} with the arguments that it was given, and returns the exit code. */
  public static int runCommand(CommandSpec command) throws IOException, InterruptedException {
    return runProcess(getArguments(command));
  }

  /**
   * Migrates what {@code command}, which is {@code local} or {@code node}, would run, and returns
   * the exit code. The child ignores the options that it does not know.
   */
  static int runMigration(CommandSpec command, Path dataDirectory)
      throws IOException, InterruptedException {
    List<String> given = getArguments(command);
    Path file = dataDirectory.resolve("migration-arguments");
    String options = ArgumentsFile.writeArguments(file, given.subList(1, given.size()));
    try {
      return runProcess(List.of("migrate", given.getFirst(), options));
    } finally {
      Files.deleteIfExists(file);
    }
  }

  private static List<String> getArguments(CommandSpec command) {
    return ConfigFile.removeOption(command.root().commandLine().getParseResult().originalArgs());
  }

  private static int runProcess(List<String> arguments) throws IOException, InterruptedException {
    var command = new ArrayList<>(arguments);
    command.addFirst(Path.of(System.getProperty("ebb.home", "."), "bin/frozen-engine").toString());
    // A migration ends with its standard input, and so also if this process is killed.
    Process process =
        new ProcessBuilder(command).inheritIO().redirectInput(ProcessBuilder.Redirect.PIPE).start();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopProcess(process), "frozen-engine"));
    return process.waitFor();
  }

  private static void stopProcess(Process process) {
    process.destroy();
    process.onExit().join();
  }
}
