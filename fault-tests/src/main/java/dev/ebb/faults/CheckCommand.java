package dev.ebb.faults;

import dev.ebb.faults.checker.Checker;
import dev.ebb.faults.checker.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "check", description = "Check a recorded history.")
@SuppressWarnings("NullAway.Init") // picocli sets the required options.
final class CheckCommand implements Callable<Integer> {
  @Option(names = "--history", paramLabel = "FILE", required = true)
  private Path historyFile;

  /** Prints the report on {@code historyFile}, and returns the exit code. */
  static int printReport(Path historyFile) throws IOException {
    Report report = Checker.checkFile(historyFile);
    System.out.println(report);
    return report.getViolatedPromises().isEmpty() ? 0 : 1;
  }

  @Override
  public Integer call() throws IOException {
    return printReport(historyFile);
  }
}
