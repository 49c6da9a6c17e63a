package dev.ebb.worker.ownership.compat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.RevisionCodec;
import dev.ebb.api.compat.Revision;
import dev.ebb.runtime.schema.StateSchemas;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.ownership.Manifest;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class Version4ManifestTest {
  @Test
  void passesLegacyKeysOnToLaterManifests() throws IOException {
    byte[] stored =
        new RevisionCodec<>(Version4Manifest.class, Revision.V1)
            .toByteArray(new Version4Manifest(TaskSnapshot.EMPTY, List.of()));
    Manifest upgraded = Version4Manifest.decodeManifest(new Decoder(Bytes.wrap(stored)));

    TaskSnapshot later = Manifest.decode(upgraded.encode()).snapshot();

    assertThat(new StateSchemas(later.stateSchemas()).hasLegacyKeys()).isTrue();
  }
}
