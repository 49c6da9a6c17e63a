package dev.ebb.runtime.graph;

import dev.ebb.api.Stage;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The paths on which records become a table's rows. A combining stage ends one, as it delays on
 * purpose.
 */
public final class TablePaths {
  /**
   * The chains to which one chain sends rows, or records that become rows.
   *
   * @param writerChains those that must process them further
   */
  public record Targets(Set<Integer> chains, Set<Integer> writerChains) {}

  private final StageGraph graph;

  /** For each stage, the indexes of the tables that it is or feeds. */
  private final List<BitSet> fedTablesByStage;

  private final List<Targets> targetsByChain;
  private final List<Set<String>> awaitedTablesByChain;

  TablePaths(StageGraph graph) {
    this.graph = graph;
    fedTablesByStage = graph.getStages().stream().map(_ -> new BitSet()).toList();
    for (Stage stage : graph.getStages().reversed()) {
      BitSet fedTables = fedTablesByStage.get(stage.index());
      fedTables.set(stage.index(), stage.findTable() != null);
      if (!(stage.operation() instanceof Stage.Combine
          || stage.operation() instanceof Stage.AsyncMap)) {
        stage.inputs().forEach(input -> fedTablesByStage.get(input.upstreamIndex()).or(fedTables));
      }
    }
    targetsByChain = graph.getChains().stream().map(this::findTargets).toList();
    awaitedTablesByChain = graph.getChains().stream().map(this::findAwaitedTables).toList();
  }

  public Targets getTargets(int chainIndex) {
    return targetsByChain.get(chainIndex);
  }

  /** Returns the names of the tables that {@code stage} feeds. */
  public List<String> listFedTables(Stage stage) {
    return fedTablesByStage.get(stage.index()).stream().mapToObj(this::getStageName).toList();
  }

  /** A chain that a deploy has removed has no stages, and feeds none. */
  public List<String> listFedTables(Chain chain) {
    return chain.stages().isEmpty()
        ? List.of()
        : List.copyOf(listFedTables(chain.stages().getFirst()));
  }

  /**
   * Returns the names of the tables that must be loaded before a chain admits producers' batches.
   */
  public Set<String> getAwaitedTables(int chainIndex) {
    return awaitedTablesByChain.get(chainIndex);
  }

  /** An input waits only for tables that precede all that it feeds, so no waits form a cycle. */
  private Set<String> findAwaitedTables(Chain chain) {
    if (!chain.isSource()) {
      return Set.of();
    }
    int sourceIndex = chain.stages().getFirst().index();
    int endIndex = fedTablesByStage.get(sourceIndex).stream().min().orElse(Integer.MAX_VALUE);
    var reachedIndexes = new HashSet<>(Set.of(sourceIndex));
    var names = new HashSet<String>();
    for (Stage stage : graph.getStages()) {
      if (stage.inputs().stream()
          .map(Stage.Input::upstreamIndex)
          .anyMatch(reachedIndexes::contains)) {
        reachedIndexes.add(stage.index());
        if (stage.operation() instanceof Stage.Lookup lookup
            && lookup.updates().upstreamIndex() < endIndex) {
          names.add(getStageName(lookup.updates().upstreamIndex()));
        }
      }
    }
    return Set.copyOf(names);
  }

  private String getStageName(int index) {
    return graph.getStages().get(index).name();
  }

  private Targets findTargets(Chain chain) {
    Predicate<Edge> feedsWriter =
        edge -> !edge.isBroadcast() && !fedTablesByStage.get(edge.target().index()).isEmpty();
    return new Targets(
        findTargetChains(chain, feedsWriter.or(Edge::isBroadcast)),
        findTargetChains(chain, feedsWriter));
  }

  private Set<Integer> findTargetChains(Chain chain, Predicate<Edge> filter) {
    return graph.listEdgesFrom(chain.index()).stream()
        .filter(filter)
        .map(edge -> graph.getChainIndex(edge.target()))
        .collect(Collectors.toUnmodifiableSet());
  }
}
