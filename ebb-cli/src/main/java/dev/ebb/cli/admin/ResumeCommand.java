package dev.ebb.cli.admin;

import dev.ebb.cli.client.UrlOption;
import dev.ebb.cluster.metadata.RecoveryOverride;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ebb resume}. */
@Command(name = "resume", description = "Resume a stopped task.")
public final class ResumeCommand implements Callable<Integer> {
  @Parameters(paramLabel = "TASK", description = "The task's name in 'ebb status', as task-0-3.")
  private String task = "";

  @Option(
      names = "--accept",
      paramLabel = "divergence|loss",
      description = "Accept other outputs than before, or also the loss of unreadable inputs.")
  private RecoveryOverride waiver = RecoveryOverride.NONE;

  @Mixin private UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var client = new OperatorClient(urlOption)) {
      client.postDecision("/resume", Map.of("task", task, "accept", waiver.name()), task);
    }
    System.out.println("resuming " + task);
    return 0;
  }
}
