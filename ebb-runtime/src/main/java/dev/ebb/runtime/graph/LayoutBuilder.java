package dev.ebb.runtime.graph;

import dev.ebb.api.KeyType;
import dev.ebb.api.Stage;
import dev.ebb.api.TableFunction;
import dev.ebb.api.codec.Schema;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.Layout.Link;
import dev.ebb.cluster.metadata.Layout.StageDescriptor;
import dev.ebb.cluster.metadata.Layout.StateDescriptor;
import dev.ebb.cluster.metadata.SchemaHistory;
import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.runtime.schema.SchemaConversion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Describes a graph as the version that follows a layout. It matches their parts by name. */
public final class LayoutBuilder {
  private final StageGraph graph;
  private final Layout previous;
  private final int version;

  /** {@code graph} must have taken its chain numbers from {@code previous}. */
  public LayoutBuilder(StageGraph graph, Layout previous) {
    this.graph = graph;
    this.previous = previous;
    version = previous.version() + 1;
  }

  /** Derives the shard count of each new chain from {@code counts}. */
  Layout buildLayout(ShardCounts counts) {
    var layout =
        new Layout(
            version,
            describeChains(counts),
            describeStages(),
            describeLinks(/* samplesKeys= */ true));
    return StageOutlines.addOutlines(
        graph, previous, StageHistories.extendHistories(graph, previous, layout));
  }

  List<Deployment.ChainDescriptor> describeChains(ShardCounts counts) {
    var selector = new ShardCountSelector(graph, previous, counts);
    return graph.getChains().stream().map(chain -> describeChain(chain, selector)).toList();
  }

  /** Runs no key selector, so each link keeps the sample keys that it has in {@code previous}. */
  List<Link> describeLinks() {
    return describeLinks(/* samplesKeys= */ false);
  }

  /**
   * Returns {@code previous}, which must be the graph's own layout, with the declared states that
   * it lacks. The search of release 0.4.0 has missed some.
   */
  public Layout addMissingStates() {
    var stages = new ArrayList<>(previous.stages());
    for (Stage stage : graph.getStages()) {
      int index = StageGraph.findStage(stage, previous).orElseThrow();
      var states = new LinkedHashMap<String, StateDescriptor>();
      stages.get(index).states().forEach(state -> states.put(state.name(), state));
      listStates(stage).forEach(state -> states.putIfAbsent(state.name(), backdateState(state)));
      stages.set(index, stages.get(index).withStates(List.copyOf(states.values())));
    }
    return previous.withStages(stages);
  }

  /** Describes a state that {@code previous} uses, and whose history is unknown. */
  private StateDescriptor backdateState(StateDescriptor state) {
    SchemaHistory values =
        SchemaHistory.EMPTY.addSchema(previous.version(), state.values().getLatest());
    return state.withHistory(values, List.of());
  }

  private List<Link> describeLinks(boolean samplesKeys) {
    var links = new ArrayList<>(previous.links().stream().map(Link::markRemoved).toList());
    for (Edge edge : graph.listHandoffEdges()) {
      int index = graph.findLink(edge, previous).orElseGet(() -> findRenamedLink(edge));
      if (index < 0) {
        links.add(describeLink(edge, null, samplesKeys));
      } else {
        links.set(index, describeLink(edge, links.get(index), samplesKeys));
      }
    }
    return List.copyOf(links);
  }

  private Deployment.ChainDescriptor describeChain(Chain chain, ShardCountSelector selector) {
    List<Integer> downstreamChains =
        graph.listEdgesFrom(chain.index()).stream()
            .map(edge -> graph.getChainIndex(edge.target()))
            .filter(index -> index != chain.index())
            .distinct()
            .sorted()
            .toList();
    return new Deployment.ChainDescriptor(
        chain.stages().stream().map(Stage::name).toList(),
        selector.selectShardCount(chain),
        chain.isSource(),
        downstreamChains);
  }

  /**
   * A stage that is added or removed at the end of a chain renames the link after it. Returns that
   * link's index if two chains lose exactly one link and gain exactly {@code edge}, and else -1.
   */
  private int findRenamedLink(Edge edge) {
    int source = graph.getChainIndex(edge.upstream());
    int target = graph.getChainIndex(edge.target());
    List<Integer> matchedIndexes =
        graph.listHandoffEdges().stream()
            .filter(
                other ->
                    graph.getChainIndex(other.upstream()) == source
                        && graph.getChainIndex(other.target()) == target)
            .map(other -> graph.findLink(other, previous).orElse(-1))
            .toList();
    List<Link> links = previous.links();
    int[] lostIndexes =
        IntStream.range(0, links.size())
            .filter(index -> links.get(index).connectsChains(source, target))
            .filter(index -> !links.get(index).isRemoved() && !matchedIndexes.contains(index))
            .toArray();
    return lostIndexes.length == 1 && Collections.frequency(matchedIndexes, -1) == 1
        ? lostIndexes[0]
        : -1;
  }

