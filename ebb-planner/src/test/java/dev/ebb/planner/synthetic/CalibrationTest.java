package dev.ebb.planner.synthetic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.ebb.planner.ScalingPolicy;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The synthetic cluster, against the busy cores of twelve real one-core VMs with version 0.1.0. */
class CalibrationTest {
  @ParameterizedTest
  @CsvSource({
    "144, 5000, 4.75", "144, 200000, 7.7", "144, 600000, 9.65",
    "24, 5000, 4.5", "24, 200000, 5.35", "24, 600000, 6.75"
  })
  void usesAsManyCoresAsRealWorkers(int shardCount, double rate, double measuredCores) {
    var cluster =
        new SyntheticCluster(
            Workload.createFleet(shardCount, 1_600, 1L << 30),
            Platform.HIGH_OVERHEAD.withNoise(0),
            12,
            12,
            1);
    cluster.isMigrationEnabled = false; // The real placement was even.

    // This limit gives the real flush interval of 55 ms.
    cluster.policy = new ScalingPolicy(12, 12, Duration.ofMillis(156), Duration.ZERO);
    cluster.runAtRate(40, rate);

    assertThat(cluster.workers.values().stream().mapToDouble(SyntheticWorker::getLoad).sum())
        .isCloseTo(measuredCores, withinPercentage(10));
  }
}
