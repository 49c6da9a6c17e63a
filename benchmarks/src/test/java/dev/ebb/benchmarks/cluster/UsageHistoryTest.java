package dev.ebb.benchmarks.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UsageHistoryTest {
  @Test
  void countsOnlyTheGivenInterval() {
    var history = new UsageHistory();
    history.addSample(new UsageHistory.Sample(0, 0, 0, 9));
    history.addSample(new UsageHistory.Sample(1_000, 8, 1, 3));
    history.addSample(new UsageHistory.Sample(3_000, 12, 2, 5));
    history.addSample(new UsageHistory.Sample(7_000, 28, 4, 1));

    assertThat(history.getUsage(2_000, 5_000))
        .isEqualTo(new UsageHistory.Usage(10, 1.5, 3, 5, 13, 15));
  }
}
