package dev.ebb.worker.operator;

import dev.ebb.api.Stage;
import dev.ebb.api.codec.Revision;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.worker.deploy.Edge;
import dev.ebb.worker.deploy.StageGraph;
import dev.ebb.worker.topic.ReplayHeader;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the input on which a dead letter arrived, although a deploy may have renamed it. */
final class ReplayInputs {
  private final ChainContext chain;
  private final List<Edge> edges;

  ReplayInputs(ChainContext chain) {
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
    if (edge.input().keySelector() == null || chain.revision.isBefore(Revision.V3)) {
      return null;
    }
    Stream<Stage> readers = streamOutputEdges(edge.upstream()).map(Edge::target);
    return Stream.concat(Stream.of(edge.upstream()), readers)
        .filter(stage -> !stage.isTopic())
        .map(Stage::name)
        .toList();
  }

  /** Returns the inputs that may be the original one, of which there is at least one. */
  List<Edge> listCandidates(ReplayHeader header) {
    List<Edge> inputs =
        edges.stream().filter(edge -> edge.target().name().equals(header.stage())).toList();
    if (inputs.isEmpty()) {
      throw chain.deadLetters.createOrphanError();
    }
    List<Edge> sameNamed = selectSameNamed(inputs, header);
    if (!sameNamed.isEmpty()) {
      return sameNamed;
    }
    // All inputs of a stage have one type, so they differ only in the key that they select.
    if (header.key() != null
        || inputs.getFirst().getKeyType() == null
        || chain.revision.isBefore(Revision.V3)) {
      return List.of(inputs.getFirst());
    }
    List<Edge> selectingEdges =
        inputs.stream().flatMap(edge -> streamSelectingEdges(edge, header)).distinct().toList();
    List<Edge> successors = listSuccessors(selectingEdges, header);
    if (successors.stream().anyMatch(ReplayInputs::inheritsKey)
        || successors.stream().map(edge -> edge.target().index()).distinct().count() > 1) {
      throw createMissingInputError(header);
    }
    return successors;
  }

  private static List<Edge> selectSameNamed(List<Edge> inputs, ReplayHeader header) {
    return inputs.stream()
        // Earlier releases wrote the name of the output.
        .filter(
            edge ->
                header.input().equals(describeInput(edge))
                    || header.input().equals(edge.getOutputName()))
        .toList();
  }

  /** Returns those of {@code inputs} that may have replaced the input of {@code header}. */
  private List<Edge> listSuccessors(List<Edge> inputs, ReplayHeader header) {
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
        || inputs.stream().anyMatch(edge -> !edge.target().name().equals(header.stage()))) {
      throw createMissingInputError(header);
    }
    return inputs;
  }

  private static IllegalStateException createMissingInputError(ReplayHeader header) {
    return new IllegalStateException(
        "stage '%s' has no input from %s, whose keyBy must select this record's key"
            .formatted(header.stage(), header.input()));
  }

  /** Throws unless all of {@code candidates} give {@code record} the same key. */
  static void requireOneKey(List<Edge> candidates, Object record, ReplayHeader header) {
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
  private Stream<Edge> streamSelectingEdges(Edge edge, ReplayHeader header) {
    if (!inheritsKey(edge)
        || hasExcludedUpstream(edge, header)
        || hasSiblingInOtherChain(edge, header)) {
      return Stream.of(edge);
    }
    return edges.stream()
        .filter(
            earlier ->
                earlier.target().index() == edge.upstream().index() && !earlier.isBroadcast())
        .flatMap(earlier -> streamSelectingEdges(earlier, header));
  }

  private boolean hasExcludedUpstream(Edge edge, ReplayHeader header) {
    Stage upstream = edge.upstream();
    if (header.excludedStages() != null) {
      return header.excludedStages().contains(upstream.name());
    }
    // A deploy appends its new stages, and a stage with its own keyBy call has its own chain.
    StageGraph graph = chain.topology.graph();
    List<String> names =
        chain.topology.layout().stages().stream().map(Layout.StageDescriptor::name).toList();
    return names.indexOf(upstream.name()) < names.lastIndexOf(header.stage())
        || graph.getChainIndex(upstream) != graph.getChainIndex(edge.target());
  }

  /** Such a branch may have had its own keyBy, and thus the record or its own dead letter. */
  private boolean hasSiblingInOtherChain(Edge edge, ReplayHeader header) {
    int chainIndex = chain.topology.graph().getChainIndex(edge.target());
    return streamOutputEdges(edge.upstream())
        .filter(other -> other.target().index() != edge.target().index())
        .anyMatch(other -> leavesChain(other.target(), chainIndex, header));
  }

  /** The stages after the dead letter's own have yet to get the record, so they do not count. */
  private boolean leavesChain(Stage stage, int chainIndex, ReplayHeader header) {
    return chain.topology.graph().getChainIndex(stage) != chainIndex
        || (!stage.name().equals(header.stage())
            && streamOutputEdges(stage)
                .anyMatch(next -> leavesChain(next.target(), chainIndex, header)));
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
  private Layout.@Nullable Link findRemovedLink(ReplayHeader header, Edge input) {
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
