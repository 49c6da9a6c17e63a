package dev.ebb.faults.cluster;

import java.util.List;
import java.util.Map;

/** The fields of {@code GET /status} that the tests use. */
public record Status(
    int leaderId,
    boolean isReady,
    Migrations migrations,
    List<Node> nodes,
    Map<String, Integer> tasks,
    List<String> waits) {
  public record Migrations(long completed, int maxPauseMs, int inProgress) {}

  public record Node(int id, long pid, List<String> roles, String state, int tasks) {
    public boolean isWorkerIn(String expectedState) {
      return roles.contains("worker") && state.equals(expectedState);
    }
  }

  public List<Node> listWorkers(String state) {
    return nodes.stream().filter(node -> node.isWorkerIn(state)).toList();
  }
}
