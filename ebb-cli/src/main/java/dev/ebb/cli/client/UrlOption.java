package dev.ebb.cli.client;

import dev.ebb.cli.credentials.UserCredentials;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The cluster that a command addresses. */
public final class UrlOption {
  private static final String DEFAULT_URL = "http://127.0.0.1:8080";

  @Option(
      names = "--url",
      paramLabel = "URL",
      description = "The cluster's admin API. Default: " + DEFAULT_URL + ".")
  private @Nullable URI url;

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "A user's directory of 'ebb credentials create', if the cluster is secured.")
  private @Nullable Path credentialsDirectory;

  public boolean isGiven() {
    return url != null || credentialsDirectory != null;
  }

  public AdminClient createClient() {
    return new AdminClient(
        url == null ? URI.create(DEFAULT_URL) : url,
        credentialsDirectory == null ? null : UserCredentials.load(credentialsDirectory));
  }
}
