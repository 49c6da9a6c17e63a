package dev.ebb.worker.ownership;

import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.runtime.schema.StateSchemas;
import dev.ebb.state.RunFile;
import dev.ebb.worker.format.TaskSnapshot;
import java.util.List;

/** A manifest of release 0.1.0, in which every run is an object by itself. */
record Version4Manifest(TaskSnapshot snapshot, List<Run> runs) {
  record Run(String name, long sizeBytes, int indexBytes, int indexChecksum) {}

  static Manifest decodeManifest(Decoder decoder) {
    Version4Manifest stored = Codecs.ofRecord(Version4Manifest.class).decode(decoder);
    var schemas = new StateSchemas(stored.snapshot.stateSchemas());
    schemas.markLegacyKeys();
    return new Manifest(
        stored.snapshot.withStateSchemas(schemas.takeSnapshot()),
        stored.runs.stream()
            .map(run -> new RunFile(run.name, run.sizeBytes, run.indexBytes, run.indexChecksum))
            .toList());
  }
}
