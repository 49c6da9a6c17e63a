package dev.ebb.cli.options;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.cluster.system.ConfigurationException;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterIdFileTest {
  @TempDir Path directory;

  @Test
  void refusesASecondClusterAfterARestart() throws IOException {
    assertThat(new ClusterIdFile(directory).getClusterId()).isNull();
    new ClusterIdFile(directory).storeClusterId("first");

    var restarted = new ClusterIdFile(directory);
    restarted.storeClusterId("first");
    assertThatThrownBy(() -> restarted.storeClusterId("second"))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("belongs to cluster first, but --coordinators names cluster second");
  }
}
