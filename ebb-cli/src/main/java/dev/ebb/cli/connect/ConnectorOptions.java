package dev.ebb.cli.connect;

import dev.ebb.cli.client.AdminClient;
import dev.ebb.cluster.catalog.ConnectorDefinition;
import dev.ebb.deploy.ContentStore;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** The options of every command that starts a connector. */
final class ConnectorOptions {
  @Option(
      names = "--detach",
      description = "Exit once the connector runs, and leave it running until 'ebb connect stop'.")
  private boolean isDetached;

  @Option(
      names = "--allow-loss",
      description =
          "Skip the records that retention has deleted before they were copied."
              + " A source also continues after Kafka has truncated its log, and a sink skips"
              + " all records that its target rejects.")
  private boolean allowsLoss;

  @Option(
      names = "--plugin",
      paramLabel = "JAR",
      description =
          "A jar for the connector's class path on the workers, such as a login plugin."
              + " Repeatable.")
  private List<Path> pluginJars = new ArrayList<>();

  boolean allowsLoss() {
    return allowsLoss;
  }

  /** Uploads the plugins, starts the connector, and returns the exit code. */
  int runConnector(ConnectorRequest request, Supplier<AdminClient> clients)
      throws IOException, InterruptedException {
    var plugins = new ArrayList<byte[]>();
    for (Path jar : pluginJars) {
      plugins.add(PropertiesFile.readBytes(jar));
    }
    var definition =
        new ConnectorDefinition(
            request.name(),
            request.type(),
            request.topic(),
            request.target(),
            new SecureRandom().nextLong(),
            isDetached,
            /* owner= */ null,
            request.options(),
            new ConnectorDefinition.Settings(
                request.properties(),
                request.files(),
                plugins.stream().map(ContentStore::computeHash).toList()));
    try (var client = new ConnectorClient(clients)) {
      return new ConnectorFollower(client, definition, plugins).runConnector();
    }
  }
}