  private Link describeLink(Edge edge, @Nullable Link earlier, boolean samplesKeys) {
    int sourceChain = graph.getChainIndex(edge.upstream());
    boolean carriesIngress =
        graph.getChains().get(sourceChain).isSource() && edge.assignsFirstKey();
    SchemaHistory records =
        extendHistory(
            earlier == null ? SchemaHistory.EMPTY : earlier.records(),
            edge.input().codec().getSchema());
    Map<Integer, String> earlierKeys = earlier == null ? Map.of() : earlier.sampleKeys();
    return new Link(
        edge.getOutputName(),
        sourceChain,
        graph.getChainIndex(edge.target()),
        edge.getKeyType() != null && edge.input().keySelector() == null,
        carriesIngress || (earlier != null && earlier.carriesIngress()),
        records,
        samplesKeys ? KeySampler.sampleKeys(edge, selectSampleSchema(records)) : earlierKeys,
        false);
  }

  /** The first schema that is readable gives every version the same samples. */
  private static Schema selectSampleSchema(SchemaHistory records) {
    return records.listSchemasAfter(0).stream()
        .filter(
            schema ->
                new SchemaConversion(schema, records.getLatest()).findIncompatibility().isEmpty())
        .findFirst()
        .orElse(records.getLatest());
  }

  private List<StageDescriptor> describeStages() {
    var stages =
        new ArrayList<>(previous.stages().stream().map(StageDescriptor::markRemoved).toList());
    for (Stage stage : graph.getStages()) {
      List<StateDescriptor> states = listStates(stage);
      StageGraph.findStage(stage, previous)
          .ifPresentOrElse(
              index -> stages.set(index, describeStage(stage, states, stages.get(index).states())),
              () -> stages.add(describeStage(stage, states, List.of())));
    }
    return List.copyOf(stages);
  }

  private StageDescriptor describeStage(
      Stage stage, List<StateDescriptor> foundStates, List<StateDescriptor> earlierStates) {
    var states = new LinkedHashMap<String, StateDescriptor>();
    earlierStates.forEach(state -> states.put(state.name(), state.markRemoved()));
    foundStates.stream()
        .collect(Collectors.groupingBy(StateDescriptor::name, TreeMap::new, Collectors.toList()))
        .forEach(
            (name, found) ->
                states.compute(
                    name,
                    (_, earlier) ->
                        earlier == null ? found.getFirst() : continueState(earlier, found)));
    KeyType<Object> keyType = stage.keyType();
    return new StageDescriptor(
        stage.name(),
        StageGraph.getKind(stage),
        graph.getChainIndex(stage),
        keyType == null ? null : keyType.codec().getSchema(),
        stage.describeTiming(),
        List.copyOf(states.values()),
        false);
  }

  private StateDescriptor continueState(StateDescriptor earlier, List<StateDescriptor> found) {
    StateDescriptor state = selectSuccessor(earlier, found);
    SchemaHistory values = extendHistory(earlier.values(), state.values().getLatest());
    return state.withHistory(values, earlier.earlierKeys());
  }

  /** A function that branches between descriptors of one name may use the others elsewhere. */
  private static StateDescriptor selectSuccessor(
      StateDescriptor earlier, List<StateDescriptor> found) {
    return found.stream()
        .filter(
            each ->
                new SchemaConversion(earlier.values().getLatest(), each.values().getLatest())
                    .findIncompatibility()
                    .isEmpty())
        .findFirst()
        .orElse(found.getFirst());
  }

  private SchemaHistory extendHistory(SchemaHistory history, Schema schema) {
    SchemaHistory extended = history.addSchema(version, schema);
    return SchemaConversion.restoresField(history, schema)
        ? extended.addProjection(history.getLatest())
        : extended;
  }

  private List<StateDescriptor> listStates(Stage stage) {
    List<StateParts> states =
        stage.operation() instanceof Stage.KeyedProcess(TableFunction table)
            ? List.of(
                new StateParts(
                    StageHistories.ROWS_KIND,
                    StageHistories.ROWS_NAME,
                    null,
                    table.updateCodec(),
                    null))
            : StateParts.listAll(stage);
    return states.stream().map(this::describeState).toList();
  }

  private StateDescriptor describeState(StateParts state) {
    return new StateDescriptor(
        state.formatName(),
        state.keyCodec() == null ? null : state.keyCodec().getSchema(),
        SchemaHistory.EMPTY.addSchema(version, state.valueCodec().getSchema()),
        state.ttl() != null);
  }
}
