package dev.ebb.cli.admin;

import dev.ebb.cli.client.UrlOption;
import dev.ebb.cluster.system.ConfigurationException;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code ebb scale}. */
@Command(name = "scale", description = "Fix the worker count, or leave it to the planner.")
public final class ScaleCommand implements Callable<Integer> {
  @Parameters(paramLabel = "N|auto", description = "The worker count, or 'auto'.")
  private String target = "";

  @Mixin private UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    boolean isAutomatic = target.equalsIgnoreCase("auto");
    if (!isAutomatic && !target.matches("[1-9]\\d{0,8}")) {
      throw new ConfigurationException("'" + target + "' is neither a positive number nor 'auto'");
    }
    try (var client = new OperatorClient(urlOption)) {
      client.postJson("/scale", Map.of("workers", isAutomatic ? "auto" : Integer.valueOf(target)));
    }
    System.out.println(isAutomatic ? "scaling automatically" : "scaling to " + target + " workers");
    return 0;
  }
}
