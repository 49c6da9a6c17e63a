package dev.ebb.runtime.graph;

import dev.ebb.api.InvalidPipelineException;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stage;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.runtime.keyed.compat.StateUpgrade;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.function.Supplier;

/** One instance of one version of a pipeline: its stages with their code, and its layout. */
public record Topology(StageGraph graph, Layout layout) {
  /**
   * Returns the first version of a pipeline, whose input topics have {@code shardCount} partitions.
   */
  public static Topology createFirst(
      List<Stage> stages, boolean isChainingEnabled, int shardCount) {
    return createSuccessor(
        stages, isChainingEnabled, Layout.EMPTY, new ShardCounts(shardCount, shardCount));
  }

  /**
   * Returns the version after {@code previous}. {@code LayoutComparison} tells whether it may run.
   */
  public static Topology createSuccessor(
      List<Stage> stages, boolean isChainingEnabled, Layout previous, ShardCounts requested) {
    // Without keys, the source chains do all the work, and so need all the shards.
    boolean isStateless =
        previous.chains().isEmpty() && stages.stream().allMatch(stage -> stage.keyType() == null);
    ShardCounts counts =
        isStateless
            ? new ShardCounts(
                requested.shardCount(), requested.shardCount(), requested.countsByStage())
            : requested;
    var graph =
        new StageGraph(
            StateUpgrade.retainShards(stages, previous),
            isChainingEnabled,
            counts.hasIngressChains(),
            previous);
    return describeGraph(graph, previous, counts);
  }

  /** Returns this successor of {@code previous} with the schemas of the caller's form. */
  public Topology describeAgain(Layout previous) {
    var countsByStage = new HashMap<String, Integer>();
    for (Stage stage : graph.getStages()) {
      countsByStage.put(stage.name(), layout.getShardCount(graph.getChainIndex(stage)));
    }
    return describeGraph(graph, previous, layout.getShardCounts().withCountsByStage(countsByStage));
  }

  private static Topology describeGraph(StageGraph graph, Layout previous, ShardCounts counts) {
    Layout layout =
        new LayoutBuilder(graph, previous)
            .buildLayout(counts)
            .withFirstBinaryVersion(getFirstBinaryVersionAfter(previous))
            .withCodecRules(previous.codecRules());
    var topology = new Topology(graph, layout);
    topology.validateLinks();
    return topology;
  }

  /** Returns an instance of {@code deployment}, whose code has just defined {@code pipeline}. */
  public static Topology of(Pipeline pipeline, Deployment deployment) {
    Layout layout = deployment.layout();
    ShardCounts counts = layout.getShardCounts();
    Topology topology = ofLayout(pipeline.getStages(), deployment.isChainingEnabled(), layout);
    var builder = new LayoutBuilder(topology.graph, layout);
    if (!builder.describeChains(counts).equals(layout.chains())
        || !layout.callInForm(layout.version(), builder::describeLinks).equals(layout.links())) {
      throw new IllegalStateException(
          "pipeline '"
              + deployment.pipelineName()
              + "' defined other stages here than at its deployment");
    }
    return topology;
  }

  /** Returns another instance of {@code layout}, without a check that {@code stages} fit it. */
  public static Topology ofLayout(List<Stage> stages, boolean isChainingEnabled, Layout layout) {
    return new Topology(
        new StageGraph(
            StateUpgrade.retainShards(stages, layout),
            isChainingEnabled,
            layout.getShardCounts().hasIngressChains(),
            layout),
        layout);
  }

  public int getVersion() {
    return layout.version();
  }

  /** Returns the result of {@code step}, with this version's form of codecs and class loader. */
  public <T> T callInForm(Supplier<T> step) {
    try (var _ = enterClassLoader()) {
      return layout.callInForm(layout.version(), step);
    }
  }

  /** Installs the context class loader with which this instance's code must run. */
  public ClassLoaderScope enterClassLoader() {
    return new ClassLoaderScope(graph.classLoader);
  }

  public Chain getChain(TaskId task) {
    return graph.getChains().get(task.chain());
  }

  public int getShardCount(int chainIndex) {
    return layout.getShardCount(chainIndex);
  }

  /** Returns the index in {@link Layout#links} of {@code edge}, or -1 if it stays within a task. */
  public int getLinkIndex(Edge edge) {
    return graph.crossesTasks(edge) ? graph.findLink(edge, layout).orElseThrow() : -1;
  }

  private static int getFirstBinaryVersionAfter(Layout previous) {
    if (LegacyForm.isActive()) {
      return 0;
    }
    return previous.hasLegacyForm(previous.version())
        ? previous.version() + 1
        : previous.firstBinaryVersion();
  }

  private void validateLinks() {
    List<Integer> acyclicChains = layout.sortChainsTopologically();
    var usedLinks = new HashSet<Integer>();
    for (Edge edge : graph.listHandoffEdges().reversed()) {
      if (!acyclicChains.contains(graph.getChainIndex(edge.target()))) {
        throw new InvalidPipelineException(
            "the chains before stage '%s' feed each other; call startNewChain before it"
                .formatted(edge.target().name()));
      }
      if (!usedLinks.add(getLinkIndex(edge))) {
        throw new InvalidPipelineException(
            "%s feeds stage '%s' and a later one of its chain; pass it through a map for one of them"
                .formatted(edge.getOutputName(), edge.target().name()));
      }
    }
  }
}
