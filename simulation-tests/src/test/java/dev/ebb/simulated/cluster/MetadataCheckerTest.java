package dev.ebb.simulated.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.state.RunFile;
import dev.ebb.worker.ownership.Manifest;
import java.util.List;
import org.junit.jupiter.api.Test;

class MetadataCheckerTest {
  private static final RunFile RUN = new RunFile("tasks/task-0-0/1-1.run", 10, 1, 0);

  @Test
  void detectsDecoderThatDropsOrChangesReference() {
    Manifest manifest = createManifest("bundles/first");
    byte[] content = manifest.encode();

    MetadataChecker.verifyDecodedNames(content, manifest);
    for (Manifest decoded : List.of(Manifest.EMPTY, createManifest("bundles/second"))) {
      assertThatThrownBy(() -> MetadataChecker.verifyDecodedNames(content, decoded))
          .hasMessageContaining("differ from the decoded");
    }
  }

  private static Manifest createManifest(String bundleName) {
    return new Manifest(Manifest.EMPTY.snapshot(), List.of(RUN.withLocation(bundleName, 0)));
  }
}
