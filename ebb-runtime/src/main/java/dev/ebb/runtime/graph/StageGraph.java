package dev.ebb.runtime.graph;

import dev.ebb.api.InvalidPipelineException;
import dev.ebb.api.Stage;
import dev.ebb.api.codec.Schema;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.runtime.schema.KeySchemas;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A pipeline's stages, grouped into chains. */
public final class StageGraph {
  private final List<Stage> stages;
  private final List<Edge> edges = new ArrayList<>();
  private final List<Chain> chains;
  private final TablePaths tablePaths;
  private final EventTimePaths eventTimePaths;
  private final int[] chainIndexByStage;
  private final BitSet eventTimeReaders;
  private final BitSet watermarkReaders;
  private final BitSet sendTimeReaders;

  /** The context class loader with which the pipeline was defined. */
  final @Nullable ClassLoader classLoader = ClassLoaderScope.getCurrentLoader();

  private volatile boolean mayReadAhead = true;
  private volatile boolean hasAbandonedCall;

  /** A chain that has a stage of {@code known} gets its number there. */
  StageGraph(
      List<Stage> stages, boolean isChainingEnabled, boolean hasIngressChains, Layout known) {
    this.stages = stages;
    chainIndexByStage = new int[stages.size()];
    var groups = new ArrayList<List<Stage>>();
    Set<Integer> attachedIndexes = findStagesBeforeEventTime(stages, known);
    for (Stage stage : stages) {
      for (int index = 0; index < stage.inputs().size(); index++) {
        Stage.Input input = stage.inputs().get(index);
        edges.add(new Edge(edges.size(), stages.get(input.upstreamIndex()), input, stage, index));
      }
      List<Stage.Input> inputs = selectChainedInputs(stage, groups, known);
      int chainIndex = inputs.isEmpty() ? -1 : chainIndexByStage[inputs.getFirst().upstreamIndex()];
      boolean mayChain = isChainingEnabled || attachedIndexes.contains(stage.index());
      if (chainIndex < 0
          || !canJoin(stage, inputs, groups.get(chainIndex), mayChain)
          || (addsKeyToSource(stage, groups.get(chainIndex))
              && (hasIngressChains
                  || isOutsideSourceChain(stage, groups.get(chainIndex), known)))) {
        chainIndex = groups.size();
        groups.add(new ArrayList<>());
      }
      groups.get(chainIndex).add(stage);
      chainIndexByStage[stage.index()] = chainIndex;
    }
    eventTimeReaders = findReaders(Stage::usesEventTime);
    watermarkReaders = findReaders(stage -> stage.usesEventTime() || stage.isJoin());
    sendTimeReaders = findReaders(stage -> stage.getComparedPeriodMs() > 0);
    addBroadcastEdges();
    chains = numberChains(groups, known);
    tablePaths = new TablePaths(this);
    eventTimePaths = new EventTimePaths(this);
  }

  /** Returns whether the stages may run ahead without effect, to start their remote reads. */
  public boolean mayReadAhead() {
    return mayReadAhead;
  }

  /** Records that this code hangs or throws an error if it runs ahead of its state. */
  public void disableReadAhead() {
    mayReadAhead = false;
  }

  /**
   * Returns whether a {@link Speculation} has ended a call of this instance. That call may have
   * left an object half built, so no real call may follow.
   */
  public boolean hasAbandonedCall() {
    return hasAbandonedCall;
  }

  public void recordAbandonedCall() {
    hasAbandonedCall = true;
  }

  public List<Stage> getStages() {
    return stages;
  }

  public List<Chain> getChains() {
    return chains;
  }

  public TablePaths getTablePaths() {
    return tablePaths;
  }

  public EventTimePaths getEventTimePaths() {
    return eventTimePaths;
  }

  public List<Edge> getEdges() {
    return Collections.unmodifiableList(edges);
  }

  public int getChainIndex(Stage stage) {
    return chainIndexByStage[stage.index()];
  }

  /**
   * Returns whether {@code edge} lies between a stage that tracks event time and one that uses it.
   */
  public boolean carriesEventTime(Edge edge) {
    return eventTimeReaders.get(edge.target().index()) && !edge.isBroadcast();
  }

  /** Returns whether {@code edge} carries event time, or the confirmations that a join needs. */
  public boolean carriesWatermarks(Edge edge) {
    return watermarkReaders.get(edge.target().index()) && !edge.isBroadcast();
  }

  /**
   * Returns whether a key selector gets the outputs of {@code stage}, or records derived from them.
   */
  public boolean feedsKeySelector(Stage stage) {
    return edges.stream()
        .filter(edge -> edge.upstream().index() == stage.index())
        .anyMatch(edge -> edge.input().keySelector() != null || feedsKeySelector(edge.target()));
  }

