package dev.ebb.cli.options;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.coordinator.history.MetadataStore;
import dev.ebb.state.objects.DirectoryObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OptionsTest {
  @Test
  void parsesQuantitiesAsUsersTypeThem() {
    assertThat(Quantities.parseByteCount("4096")).isEqualTo(4096);
    assertThat(Quantities.parseByteCount("512M")).isEqualTo(512 << 20);
    assertThat(Quantities.parseByteCount("1.5GiB")).isEqualTo(3L << 29);
    assertThat(Quantities.parseDuration("300ms")).hasMillis(300);
    assertThat(Quantities.parseDuration("1.5s")).hasMillis(1500);
    assertThat(Quantities.parseDuration("0")).isZero();
  }

  @Test
  void leavesMemoryForTheCoordinatorOfANodeWithBothRoles() {
    long nodeBytes = 4L << 30;
    assertThat(MemoryOptions.chooseCacheBytes(nodeBytes, /* hasCoordinator= */ false))
        .isEqualTo(1280 << 20);
    assertThat(MemoryOptions.chooseCacheBytes(nodeBytes, /* hasCoordinator= */ true))
        .isEqualTo(768 << 20);
  }

  @Test
  void resumesWithAnotherShardCountButNotWithOtherCodeOrParameters() {
    Deployment stored = createDeployment("jar", "1", 8);
    PipelineOptions.checkResumable(
        stored, createDeployment("jar", "1", 16), /* isExample= */ false);
    PipelineOptions.checkResumable(stored, createDeployment("new", "1", 8), /* isExample= */ true);
    assertThatThrownBy(
            () ->
                PipelineOptions.checkResumable(
                    stored, createDeployment("new", "1", 8), /* isExample= */ false))
        .hasMessageContaining("the jar's hash");
    assertThatThrownBy(
            () ->
                PipelineOptions.checkResumable(
                    stored, createDeployment("jar", "2", 8), /* isExample= */ false))
        .hasMessageContaining("other values of --param [limit].")
        .hasMessageNotContaining("limit=");
  }

  @Test
  void needsNoPipelineOptionsIfTheStoreHasACluster(@TempDir Path directory) throws IOException {
    var store = new DirectoryObjectStore(directory);
    store.initialize();
    assertThatThrownBy(() -> new PipelineOptions().prepareSeed(store, 3))
        .hasMessage("--pipeline or --sql is required");
    store.put(MetadataStore.NAME, new byte[Long.BYTES]);
    assertThatCode(() -> new PipelineOptions().prepareSeed(store, 3)).doesNotThrowAnyException();
  }

  private static Deployment createDeployment(String jarHash, String limit, int shardCount) {
    var chain = new Deployment.ChainDescriptor(List.of("stage"), shardCount, true, List.of());
    return new Deployment(
        "test",
        jarHash,
        Map.of("limit", limit),
        Map.of(),
        true,
        null,
        new Layout(1, List.of(chain), List.of(), List.of()));
  }
}
