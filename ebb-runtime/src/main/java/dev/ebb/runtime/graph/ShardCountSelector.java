package dev.ebb.runtime.graph;

import dev.ebb.api.Stage;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.ShardCounts;
import java.util.List;
import java.util.OptionalInt;
import java.util.TreeSet;

/** Gives each chain of a new version its shard count. */
final class ShardCountSelector {
  private final StageGraph graph;
  private final Layout previous;
  private final ShardCounts counts;

  ShardCountSelector(StageGraph graph, Layout previous, ShardCounts counts) {
    this.graph = graph;
    this.previous = previous;
    this.counts = counts;
    var unknownStages = new TreeSet<>(counts.countsByStage().keySet());
    graph.getStages().forEach(stage -> unknownStages.remove(stage.name()));
    if (!unknownStages.isEmpty()) {
      throw new IllegalArgumentException(
          "--stage-shards names stages that the pipeline does not have: " + unknownStages);
    }
  }

  int selectShardCount(Chain chain) {
    List<String> stageNames = chain.stages().stream().map(Stage::name).toList();
    List<Integer> requestedCounts =
        stageNames.stream()
            .filter(counts.countsByStage()::containsKey)
            .map(counts.countsByStage()::get)
            .distinct()
            .toList();
    if (requestedCounts.size() > 1) {
      throw new IllegalArgumentException(
          "the stages %s form one chain, but --stage-shards gives them the counts %s"
              .formatted(stageNames, requestedCounts));
    }
    OptionalInt fixedCount = findFixedCount(chain);
    if (requestedCounts.isEmpty()) {
      return fixedCount.orElseGet(() -> getDefaultCount(chain));
    }
    int requestedCount = requestedCounts.getFirst();
    if (fixedCount.orElse(requestedCount) != requestedCount) {
      throw new IllegalArgumentException(
          ("the chain of the stages %s has %d shards, not %d: --stage-shards applies only to a new"
                  + " chain after that of the first key")
              .formatted(stageNames, fixedCount.getAsInt(), requestedCount));
    }
    return requestedCount;
  }

  private OptionalInt findFixedCount(Chain chain) {
    if (chain.index() < previous.chains().size()) {
      return OptionalInt.of(previous.getShardCount(chain.index()));
    }
    if (chain.isSource()) {
      return OptionalInt.of(counts.partitionCount());
    }
    boolean assignsFirstKey =
        graph.getEdges().stream()
            .anyMatch(
                edge ->
                    edge.assignsFirstKey() && graph.getChainIndex(edge.target()) == chain.index());
    return counts.hasIngressChains() && assignsFirstKey && !isOutputChain(chain)
        ? OptionalInt.of(counts.shardCount())
        : OptionalInt.empty();
  }

  private int getDefaultCount(Chain chain) {
    if (counts.hasIngressChains() && isOutputChain(chain)) {
      return counts.getOutputPartitionCount();
    }
    return counts.getDownstreamShardCount();
  }

  /**
   * A sink that only the ingress chain's end has detached is the chain of the first key. Without a
   * chain of that count, the layout would not show that it has ingress chains.
   */
  private boolean isOutputChain(Chain chain) {
    Stage first = chain.stages().getFirst();
    return first.isTopic()
        && graph.getEdges().stream()
            .noneMatch(
                edge ->
                    edge.target().index() == first.index()
                        && edge.assignsFirstKey()
                        && !edge.input().startsNewChain()
                        && graph.getChains().get(graph.getChainIndex(edge.upstream())).isSource());
  }
}
