package dev.ebb.runtime.keyed;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.runtime.graph.Topology;

/** What a test of an earlier release's state needs of a pipeline. */
final class LegacyVersions {

  static final Topology FIRST_VERSION = createFirstVersion();
  static final KeyType<Object> STRING_KEY = FIRST_VERSION.graph().getStages().getLast().keyType();

  private LegacyVersions() {}

  private static Topology createFirstVersion() {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("inputs")
        .keyBy(Format.TEXT::readValue, KeyType.STRING)
        .sinkTo("outputs", message -> message);
    return LegacyForm.call(() -> Topology.createFirst(pipeline.getStages(), true, 1));
  }
}
