package dev.ebb.planner.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.ebb.planner.RateHistory;
import dev.ebb.planner.synthetic.Day;
import java.time.Duration;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The history of the rate, and the period found in it. */
class RatePatternTest {
  private static final long START_MS = 1_767_225_600_000L;

  @ParameterizedTest
  @ValueSource(doubles = {20, 60, 3_600})
  void predictsTheSecondMorningWhateverTheLengthOfADay(double secondsPerHour) {
    var day = new Day(secondsPerHour, 2_000_000);
    int daySeconds = day.getDurationSeconds();
    RateHistory history =
        createHistory((int) (29 * secondsPerHour), second -> day.getRate(second % daySeconds));

    RatePattern pattern = RatePattern.findPattern(history);

    assertThat(pattern.getPeriodSeconds()).isCloseTo(daySeconds, withinPercentage(1));
    assertThat(pattern.predictGrowth(secondsPerHour)).isBetween(3.5, 5.0);
  }

  @Test
  void findsNoPatternDuringTheFirstDay() {
    var day = new Day(60, 2_000_000);
    for (int seconds = 0; seconds < day.getDurationSeconds(); seconds += 10) {
      assertThat(RatePattern.findPattern(createHistory(seconds, day::getRate)))
          .as("%d s", seconds)
          .isNull();
    }
  }

  @Test
  void findsNoPatternInAConstantRateWithOneBurst() {
    assertThat(
            RatePattern.findPattern(
                createHistory(900, second -> second / 20 == 20 ? 9_000 : 1_000)))
        .isNull();
  }

  /** A low rate is noisy, and a stall lowers one value. */
  @ParameterizedTest
  @CsvSource({"0.2, 0", "0.01, 0.01"})
  void findsNoPatternInAConstantLoad(double noise, double stallProbability) {
    var random = new Random(1);
    RateHistory history = RateHistory.EMPTY;
    for (int index = 0; index < 600; index++) {
      double rate =
          random.nextDouble() < stallProbability ? 10 : 100 * (1 + noise * random.nextGaussian());
      history = history.addRate(START_MS + 5_000L * index, rate);

      assertThat(RatePattern.findPattern(history)).as("%d values", index).isNull();
    }
  }

  @Test
  void keepsThePatternOverAnOutage() {
    var day = new Day(60, 2_000_000);
    RateHistory history =
        createHistory(
            3_200, second -> second / 100 == 20 ? Double.NaN : day.getRate(second % 1_440));

    assertThat(RatePattern.findPattern(history).getPeriodSeconds())
        .isCloseTo(1_440, withinPercentage(1));
  }

  @Test
  void historyStaysBoundedAndSurvivesClockJumps() {
    RateHistory history = RateHistory.EMPTY;
    for (int hour = 0; hour < 24 * 40; hour++) {
      history = history.addRate(START_MS + Duration.ofHours(hour).toMillis(), hour);
    }

    assertThat(history.rates()).hasSize(2_048).endsWith(24 * 40 - 1.0);
    assertThat(history.addRate(0, 7).rates()).containsExactly(7.0);
    assertThat(history.addRate(2 * START_MS, 7).rates()).containsExactly(7.0);
  }

  /** Samples {@code rate} with 1% of noise, except where it is NaN. */
  private static RateHistory createHistory(int durationSeconds, IntToDoubleFunction rate) {
    var random = new Random(1);
    RateHistory history = RateHistory.EMPTY;
    for (int second = 0; second <= durationSeconds; second += 5) {
      double sample = rate.applyAsDouble(second) * (1 + 0.01 * random.nextGaussian());
      history =
          Double.isNaN(sample) ? history : history.addRate(START_MS + 1_000L * second, sample);
    }
    return history;
  }
}
