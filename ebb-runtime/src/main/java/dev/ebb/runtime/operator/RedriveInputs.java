package dev.ebb.runtime.operator;

import dev.ebb.api.Stage;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.StageGraph;
import dev.ebb.runtime.redrive.RedriveHeader;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the input on which a dead letter arrived, although a deploy may have renamed it. */
final class RedriveInputs {
  private final ChainContext chain;
  private final List<Edge> edges;

  RedriveInputs(ChainContext chain) {
    this.chain = chain;
    edges = chain.topology.graph().getEdges();
  }

  /** Returns a name for {@code edge} that changes with the number of inputs from its output. */
  static String describeInput(Edge edge) {
    long useCount =
        edge.target().inputs().stream()
            .filter(
                other ->
                    other.upstreamIndex() == edge.upstream().index()
                        && Objects.equals(other.tag(), edge.input().tag()))
            .count();
    return edge.getOutputName() + (useCount > 1 ? ", of " + useCount + " uses" : "");
  }

  /** Returns the stage before {@code edge}'s keyBy, and all stages that read its output. */
  @Nullable List<String> listExcludedStages(Edge edge) {
    if (edge.input().keySelector() == null) {
      return null;
    }
    Stream<Stage> readers = streamOutputEdges(edge.upstream()).map(Edge::target);
    return Stream.concat(Stream.of(edge.upstream()), readers)
        .filter(stage -> !stage.isTopic())
        .map(Stage::name)
        .toList();
  }

  /** Returns the inputs that may be the original one, of which there is at least one. */
  List<Edge> listCandidates(RedriveHeader header) {
    List<Edge> inputs = listInputs(header);
    if (inputs.isEmpty()) {
      throw chain.deadLetters.createOrphanError();
    }
    List<Edge> sameNamed = selectSameNamed(inputs, header);
    if (!sameNamed.isEmpty()) {
      return sameNamed;
    }
    // All inputs of a stage have one type, so they differ only in the key that they select.
    if (header.key() != null || inputs.getFirst().getKeyType() == null) {
      return List.of(inputs.getFirst());
    }
    Stage failed = inputs.getFirst().target();
    List<Edge> selectingEdges =
        inputs.stream()
            .flatMap(edge -> streamSelectingEdges(edge, header, failed))
            .distinct()
            .toList();
    List<Edge> successors = listSuccessors(selectingEdges, header, failed);
    if (successors.stream().anyMatch(RedriveInputs::inheritsKey)
        || successors.stream().map(edge -> edge.target().index()).distinct().count() > 1) {
      throw createMissingInputError(header);
    }
    return successors;
  }

  /** Returns the inputs of the stage or output topic in which the record failed. */
  private List<Edge> listInputs(RedriveHeader header) {
    List<Edge> inputs =
        edges.stream().filter(edge -> edge.target().name().equals(header.stage())).toList();
    if (inputs.isEmpty()) {
      return inputs;
    }
    boolean isTopic =
        Objects.requireNonNullElseGet(header.isTopic(), () -> inferIsTopic(inputs, header));
    return inputs.stream().filter(edge -> edge.target().isTopic() == isTopic).toList();
  }

