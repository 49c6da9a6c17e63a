package dev.ebb.cli.admin;

import dev.ebb.admin.http.Json;
import dev.ebb.admin.profile.Profile;
import dev.ebb.admin.profile.ProfileRoute;
import dev.ebb.cli.client.AdminClient;
import dev.ebb.cli.client.UrlOption;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.coordinator.ClusterStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ebb profile}. */
@Command(
    name = "profile",
    description = "Sample a worker, and show the pipeline's methods as a flame graph.")
public final class ProfileCommand implements Callable<Integer> {
  private static final int MAX_METHOD_COUNT = 15;

  @Option(
      names = "--node",
      paramLabel = "ID",
      description = "Default: the worker with the highest load.")
  private @Nullable Integer nodeId;

  @Option(names = "--duration", paramLabel = "TIME", description = "From 1s to 60s. Default: 10s.")
  private Duration duration = Duration.ofSeconds(10);

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "The flame graph. Default: profile.svg.")
  private Path outputFile = Path.of("profile.svg");

  @Mixin private UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (duration.toSeconds() < 1 || duration.toSeconds() > ProfileRoute.MAX_SECONDS) {
      throw new ConfigurationException(
          "--duration must be from 1s to " + ProfileRoute.MAX_SECONDS + "s");
    }
    if (Files.isDirectory(outputFile)
        || !Files.isDirectory(outputFile.toAbsolutePath().resolveSibling("."))) {
      throw new ConfigurationException(
          "--output " + outputFile + " is not a file in an existing directory");
    }
    try (AdminClient client = urlOption.createClient()) {
      client.extendTimeout(duration.plus(ProfileRoute.EXTRA_TIMEOUT));
      int node = nodeId != null ? nodeId : findBusiestWorker(client.getStatus());
      String target = ProfileRoute.PATH + "?node=" + node + "&seconds=" + duration.toSeconds();
      Profile profile =
          Json.MAPPER.treeToValue(
              client.postBytes(target, Json.CONTENT_TYPE, new byte[0]), Profile.class);
      printProfile(profile);
      Files.writeString(outputFile, profile.flameGraph());
      System.out.println("\nwrote the flame graph to " + outputFile);
    }
    return 0;
  }

  private static int findBusiestWorker(ClusterStatus status) throws IOException {
    return status.nodes().stream()
        .filter(node -> node.tasks() > 0)
        .max(Comparator.comparingDouble(ClusterStatus.Node::load))
        .orElseThrow(() -> new IOException("no worker has a task"))
        .id();
  }

  private static void printProfile(Profile profile) {
    System.out.printf(
        "node-%d, %d s: %.2f s in the pipeline's calls, %.2f s in the engine%n%n%6s %6s  %s%n",
        profile.node(),
        profile.seconds(),
        profile.pipelineSeconds(),
        profile.engineSeconds(),
        "SELF",
        "TOTAL",
        "METHOD");
    profile.methods().stream()
        .limit(MAX_METHOD_COUNT)
        .forEach(
            time ->
                System.out.printf(
                    "%5.1f%% %5.1f%%  %s%n",
                    100 * time.selfSeconds() / profile.pipelineSeconds(),
                    100 * time.totalSeconds() / profile.pipelineSeconds(),
                    time.method()));
  }
}