  /** Returns whether {@code edge} leads to a stage that compares send times. */
  public boolean carriesSendTimes(Edge edge) {
    return sendTimeReaders.get(edge.target().index()) && !edge.isBroadcast();
  }

  /** Returns the edges that start at a stage of the chain. */
  public List<Edge> listEdgesFrom(int chainIndex) {
    return edges.stream().filter(edge -> getChainIndex(edge.upstream()) == chainIndex).toList();
  }

  /** Returns whether the records of {@code edge} can pass from one task to another. */
  public boolean crossesTasks(Edge edge) {
    return edge.input().keySelector() != null
        || getChainIndex(edge.upstream()) != getChainIndex(edge.target());
  }

  /** Returns the edges that {@link #crossesTasks cross tasks}. */
  public List<Edge> listHandoffEdges() {
    return edges.stream().filter(this::crossesTasks).toList();
  }

  /**
   * Returns the index of the link of {@code layout} that has the name and the chains of {@code
   * edge}.
   */
  public OptionalInt findLink(Edge edge, Layout layout) {
    return findIndex(
        layout.links(),
        link ->
            link.name().equals(edge.getOutputName())
                && link.connectsChains(
                    getChainIndex(edge.upstream()), getChainIndex(edge.target())));
  }

  /**
   * Returns the index of the stage of {@code layout} that has the name and the kind of {@code
   * stage}.
   */
  static OptionalInt findStage(Stage stage, Layout layout) {
    return findIndex(
        layout.stages(),
        known -> known.name().equals(stage.name()) && known.kind() == getKind(stage));
  }

  public static Layout.Kind getKind(Stage stage) {
    return switch (stage.operation()) {
      case Stage.Source _ -> Layout.Kind.INPUT_TOPIC;
      case Stage.Sink _ -> Layout.Kind.OUTPUT_TOPIC;
      case Stage.FlatMap _, Stage.Lookup _, Stage.EventTime _ -> Layout.Kind.STATELESS;
      case Stage.Combine _ -> Layout.Kind.COMBINING;
      case Stage.AsyncMap _ -> Layout.Kind.ASYNCHRONOUS;
      case Stage.KeyedProcess _ -> Layout.Kind.KEYED;
    };
  }

  /**
   * Returns the indexes of the stages that stay with their input topic even without chaining, since
   * a handoff would mix its partitions' event times. A stage that starts a chain of {@code known}
   * keeps doing so.
   */
  private static Set<Integer> findStagesBeforeEventTime(List<Stage> stages, Layout known) {
    var indexes = new HashSet<Integer>();
    for (Stage stage : stages.reversed()) {
      if (stage.operation() instanceof Stage.EventTime || indexes.contains(stage.index())) {
        stage.inputs().forEach(input -> indexes.add(input.upstreamIndex()));
      }
    }
    indexes.removeIf(
        index ->
            known.chains().stream()
                .anyMatch(chain -> chain.stageNames().indexOf(stages.get(index).name()) == 0));
    return indexes;
  }

  /** Returns the indexes of the stages that read a watermark, for themselves or a later stage. */
  private BitSet findReaders(Predicate<Stage> usesWatermark) {
    var indexes = new BitSet();
    for (Edge edge : edges.reversed()) {
      if (usesWatermark.test(edge.target())) {
        indexes.set(edge.target().index());
      }
      if (indexes.get(edge.target().index())
          && !(edge.upstream().operation() instanceof Stage.EventTime)) {
        indexes.set(edge.upstream().index());
      }
    }
    return indexes;
  }

  private static <T> OptionalInt findIndex(List<T> list, Predicate<T> predicate) {
    return IntStream.range(0, list.size())
        .filter(index -> predicate.test(list.get(index)))
        .findFirst();
  }

  /**
   * Returns the inputs that decide whether {@code stage} joins a chain. That is all of them, unless
   * a deploy has added inputs from other chains: the stage then stays where its state is.
   */
  private List<Stage.Input> selectChainedInputs(
      Stage stage, List<List<Stage>> groups, Layout known) {
    OptionalInt knownChain = findChain(stage, known);
    if (knownChain.isEmpty() || (stage.keyType() == null && !stage.isTopic())) {
      return stage.inputs();
    }
    List<Stage.Input> localInputs =
        stage.inputs().stream()
            .filter(
                input ->
                    groups.get(chainIndexByStage[input.upstreamIndex()]).stream()
                        .anyMatch(member -> findChain(member, known).equals(knownChain)))
            .toList();
    return localInputs.isEmpty() ? stage.inputs() : localInputs;
  }

