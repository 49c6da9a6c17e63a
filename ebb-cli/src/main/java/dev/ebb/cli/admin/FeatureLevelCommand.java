package dev.ebb.cli.admin;

import dev.ebb.cli.client.AdminClient;
import dev.ebb.cli.client.UrlOption;
import dev.ebb.coordinator.ClusterStatus.FeatureLevels;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code ebb feature-level}. */
@Command(
    name = "feature-level",
    description = "Show the cluster's feature level, or raise it after a rolling upgrade.")
public final class FeatureLevelCommand implements Callable<Integer> {
  @Parameters(
      arity = "0..1",
      paramLabel = "LEVEL",
      description = "The new level. Afterwards, no node can return to an earlier release.")
  private @Nullable Integer level;

  @Mixin private UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (level != null) {
      try (var client = new OperatorClient(urlOption)) {
        client.postJson("/feature-level", Map.of("level", level));
      }
      System.out.println("feature level " + level);
    } else {
      try (AdminClient client = urlOption.createClient()) {
        System.out.println(describeLevels(client.getStatus().featureLevel()));
      }
    }
    return 0;
  }

  /** Returns the level, and the next step of an upgrade. */
  static String describeLevels(FeatureLevels levels) {
    int maxLevel = levels.maxByNode().values().stream().reduce(levels.current(), Math::max);
    String description = "feature level " + levels.current();
    if (maxLevel == levels.current()) {
      return description;
    }
    List<Integer> outdatedNodes =
        levels.maxByNode().entrySet().stream()
            .filter(node -> node.getValue() < maxLevel)
            .map(Map.Entry::getKey)
            .sorted()
            .toList();
    return description
        + (outdatedNodes.isEmpty()
            ? "; 'ebb feature-level %d' ends the upgrade".formatted(maxLevel)
            : "; nodes %s do not support level %d yet".formatted(outdatedNodes, maxLevel));
  }
}
