package dev.ebb.simulated.cluster;

import dev.ebb.backup.SourceCluster;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.metadata.ClusterDescription;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.worker.ownership.CutService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** Runs the simulation while a backup waits. Each worker gets a step after a delay of its own. */
public record SimulatedSourceCluster(SimulatedCluster cluster, Duration answerTimeout)
    implements SourceCluster {
  private static final int MAX_STEP_DELAY_MS = 150;
  private static final Duration ANSWER_TIMEOUT = Duration.ofMillis(300);

  public SimulatedSourceCluster(SimulatedCluster cluster) {
    this(cluster, ANSWER_TIMEOUT);
  }

  @Override
  public ClusterDescription describeCluster() {
    ClusterState state = cluster.readMetadata();
    return new ClusterDescription(
        state.getClusterId(),
        cluster.getLoop().getWallTimeMs(),
        Objects.requireNonNull(state.getDeployment()),
        state.getCatalog().createSnapshot());
  }

  @Override
  public List<CutService.TaskProgress> runSteps(long cutId, List<CutService.Step> steps) {
    return steps.stream().map(step -> runStep(cutId, step)).toList().getFirst();
  }

  @Override
  public Cancellable startRenewals(long cutId) {
    return cluster
        .getLoop()
        .schedulePeriodically(
            CutService.RENEWAL_INTERVAL,
            () -> {
              for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
                node.callWorker(
                    worker -> worker.getCutService().runStep(cutId, CutService.Step.RENEW));
              }
            });
  }

  @Override
  public RandomGenerator getRandom() {
    return cluster.getLoop().getRandom();
  }

  @Override
  public long getNanoTime() {
    return cluster.getSimulation().getElapsedTime().toNanos();
  }

  @Override
  public void sleep(Duration duration) {
    cluster.getSimulation().runFor(duration);
  }

  private List<CutService.TaskProgress> runStep(long cutId, CutService.Step step) {
    List<SimulatedNode> workers = cluster.listNodes(SimulatedNode::isWorker);
    var answers = new ArrayList<List<CutService.TaskProgress>>();
    for (SimulatedNode node : workers) {
      cluster
          .getLoop()
          .schedule(
              Duration.ofMillis(getRandom().nextInt(MAX_STEP_DELAY_MS)),
              () ->
                  node.callWorker(
                      worker -> answers.add(worker.getCutService().runStep(cutId, step))));
    }
    cluster.getSimulation().tryRunUntil(() -> answers.size() == workers.size(), answerTimeout);
    return answers.stream().flatMap(List::stream).toList();
  }
}
