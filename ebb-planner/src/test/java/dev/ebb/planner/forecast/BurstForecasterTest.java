package dev.ebb.planner.forecast;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BurstForecasterTest {
  private static final double LEAD_SECONDS = 30;
  private static final double RATE = 100;

  private final BurstForecaster forecaster = new BurstForecaster();
  private int nowSeconds;

  @ParameterizedTest
  @CsvSource({"1, true", "8, false"})
  void takesOnlyWorkThatNoRecordsExplainForTimers(double rateFactor, boolean areTimersDue) {
    addSeconds(10, true, rateFactor * RATE);
    addSeconds(10, false, RATE);

    assertThat(getOutlook().areTimersDue()).isEqualTo(areTimersDue);
  }

  @Test
  void doesNotExplainLaterWorkByABurstThatHasNotStarted() {
    for (int burst = 0; burst < 2; burst++) {
      addSeconds(10, true, RATE);
      addSeconds(290, false, RATE);
    }
    assertThat(getOutlook().isInProgress()).isTrue();

    addSeconds(10, false, RATE);
    addSeconds(5, true, RATE);

    assertThat(getOutlook().isInProgress()).isFalse();
  }

  /** Timers fire every minute, and the first two firings take one time of saturation. */
  @Test
  void keepsTheWorkersAfterBurstsThatHaveMerged() {
    addSeconds(150, true, RATE);
    addSeconds(30, false, RATE);
    addSeconds(25, true, RATE);
    addSeconds(30, false, RATE);

    assertThat(getOutlook().keptCount()).isGreaterThanOrEqualTo(4);
  }

  private void addSeconds(int count, boolean isSaturated, double rate) {
    for (int index = 0; index < count; index++) {
      forecaster.addSample(++nowSeconds, 1, isSaturated ? 1 : 0, isSaturated ? 4 : 0.5, rate);
    }
  }

  private BurstForecaster.Outlook getOutlook() {
    return forecaster.createOutlook(nowSeconds, LEAD_SECONDS);
  }
}
