package dev.ebb.cli.admin;

import java.net.URI;
import picocli.CommandLine.Option;

/** The cluster that a command addresses. */
final class UrlOption {
  @Option(
      names = "--url",
      paramLabel = "URL",
      description = "The cluster's admin API. Default: ${DEFAULT-VALUE}.")
  private URI url = URI.create("http://127.0.0.1:8080");

  AdminClient createClient() {
    return new AdminClient(url);
  }
}
