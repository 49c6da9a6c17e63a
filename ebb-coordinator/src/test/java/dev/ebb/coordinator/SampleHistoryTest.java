package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.ebb.coordinator.ClusterOverview.Sample;
import java.util.List;
import org.junit.jupiter.api.Test;

class SampleHistoryTest {
  @Test
  void keepsWorkerSecondsAndPeaksWhileItGetsCoarser() {
    List<Sample> samples = recordSeconds(10_000);

    assertThat(samples).hasSizeLessThanOrEqualTo(SampleHistory.MAX_SAMPLE_COUNT);
    assertThat(samples.stream().mapToDouble(sample -> sample.workers() * sample.seconds()).sum())
        .isCloseTo(3 * 10_000 + 6, within(1e-3));
    assertThat(samples).filteredOn(sample -> sample.peakWorkers() == 9).hasSize(1);
  }

  @Test
  void dropsSamplesOnlyAfterADay() {
    List<Sample> samples = recordSeconds(300_000);

    assertThat(samples).hasSize(SampleHistory.MAX_SAMPLE_COUNT);
    assertThat(samples.stream().mapToDouble(Sample::seconds).sum()).isBetween(86_400.0, 93_000.0);
  }

  private static List<Sample> recordSeconds(int secondCount) {
    var history = new SampleHistory();
    for (int second = 0; second < secondCount; second++) {
      int workerCount = second == 77 ? 9 : 3;
      history.add(new Sample(1000L * second, 1, 100, workerCount, workerCount, 50));
    }
    return history.getSamples();
  }
}
