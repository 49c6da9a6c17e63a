package dev.ebb.runtime.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.Pipeline;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpeculationHeapGuardTest {
  private final StageGraph graph = createGraph();
  private double heapUsage;

  @ParameterizedTest
  @CsvSource({
    "0.1 0.3 0.5 0.65, true",
    "0.7 0.45 0.8, true",
    "0.1 0.3 0.55, false",
    "0.7 0.9 0.68 0.9, false"
  })
  void abandonsOnlyIfTheHeapFillsDuringTheSpeculation(String usages, boolean isAbandoned) {
    var guard = new SpeculationHeapGuard(() -> heapUsage);
    try (var speculation = Speculation.begin(graph)) {
      for (double usage :
          Arrays.stream(usages.split(" ")).mapToDouble(Double::parseDouble).toArray()) {
        heapUsage = usage;
        guard.checkHeap();
      }

      assertThat(Speculation.listUnabandoned().contains(speculation)).isNotEqualTo(isAbandoned);
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void endsALoopWithoutWaitingForItsTimeout() {
    var isGrowing = new AtomicBoolean(true);
    var sampleCount = new AtomicInteger();
    SpeculationHeapGuard.start(() -> isGrowing.get() ? 0.1 * sampleCount.incrementAndGet() : 0);

    try (var _ = Speculation.begin(graph)) {
      assertThatThrownBy(
              () -> {
                while (true) {
                  Speculation.checkLoop();
                }
              })
          .isInstanceOf(Speculation.AbandonedError.class);
    } finally {
      isGrowing.set(false);
    }
    assertThat(graph.hasAbandonedCall()).isTrue();
  }

  private static StageGraph createGraph() {
    var pipeline = new Pipeline();
    pipeline.readFrom("in").sinkTo("out", message -> message);
    return Topology.createFirst(pipeline.getStages(), true, 1).graph();
  }
}