  /** Earlier releases stored only the name, so the key and the input must identify the kind. */
  private boolean inferIsTopic(List<Edge> inputs, RedriveHeader header) {
    List<Edge> candidates =
        inputs.stream().filter(edge -> header.key() == null || edge.getKeyType() != null).toList();
    List<Edge> sameNamed = selectSameNamed(candidates, header);
    List<Edge> extended =
        candidates.stream().filter(edge -> descendsFrom(edge, header.input())).toList();
    // A record from before the stage has yet to pass it on its way to the topic.
    List<Edge> beforeStage =
        extended.stream()
            .filter(edge -> !descendsFrom(edge, "stage '" + header.stage() + "'"))
            .toList();
    return Stream.of(inputs, candidates, sameNamed, extended, beforeStage)
        .map(subset -> subset.stream().map(edge -> edge.target().isTopic()).distinct().toList())
        .filter(kinds -> kinds.size() == 1)
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "an earlier release did not record whether stage '%1$s' or topic '%1$s' failed"
                        .formatted(header.stage())))
        .getFirst();
  }

  private static List<Edge> selectSameNamed(List<Edge> inputs, RedriveHeader header) {
    return inputs.stream()
        // Earlier releases wrote the name of the output.
        .filter(
            edge ->
                header.input().equals(describeInput(edge))
                    || header.input().equals(edge.getOutputName()))
        .toList();
  }

  /** Returns those of {@code inputs} that may have replaced the input of {@code header}. */
  private List<Edge> listSuccessors(List<Edge> inputs, RedriveHeader header, Stage failed) {
    List<Edge> sameNamed = selectSameNamed(inputs, header);
    if (!sameNamed.isEmpty()) {
      return sameNamed;
    }
    Layout.Link removed = findRemovedLink(header, inputs.getFirst());
    List<Edge> extended =
        inputs.stream()
            .filter(edge -> descendsFrom(edge, header.input()))
            .filter(edge -> removed == null || isNewerThan(edge, removed))
            .toList();
    if (!extended.isEmpty()) {
      return extended;
    }
    // The stage that wrote the record is gone, and an added one may have taken over its work.
    if (removed != null
        || inputs.stream().anyMatch(edge -> edge.target().index() != failed.index())) {
      throw createMissingInputError(header);
    }
    return inputs;
  }

  private static IllegalStateException createMissingInputError(RedriveHeader header) {
    return new IllegalStateException(
        "stage '%s' has no input from %s, whose keyBy must select this record's key"
            .formatted(header.stage(), header.input()));
  }

  /** Throws unless all of {@code candidates} give {@code record} the same key. */
  static void requireOneKey(List<Edge> candidates, Object record, RedriveHeader header) {
    if (candidates.size() > 1
        && candidates.stream().map(edge -> selectKey(edge, record)).distinct().count() > 1) {
      throw new IllegalStateException(
          "stage '%s' has no input from %s, and its other inputs select different keys"
              .formatted(header.stage(), header.input()));
    }
  }

  private static @Nullable Object selectKey(Edge edge, Object record) {
    Function<Object, Object> selector = edge.input().keySelector();
    return selector == null ? null : selector.apply(record);
  }

  /**
   * Returns the edges that select the keys of {@code edge}'s records. A deploy may have added
   * stages after the keyBy, which a record without a key has yet to pass.
   */
  private Stream<Edge> streamSelectingEdges(Edge edge, RedriveHeader header, Stage failed) {
    if (!inheritsKey(edge)
        || hasExcludedUpstream(edge, header, failed)
        || hasSiblingInOtherChain(edge, failed)) {
      return Stream.of(edge);
    }
    return edges.stream()
        .filter(
            earlier ->
                earlier.target().index() == edge.upstream().index() && !earlier.isBroadcast())
        .flatMap(earlier -> streamSelectingEdges(earlier, header, failed));
  }

  private boolean hasExcludedUpstream(Edge edge, RedriveHeader header, Stage failed) {
    Stage upstream = edge.upstream();
    if (header.excludedStages() != null) {
      return header.excludedStages().contains(upstream.name());
    }
    // A deploy appends its new stages, and a stage with its own keyBy call has its own chain.
    StageGraph graph = chain.topology.graph();
    return getLayoutIndex(upstream) < getLayoutIndex(failed)
        || graph.getChainIndex(upstream) != graph.getChainIndex(edge.target());
  }

  private long getLayoutIndex(Stage stage) {
    return chain.topology.layout().stages().stream()
        .takeWhile(
            other ->
                !other.name().equals(stage.name()) || other.kind().isTopic() != stage.isTopic())
        .count();
  }

  /** Such a branch may have had its own keyBy, and thus the record or its own dead letter. */
  private boolean hasSiblingInOtherChain(Edge edge, Stage failed) {
    int chainIndex = chain.topology.graph().getChainIndex(edge.target());
    return streamOutputEdges(edge.upstream())
        .filter(other -> other.target().index() != edge.target().index())
        .anyMatch(other -> leavesChain(other.target(), chainIndex, failed));
  }

  /** The stages after the dead letter's own have yet to get the record, so they do not count. */
  private boolean leavesChain(Stage stage, int chainIndex, Stage failed) {
    return chain.topology.graph().getChainIndex(stage) != chainIndex
        || (stage.index() != failed.index()
            && streamOutputEdges(stage)
                .anyMatch(next -> leavesChain(next.target(), chainIndex, failed)));
  }

  private Stream<Edge> streamOutputEdges(Stage stage) {
    return edges.stream().filter(edge -> edge.upstream().index() == stage.index());
  }

  private static boolean inheritsKey(Edge edge) {
    return edge.getKeyType() != null && edge.input().keySelector() == null;
  }

  /** Returns whether {@code edge} reads the output of {@code inputName}, or a later one. */
  private boolean descendsFrom(Edge edge, String inputName) {
    return removeUseCounts(edge.getOutputName()).equals(removeUseCounts(inputName))
        || edges.stream()
            .filter(earlier -> earlier.target().index() == edge.upstream().index())
            .anyMatch(earlier -> descendsFrom(earlier, inputName));
  }

  private static String removeUseCounts(String inputName) {
    return inputName.substring(0, inputName.lastIndexOf('\'') + 1);
  }

  /** A renamed link keeps its index, so only a removed one keeps its name. */
  private Layout.@Nullable Link findRemovedLink(RedriveHeader header, Edge input) {
    int targetChain = chain.topology.graph().getChainIndex(input.target());
    return chain.topology.layout().links().stream()
        .filter(link -> link.isRemoved() && link.targetChain() == targetChain)
        .filter(link -> removeUseCounts(link.name()).equals(removeUseCounts(header.input())))
        .findFirst()
        .orElse(null);
  }

  /** An input that is as old as the removed one is another input, and not its successor. */
  private boolean isNewerThan(Edge edge, Layout.Link removed) {
    int linkIndex = chain.topology.getLinkIndex(edge);
    return linkIndex >= 0
        && getFirstVersion(chain.topology.layout().links().get(linkIndex))
            > getFirstVersion(removed);
  }

  private static int getFirstVersion(Layout.Link link) {
    return link.records().revisions().getFirst().firstVersion();
  }
}
