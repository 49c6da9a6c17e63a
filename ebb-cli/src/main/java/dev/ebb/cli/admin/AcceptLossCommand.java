package dev.ebb.cli.admin;

import dev.ebb.cli.client.UrlOption;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code ebb accept-loss}. */
@Command(
    name = "accept-loss",
    description = "Give up a log's missing copies. Acknowledged records may be lost for good.")
public final class AcceptLossCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "LOG",
      description = "The log's writer in 'ebb status', as node-2-5d5f3e2e17ecac88.")
  private String log = "";

  @Mixin private UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var client = new OperatorClient(urlOption)) {
      client.postDecision("/accept-loss", Map.of("log", log), log);
    }
    System.out.println("recovering from the remaining copies of the log of " + log);
    return 0;
  }
}
