package dev.ebb.cli.options;

import dev.ebb.cluster.DataMigration;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds the command line of a JVM like this one. */
public final class JavaCommand {
  /** Named as text, since the entry point depends on this package. */
  private static final String MAIN_CLASS = "dev.ebb.cli.Main";

  private JavaCommand() {}

  /** Returns a mutable command that runs {@code ebb node}, and still lacks that one's options. */
  public static List<String> createNodeCommand(List<String> extraJvmOptions) {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(extraJvmOptions);
    if (DataMigration.isActive()) {
      command.add("-D" + DataMigration.PROPERTY + "=true");
    }
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), MAIN_CLASS, "node"));
    return command;
  }
}
