package dev.ebb.admin.topics;

import dev.ebb.admin.http.Request;
import dev.ebb.admin.http.Response;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.metadata.ClusterDescription;
import dev.ebb.gateway.rpc.TopicClient;
import dev.ebb.worker.ownership.CutService;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The routes by which {@code ebb backup} reaches the workers. They keep nothing between requests.
 */
public final class BackupRoutes {
  public static final String CLUSTER_PATH = "/backup/cluster";
  public static final String STEPS_PATH = "/backup/steps";

  /**
   * The body of a POST to {@link #STEPS_PATH}, which gets the workers' answers to the first step.
   */
  public record StepsRequest(long cutId, @Nullable List<CutService.Step> steps) {}

  private final TopicClient client;

  BackupRoutes(TopicClient client) {
    this.client = client;
  }

  /** Returns the description in its binary format, as a Base64 string. */
  Response describeCluster() {
    return Response.createJson(ClusterDescription.FORMAT.encode(client.describeCluster()));
  }

  Response runSteps(Request request) throws IOException {
    StepsRequest body = TopicRoutes.parseBody(request, StepsRequest.class);
    List<CutService.Step> steps = body.steps();
    if (steps == null || steps.isEmpty() || steps.size() > 2 || steps.contains(null)) {
      throw TopicRoutes.createInvalid("'steps' must list one or two steps");
    }
    List<Address> workers = client.listRunningWorkers();
    return Response.createJson(
        steps.stream()
            .map(step -> client.runCutStep(workers, body.cutId(), step))
            .toList()
            .getFirst());
  }
}
