package dev.ebb.cli.admin;

import dev.ebb.cli.client.AdminClient;
import dev.ebb.cli.client.HttpStatusException;
import dev.ebb.cli.client.RequestRetrier;
import dev.ebb.cli.client.UrlOption;
import dev.ebb.coordinator.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ebb drain}. */
@Command(name = "drain", description = "Move a node's tasks and log replicas to other nodes.")
public final class DrainCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  @Parameters(paramLabel = "NODE", description = "The node's id.")
  private int nodeId;

  @Option(names = "--cancel", description = "Make the node active again.")
  private boolean isCancelled;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "The longest wait. Default: 5m.")
  private Duration timeout = Duration.ofMinutes(5);

  @Mixin private UrlOption urlOption = new UrlOption();

  private final RequestRetrier retrier = new RequestRetrier();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (AdminClient client = urlOption.createClient()) {
      long deadlineNanos = System.nanoTime() + timeout.toNanos();
      retrier.submitWithRetries(deadlineNanos, isRetry -> submitRequest(client, isRetry));
      if (isCancelled) {
        System.out.println("node-" + nodeId + " is active");
      } else {
        System.out.println("draining node-" + nodeId);
        waitUntilDrained(client, deadlineNanos);
        System.out.println("node-" + nodeId + " is drained, and can be stopped");
      }
    }
    return 0;
  }

  private void submitRequest(AdminClient client, boolean isRetry)
      throws IOException, InterruptedException {
    try {
      client.drainNode(nodeId, isCancelled);
    } catch (HttpStatusException refusal) {
      // An attempt whose response was lost may have been committed.
      Set<String> expectedStates =
          isCancelled ? Set.of("active", "unreachable") : Set.of("drained");
      if (!isRetry || !expectedStates.contains(getNodeState(client.getStatus()))) {
        throw refusal;
      }
    }
  }

  private String getNodeState(ClusterStatus status) {
    return status.nodes().stream()
        .filter(node -> node.id() == nodeId)
        .map(ClusterStatus.Node::state)
        .findAny()
        .orElse("released");
  }

  private void waitUntilDrained(AdminClient client, long deadlineNanos)
      throws IOException, InterruptedException {
    while (true) {
      ClusterStatus status = retrier.sendWithRetries(deadlineNanos, _ -> client.getStatus());
      String state = getNodeState(status);
      if (state.equals("drained")) {
        return;
      }
      if (!state.equals("draining")) {
        throw new IOException("the drain has ended early: node-" + nodeId + " is " + state);
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new IOException(
            "node-%d is still draining after --timeout; %s"
                .formatted(nodeId, String.join("; ", status.waits())));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
