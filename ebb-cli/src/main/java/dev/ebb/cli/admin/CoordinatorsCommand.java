package dev.ebb.cli.admin;

import dev.ebb.admin.http.Json;
import dev.ebb.cli.client.UrlOption;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.coordinator.CoordinatorStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code ebb coordinators}. */
@Command(
    name = "coordinators",
    description = "Show the coordinators, or change them while the cluster runs.")
public final class CoordinatorsCommand implements Callable<Integer> {
  private static final String PATH = "/coordinators";
  private static final String ROW = "%-6s %-10s %s%n";

  @Mixin private UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    changeCoordinators(urlOption, List.of(), List.of());
    return 0;
  }

  @Command(name = "add", description = "Add running nodes that have '--roles coordinator'.")
  void addCoordinators(
      @Mixin UrlOption url,
      @Parameters(paramLabel = "NODE", arity = "1..*", description = "The nodes' ids.")
          List<Integer> nodeIds)
      throws IOException, InterruptedException {
    changeCoordinators(url, nodeIds, List.of());
  }

  @Command(name = "remove", description = "Remove coordinators, whether they run or not.")
  void removeCoordinators(
      @Mixin UrlOption url,
      @Parameters(paramLabel = "NODE", arity = "1..*", description = "The nodes' ids.")
          List<Integer> nodeIds)
      throws IOException, InterruptedException {
    changeCoordinators(url, List.of(), nodeIds);
  }

  @Command(name = "replace", description = "Add one node, and then remove another.")
  void replaceCoordinator(
      @Mixin UrlOption url,
      @Parameters(paramLabel = "OLD", description = "The id of the node to remove.") int oldId,
      @Parameters(paramLabel = "NEW", description = "The id of the node to add.") int newId)
      throws IOException, InterruptedException {
    if (oldId == newId) {
      throw new ConfigurationException("OLD and NEW must differ, but both are " + oldId);
    }
    changeCoordinators(url, List.of(newId), List.of(oldId));
  }

  private static void changeCoordinators(
      UrlOption url, List<Integer> addedIds, List<Integer> removedIds)
      throws IOException, InterruptedException {
    try (var client = new OperatorClient(url)) {
      for (int nodeId : removedIds) {
        if (!isCoordinator(client, nodeId)) {
          throw new IOException("node-" + nodeId + " is not a coordinator");
        }
      }
      for (int nodeId : addedIds) {
        client.postJson(PATH, Map.of("add", nodeId));
      }
      for (int nodeId : removedIds) {
        client.postOnce(PATH, Map.of("remove", nodeId), () -> isCoordinator(client, nodeId));
      }
      List<CoordinatorStatus> coordinators = fetchCoordinators(client);
      System.out.printf(ROW, "NODE", "STATE", "ADDRESS");
      coordinators.forEach(each -> System.out.printf(ROW, each.id(), each.state(), each.address()));
    }
  }

  private static boolean isCoordinator(OperatorClient client, int nodeId)
      throws IOException, InterruptedException {
    return fetchCoordinators(client).stream()
        .anyMatch(each -> each.id() == nodeId && !each.state().equals(CoordinatorStatus.NOT_ADDED));
  }

  private static List<CoordinatorStatus> fetchCoordinators(OperatorClient client)
      throws IOException, InterruptedException {
    return List.of(Json.MAPPER.treeToValue(client.getJson(PATH), CoordinatorStatus[].class));
  }
}
