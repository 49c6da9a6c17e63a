package dev.ebb.cli.sql;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code ebb sql}. */
@Command(name = "sql", description = "Work with a SQL script, without a cluster.")
public final class SqlCommand {
  @Command(name = "explain", description = "Check a script, and print its plan.")
  void explainScript(@Parameters(paramLabel = "FILE", description = "The script.") Path file)
      throws IOException {
    SqlScript script = SqlScript.readFile(file);
    String explanation =
        SqlJars.callCompiler(
            compiler ->
                compiler.explainPlan(
                    compiler.compileScript(file.toString(), script.text(), null, 1).plan()));
    System.out.print(explanation);
  }
}
