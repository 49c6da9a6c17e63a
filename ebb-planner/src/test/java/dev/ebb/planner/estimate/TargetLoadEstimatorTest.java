package dev.ebb.planner.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.trace.Trace;
import dev.ebb.cluster.trace.WaitKind;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TargetLoadEstimatorTest {
  private static final NodeId NODE = new NodeId(1);
  private static final double NOISE_LIMIT = 0.66;

  private final TargetLoadEstimator estimator = new TargetLoadEstimator();

  @Test
  void risesSlowlyWhileTheOutputsHaveRoom() {
    addWindows(7, 200, 0);
    assertThat(getTargetLoad()).isCloseTo(NOISE_LIMIT + 0.03, within(1e-6));
    addWindows(100, 200, 0);
    assertThat(getTargetLoad()).isCloseTo(0.8, within(1e-6));
  }

  @ParameterizedTest(name = "{0} ms, with queues for {1} of a second")
  @CsvSource({"250, 0", "200, 0.3", "2000, 0"})
  void staysWithoutRoomAndForWaitsThatAreNotForTheCpu(long latencyMs, double saturation) {
    addWindows(30, latencyMs, saturation);

    assertThat(getTargetLoad()).isEqualTo(NOISE_LIMIT);
    assertThat(estimator.hasBeenLate()).isFalse();
  }

  @Test
  void fallsOncePerOverloadAndStaysThereForMinutes() {
    addWindows(1, 200, 0);

    addWindows(5, 400, 1);
    assertThat(estimator.hasBeenLate()).isTrue();
    addWindows(14, 200, 0);

    assertThat(estimator.hasBeenLate()).isFalse();
    assertThat(getTargetLoad()).isCloseTo(NOISE_LIMIT - 0.02, within(1e-6));
  }

  @ParameterizedTest
  @CsvSource({"0.3, 200", "0.3, 400", "0.95, 400"})
  void ignoresWindowsAtLoadsFarFromTheTarget(double load, long latencyMs) {
    for (int window = 0; window < 10; window++) {
      addWindow(load, 250, 0);
      addWindow(load, latencyMs, latencyMs < 300 ? 0 : 1);
    }

    assertThat(getTargetLoad()).isEqualTo(NOISE_LIMIT);
  }

  private double getTargetLoad() {
    return estimator.computeTargetLoad(NOISE_LIMIT);
  }

  private void addWindows(int count, long latencyMs, double saturation) {
    for (int window = 0; window < count; window++) {
      addWindow(getTargetLoad(), latencyMs, saturation);
    }
  }

  private void addWindow(double load, long latencyMs, double saturation) {
    var span = new Trace.Span(WaitKind.PRODUCER, NODE, NODE, latencyMs);
    estimator.addTrace(new Trace(1, 0, List.of(span)), Duration.ofMillis(300));
    estimator.addSaturation(saturation);
    estimator.advanceTime(10, load, NOISE_LIMIT);
  }
}
