package dev.ebb.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The trend, the target utilization and the hysteresis, each in isolation. */
class ControllersTest {
  private static final Duration LATENCY_LIMIT = Duration.ofMillis(300);

  @ParameterizedTest
  @ValueSource(ints = {10, 11})
  void trendIgnoresAStep(int stepSecond) {
    var trend = new TrendEstimator();
    for (int second = 0; second < 40; second++) {
      trend.addSample(second, second < stepSecond ? 100 : 1_000);
      assertThat(trend.getSlope()).isZero();
    }
  }

  @Test
  void trendFindsARampWithinEightSamples() {
    var trend = new TrendEstimator();
    IntStream.range(0, 8).forEach(second -> trend.addSample(second, 100 + 5 * second));

    assertThat(trend.getSlope()).isCloseTo(5, within(1e-9));
  }

  @Test
  void targetFollowsLatencyOnlyNearTheTarget() {
    var controller = new UtilizationController();
    double initialTarget = controller.getTarget();

    controller.updateTarget(createSample(0.2, 500), LATENCY_LIMIT, 1);
    controller.updateTarget(createSample(0.2, 50), LATENCY_LIMIT, 1);
    assertThat(controller.getTarget()).isEqualTo(initialTarget);

    controller.updateTarget(createSample(initialTarget, 50), LATENCY_LIMIT, 1);
    assertThat(controller.getTarget()).isGreaterThan(initialTarget);

    controller.updateTarget(createSample(initialTarget, 500), LATENCY_LIMIT, 1);
    assertThat(controller.getTarget()).isLessThan(initialTarget);
  }

  @Test
  void scaleInThatKeepsFailingIsRetriedLessOften() {
    var controller = new WorkerCountController();
    controller.clampCount(3, 3);
    int scaleInCount = 0;
    for (int second = 0; second < 600; second++) {
      int previousCount = controller.getCount();
      int requiredCount = previousCount == 3 ? 2 : 3;
      controller.updateCount(
          second, new Requirement(1_000, 1_000, requiredCount, requiredCount), true);
      scaleInCount += controller.getCount() < previousCount ? 1 : 0;
    }

    assertThat(scaleInCount).isBetween(2, 6);
  }

  private static ClusterSample createSample(double peakLoad, int latencyP99Ms) {
    return new ClusterSample(1_000, 0, 0, false, false, false, peakLoad, latencyP99Ms);
  }
}