  private static OptionalInt findChain(Stage stage, Layout layout) {
    return findStage(stage, layout).stream()
        .map(index -> layout.stages().get(index).chain())
        .findAny();
  }

  /** The stages of a chain share one copy of a table, which the first of them updates. */
  private void addBroadcastEdges() {
    for (Stage stage : stages) {
      if (stage.operation() instanceof Stage.Lookup(_, Stage.Input updates, _)
          && edges.stream()
              .noneMatch(
                  edge ->
                      edge.input().equals(updates)
                          && getChainIndex(edge.target()) == getChainIndex(stage))) {
        Stage table = stages.get(updates.upstreamIndex());
        if (getChainIndex(table) == getChainIndex(stage)) {
          throw new InvalidPipelineException(
              "stage '%s' is in the chain that feeds table '%s'; call startNewChain before it"
                  .formatted(stage.name(), table.name()));
        }
        edges.add(new Edge(edges.size(), table, updates, stage, stage.inputs().size()));
      }
    }
  }

  private List<Chain> numberChains(List<List<Stage>> groups, Layout known) {
    var numbered = new ArrayList<Chain>();
    while (numbered.size() < known.chains().size()) {
      numbered.add(new Chain(numbered.size(), List.of()));
    }
    for (List<Stage> group : groups) {
      int number =
          group.stream()
              .flatMapToInt(stage -> findChain(stage, known).stream())
              .filter(chain -> numbered.get(chain).stages().isEmpty())
              .findFirst()
              .orElse(numbered.size());
      var chain = new Chain(number, List.copyOf(group));
      if (number < numbered.size()) {
        numbered.set(number, chain);
      } else {
        numbered.add(chain);
      }
      group.forEach(stage -> chainIndexByStage[stage.index()] = number);
    }
    return List.copyOf(numbered);
  }

  private static boolean addsKeyToSource(Stage stage, List<Stage> chain) {
    return stage.keyType() != null && chain.getFirst().operation() instanceof Stage.Source;
  }

  /**
   * Returns whether the branch that {@code stage} starts must stay out of {@code sourceChain},
   * because of the state that {@code known} has there or elsewhere.
   */
  private boolean isOutsideSourceChain(Stage stage, List<Stage> sourceChain, Layout known) {
    OptionalInt source = findChain(sourceChain.getFirst(), known);
    if (source.isEmpty() || sourceChain.stream().anyMatch(member -> member.keyType() != null)) {
      return false;
    }
    var branch = new HashSet<>(Set.of(stage.index()));
    for (Stage later : stages.subList(stage.index(), stages.size())) {
      if (later.inputs().size() == 1
          && later.inputs().stream()
              .allMatch(
                  input ->
                      branch.contains(input.upstreamIndex())
                          && input.keySelector() == null
                          && !input.startsNewChain())) {
        branch.add(later.index());
      }
      if (branch.contains(later.index()) && findChain(later, known).isPresent()) {
        return !findChain(later, known).equals(source);
      }
    }
    Schema key = Objects.requireNonNull(stage.keyType()).codec().getSchema();
    List<Layout.StageDescriptor> earlierKeyed =
        known.stages().stream()
            .filter(other -> other.chain() == source.getAsInt() && other.key() != null)
            .toList();
    // A removed branch keeps its handoff and its state there, since it may return.
    boolean hasRemovedBranch =
        !earlierKeyed.isEmpty()
            && earlierKeyed.stream().allMatch(Layout.StageDescriptor::isRemoved);
    return hasRemovedBranch
        || stages.stream()
            .anyMatch(
                other ->
                    other.keyType() != null
                        && !other.isTopic()
                        && findChain(other, known).equals(source)
                        && !dependsOn(other, stage))
        || earlierKeyed.stream()
            .map(other -> Objects.requireNonNull(other.key()))
            .anyMatch(earlier -> !KeySchemas.listEncodingChanges(earlier, key).isEmpty());
  }

  private boolean dependsOn(Stage stage, Stage upstream) {
    return stage.index() == upstream.index()
        || stage.inputs().stream()
            .anyMatch(input -> dependsOn(stages.get(input.upstreamIndex()), upstream));
  }

  private boolean canJoin(
      Stage stage, List<Stage.Input> inputs, List<Stage> chain, boolean isChainingEnabled) {
    // A source's partitions can match one key: the first that the chain uses.
    boolean canAdoptKey =
        chain.getFirst().operation() instanceof Stage.Source
            && chain.stream().allMatch(member -> member.keyType() == null);
    // A topic is not a stage of its own. The other two lose their purpose after a handoff.
    boolean isAttached =
        stage.isTopic()
            || stage.operation() instanceof Stage.Combine
            || stage.operation() instanceof Stage.EventTime;
    for (Stage.Input input : inputs) {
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
