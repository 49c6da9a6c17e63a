package dev.ebb.runtime.graph;

import dev.ebb.api.Stage;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.SortedMapState;
import dev.ebb.api.state.ValueState;
import dev.ebb.cluster.metadata.Layout.StateDescriptor;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * The codecs of a graph's data that outlasts a deploy, by the subject that names it in messages.
 */
public final class StoredCodecs {
  private final Map<String, Codec<?>> keyCodecs = new LinkedHashMap<>();
  private final Map<String, Codec<?>> valueCodecs = new LinkedHashMap<>();

  public StoredCodecs(StageGraph graph) {
    var stageStates = new StageStates(graph);
    graph.getStages().forEach(stage -> addStage(stage, stageStates));
    for (Edge edge : graph.listHandoffEdges()) {
      valueCodecs.put("the handoff from " + edge.getOutputName(), edge.input().codec());
    }
  }

  /** Returns the codecs of the keys of stages, maps and blobs. */
  public Map<String, Codec<?>> getKeyCodecs() {
    return new LinkedHashMap<>(keyCodecs);
  }

  /** Returns the codecs of states, buffers and handoffs. */
  public Map<String, Codec<?>> getValueCodecs() {
    return new LinkedHashMap<>(valueCodecs);
  }

  private void addStage(Stage stage, StageStates stageStates) {
    String stageSubject = "stage '" + stage.name() + "'";
    BinaryOperator<String> subjects =
        (kind, name) -> StateDescriptor.formatName(kind, name) + " of " + stageSubject;
    switch (stage.operation()) {
      case Stage.Combine _ ->
          valueCodecs.put(subjects.apply("buffer", "groups"), stage.inputs().getFirst().codec());
      case Stage.AsyncMap _ ->
          valueCodecs.put(subjects.apply("buffer", "calls"), stage.inputs().getFirst().codec());
      case Stage.KeyedProcess _ when stage.keyType() != null ->
          keyCodecs.put("the key of " + stageSubject, stage.keyType().codec());
      default -> {}
    }
    for (Object descriptor : stageStates.listDescriptors(stage)) {
      switch (descriptor) {
        case ValueState.Descriptor<?> value ->
            valueCodecs.putIfAbsent(subjects.apply("value", value.name()), value.codec());
        case ListState.Descriptor<?> list ->
            valueCodecs.putIfAbsent(subjects.apply("list", list.name()), list.codec());
        case MapState.Descriptor<?, ?> map -> {
          keyCodecs.putIfAbsent("the key of " + subjects.apply("map", map.name()), map.keyCodec());
          valueCodecs.putIfAbsent(subjects.apply("map", map.name()), map.valueCodec());
        }
        case SortedMapState.Descriptor<?, ?> map ->
            valueCodecs.putIfAbsent(subjects.apply("sorted", map.name()), map.valueCodec());
        case BlobState.Descriptor<?> blobs ->
            keyCodecs.putIfAbsent(
                "the key of " + subjects.apply("blob", blobs.name()), blobs.nameCodec());
        default -> throw new IllegalArgumentException(descriptor + " is not a state descriptor");
      }
    }
  }
}
