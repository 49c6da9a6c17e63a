package dev.ebb.worker.deploy;

import dev.ebb.api.Pipeline;
import dev.ebb.api.Stage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** A pipeline's stages, grouped into chains. Every edge between chains leads to a later chain. */
public final class StageGraph {
  private final List<Stage> stages;
  private final List<Edge> edges = new ArrayList<>();
  private final List<Chain> chains;
  private final int[] chainIndexByStage;
  private final boolean[] needsWatermarksByStage;

  public StageGraph(Pipeline pipeline, boolean isChainingEnabled) {
    this(pipeline.getStages(), isChainingEnabled);
  }

  public StageGraph(List<Stage> stages, boolean isChainingEnabled) {
    this.stages = stages;
    chainIndexByStage = new int[stages.size()];
    var groups = new ArrayList<List<Stage>>();
    for (Stage stage : stages) {
      for (Stage.Input input : stage.inputs()) {
        edges.add(new Edge(edges.size(), stages.get(input.upstreamIndex()), input, stage));
      }
      int chainIndex =
          stage.inputs().isEmpty()
              ? -1
              : chainIndexByStage[stage.inputs().getFirst().upstreamIndex()];
      if (chainIndex < 0 || !canJoin(stage, groups.get(chainIndex), isChainingEnabled)) {
        chainIndex = groups.size();
        groups.add(new ArrayList<>());
      }
      groups.get(chainIndex).add(stage);
      chainIndexByStage[stage.index()] = chainIndex;
    }
    needsWatermarksByStage = new boolean[stages.size()];
    for (Edge edge : edges.reversed()) {
      needsWatermarksByStage[edge.target().index()] |= edge.target().usesEventTime();
      needsWatermarksByStage[edge.upstream().index()] |=
          needsWatermarksByStage[edge.target().index()]
              && !(edge.upstream().operation() instanceof Stage.EventTime);
    }
    chains =
        IntStream.range(0, groups.size())
            .mapToObj(index -> new Chain(index, List.copyOf(groups.get(index))))
            .toList();
  }

  public List<Chain> getChains() {
    return chains;
  }

  public List<Edge> getEdges() {
    return Collections.unmodifiableList(edges);
  }

  public int getChainIndex(Stage stage) {
    return chainIndexByStage[stage.index()];
  }

  /**
   * Returns whether {@code edge} lies between a stage that tracks event time and one that uses it.
   * A handoff names a watermark by the edge's id plus the number of edges.
   */
  public boolean carriesWatermarks(Edge edge) {
    return needsWatermarksByStage[edge.target().index()];
  }

  /** Returns the edges that start at a stage of the chain. */
  public List<Edge> listEdgesFrom(int chainIndex) {
    return edges.stream().filter(edge -> getChainIndex(edge.upstream()) == chainIndex).toList();
  }

  private boolean canJoin(Stage stage, List<Stage> chain, boolean isChainingEnabled) {
    // A source's partitions can match one key: the first that the chain uses.
    boolean canAdoptKey =
        chain.getFirst().operation() instanceof Stage.Source
            && chain.stream().allMatch(member -> member.keyType() == null);
    // A topic is not a stage of its own. The other two lose their purpose after a handoff.
    boolean isAttached =
        stage.isTopic()
            || stage.operation() instanceof Stage.Combine
            || stage.operation() instanceof Stage.EventTime;
    for (Stage.Input input : stage.inputs()) {
      Stage upstream = stages.get(input.upstreamIndex());
      if (input.startsNewChain()
          || getChainIndex(upstream) != getChainIndex(chain.getFirst())
          || (input.keySelector() != null && !canAdoptKey)
          || !(isChainingEnabled || isAttached || upstream.isTopic())) {
        return false;
      }
    }
    return true;
  }
}
