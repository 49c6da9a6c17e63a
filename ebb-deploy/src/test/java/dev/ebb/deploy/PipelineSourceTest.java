package dev.ebb.deploy;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Layout;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PipelineSourceTest {
  @Test
  void refusesADeploymentThatNoRaftEntryCanHold() {
    Map<String, String> parameters = Map.of("table", "x".repeat(Deployment.MAX_BYTES));
    var deployment = new Deployment("test", "", parameters, Map.of(), true, null, Layout.EMPTY);
    assertThatThrownBy(() -> new PipelineSource.Draft(deployment, List.of(), List.of()))
        .hasMessageContaining("give large values as files");
  }
}
