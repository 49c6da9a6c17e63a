package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.concurrent.Callable;
import tools.jackson.databind.JsonNode;

/** Separates the tests that share a cluster, whose faults have effects that outlast a test. */
final class SettledCluster {
  private SettledCluster() {}

  /** Waits until all tasks run, none moves, and no worker starts, drains or is being replaced. */
  static void waitUntilSettled(Callable<JsonNode> statusSource, int workerCount) {
    await()
        .atMost(EbbProcesses.TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> verifySettled(statusSource.call(), workerCount));
  }

  private static void verifySettled(JsonNode status, int workerCount) {
    assertThat(status.path("is_ready").asBoolean()).as("%s", status).isTrue();
    assertThat(status.at("/migrations/in_progress").asInt()).isZero();
    // This count includes an allocated worker that is not listed yet.
    assertThat(status.path("workers").asInt()).isEqualTo(workerCount);
    assertThat(status.path("nodes").findValuesAsString("state")).containsOnly("active");
  }
}
