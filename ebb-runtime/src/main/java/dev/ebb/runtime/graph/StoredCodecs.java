package dev.ebb.runtime.graph;

import dev.ebb.api.Stage;
import dev.ebb.api.codec.Codec;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The codecs of a graph's data that outlasts a deploy, by the subject that names it in messages.
 */
public final class StoredCodecs {
  private final Map<String, Codec<?>> keyCodecs = new LinkedHashMap<>();
  private final Map<String, Codec<?>> valueCodecs = new LinkedHashMap<>();

  public StoredCodecs(StageGraph graph) {
    graph.getStages().forEach(this::addStage);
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

  private void addStage(Stage stage) {
    String stageSubject = "stage '" + stage.name() + "'";
    if (stage.operation() instanceof Stage.KeyedProcess && stage.keyType() != null) {
      keyCodecs.put("the key of " + stageSubject, stage.keyType().codec());
    }
    for (StateParts state : StateParts.listAll(stage)) {
      String subject = state.formatName() + " of " + stageSubject;
      Codec<?> keyCodec = state.findStoredKeyCodec();
      if (keyCodec != null) {
        keyCodecs.putIfAbsent("the key of " + subject, keyCodec);
      }
      valueCodecs.putIfAbsent(subject, state.valueCodec());
    }
  }
}
