package dev.ebb.cli.backup;

import dev.ebb.admin.http.Json;
import dev.ebb.admin.topics.BackupRoutes;
import dev.ebb.backup.SourceCluster;
import dev.ebb.cli.client.AdminClient;
import dev.ebb.cli.client.RetryingClient;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.metadata.ClusterDescription;
import dev.ebb.worker.ownership.CutService;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/** A cluster behind its admin API. */
record HttpSourceCluster(AdminClient client) implements SourceCluster {
  HttpSourceCluster {
    client.extendTimeout(CutService.ANSWER_TIMEOUT);
  }

  @Override
  public ClusterDescription describeCluster() throws IOException, InterruptedException {
    return ClusterDescription.FORMAT.decode(
        new RetryingClient(client).getJson(BackupRoutes.CLUSTER_PATH).binaryValue());
  }

  @Override
  public List<CutService.TaskProgress> runSteps(long cutId, List<CutService.Step> steps)
      throws IOException, InterruptedException {
    byte[] body = Json.MAPPER.writeValueAsBytes(new BackupRoutes.StepsRequest(cutId, steps));
    JsonNode response = client.postBytes(BackupRoutes.STEPS_PATH, Json.CONTENT_TYPE, body);
    return List.of(Json.MAPPER.treeToValue(response, CutService.TaskProgress[].class));
  }

  @Override
  public Cancellable startRenewals(long cutId) {
    return Thread.startVirtualThread(() -> renewUntilInterrupted(cutId))::interrupt;
  }

  @Override
  public RandomGenerator getRandom() {
    return ThreadLocalRandom.current();
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public void sleep(Duration duration) throws InterruptedException {
    Thread.sleep(duration);
  }

  private void renewUntilInterrupted(long cutId) {
    while (true) {
      try {
        Thread.sleep(CutService.RENEWAL_INTERVAL);
        runSteps(cutId, List.of(CutService.Step.RENEW));
      } catch (IOException _) {
        // The cut notices a lost lock.
      } catch (InterruptedException _) {
        return;
      }
    }
  }
}
