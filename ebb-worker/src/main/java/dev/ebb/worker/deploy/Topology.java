package dev.ebb.worker.deploy;

import dev.ebb.api.Stage;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.Deployment;
import java.util.List;

/** A pipeline's graph, and the number of shards of each chain. */
public record Topology(StageGraph graph, List<Integer> shardCounts) {
  /**
   * Gives source chains {@code shardCount} shards. The others get half as many, because the number
   * of channels, and with it the cost of handoffs, is the product of both counts.
   */
  public static Topology of(StageGraph graph, int shardCount) {
    if (shardCount < 1) {
      throw new IllegalArgumentException("the shard count must be positive, but is " + shardCount);
    }
    return new Topology(
        graph,
        graph.getChains().stream()
            .map(chain -> chain.isSource() ? shardCount : Math.ceilDiv(shardCount, 2))
            .toList());
  }

  public boolean hasTask(TaskId task) {
    return task.chain() >= 0
        && task.chain() < shardCounts.size()
        && task.shard() >= 0
        && task.shard() < getShardCount(task.chain());
  }

  public Chain getChain(TaskId task) {
    return graph.getChains().get(task.chain());
  }

  public int getShardCount(int chainIndex) {
    return shardCounts.get(chainIndex);
  }

  /** Describes the chains without their code, for the coordinators. */
  public List<Deployment.ChainDescriptor> describeChains() {
    return graph.getChains().stream().map(this::describeChain).toList();
  }

  private Deployment.ChainDescriptor describeChain(Chain chain) {
    List<Integer> downstreamChains =
        graph.listEdgesFrom(chain.index()).stream()
            .map(edge -> graph.getChainIndex(edge.target()))
            .filter(index -> index != chain.index())
            .distinct()
            .sorted()
            .toList();
    return new Deployment.ChainDescriptor(
        chain.stages().stream().map(Stage::name).toList(),
        getShardCount(chain.index()),
        chain.isSource(),
        downstreamChains);
  }
}
