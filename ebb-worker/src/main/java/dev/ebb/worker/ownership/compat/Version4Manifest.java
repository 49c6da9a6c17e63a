package dev.ebb.worker.ownership.compat;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.RevisionCodec;
import dev.ebb.api.compat.Revision;
import dev.ebb.runtime.schema.StateSchemas;
import dev.ebb.state.RunFile;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.ownership.Manifest;
import java.util.List;

/** A manifest of release 0.1.0, in which every run is an object by itself. */
record Version4Manifest(TaskSnapshot snapshot, List<Run> runs) {
  private static final Codec<Version4Manifest> CODEC =
      new RevisionCodec<>(Version4Manifest.class, Revision.V1);

  record Run(String name, long sizeBytes, int indexBytes, int indexChecksum) {}

  static Manifest decodeManifest(Decoder decoder) {
    Version4Manifest stored = CODEC.decode(decoder);
    var schemas = new StateSchemas(stored.snapshot.stateSchemas());
    schemas.markLegacyKeys();
    return new Manifest(
        stored.snapshot.withStateSchemas(schemas.takeSnapshot()),
        stored.runs.stream()
            .map(run -> new RunFile(run.name, run.sizeBytes, run.indexBytes, run.indexChecksum))
            .toList());
  }
}
