package dev.ebb.cli.admin;

import dev.ebb.cli.client.UrlOption;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code ebb skip}. */
@Command(name = "skip", description = "Send the record that stopped a task to the dead letters.")
public final class SkipCommand implements Callable<Integer> {
  @Parameters(paramLabel = "TASK", description = "The task's name in 'ebb status', as task-0-3.")
  private String task = "";

  @Mixin private UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var client = new OperatorClient(urlOption)) {
      client.postDecision("/skip", Map.of("task", task), task);
    }
    System.out.println("resuming " + task + "; the record becomes a dead letter");
    return 0;
  }
}
