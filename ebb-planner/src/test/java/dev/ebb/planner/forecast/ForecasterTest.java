package dev.ebb.planner.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.ebb.planner.RateHistory;
import dev.ebb.planner.estimate.Demand;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ForecasterTest {
  private static final double LEAD_SECONDS = 30;

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(doubles = {0.01, 0.1})
  void takesNoiseForNoRamp(double noise) {
    assertThat(listForecasts(3_600, noise, _ -> 1_000))
        .filteredOn(ForecasterTest::isRamp)
        .isEmpty();
  }

  @Test
  void takesASmallRegularRiseForNoRamp() {
    assertThat(listForecasts(90, 0, second -> 1_000 + 5 * Math.clamp(second - 60, 0, 6)))
        .filteredOn(ForecasterTest::isRamp)
        .isEmpty();
  }

  @Test
  void takesAStepOrAStallForNoRamp() {
    assertThat(listForecasts(90, 0, second -> second < 40 ? 1_000 : 2_000))
        .filteredOn(ForecasterTest::isRamp)
        .isEmpty();
    assertThat(listForecasts(90, 0.01, second -> second == 40 ? 0 : second == 41 ? 2_000 : 1_000))
        .allSatisfy(
            forecast -> assertThat(forecast.sizingRate()).isCloseTo(1_000, withinPercentage(3)));
  }

  @Test
  void followsARampWithoutLagAndStaysAheadOfIt() {
    IntToDoubleFunction rate = second -> 1_000 + 10.0 * second;

    List<Forecast> forecasts = listForecasts(90, 0.01, rate);

    for (int second = 30; second < forecasts.size(); second++) {
      assertThat(forecasts.get(second).currentRate())
          .isCloseTo(rate.applyAsDouble(second), withinPercentage(3));
      assertThat(forecasts.get(second).sizingRate())
          .isCloseTo(rate.applyAsDouble(second + 30), withinPercentage(10));
      assertThat(forecasts.get(second).peakRate()).isGreaterThan(rate.applyAsDouble(second + 30));
    }
  }

  @Test
  void detectsASteepRampWithinFiveSeconds() {
    List<Forecast> forecasts =
        listForecasts(66, 0.01, second -> 1_000 + 100.0 * Math.max(0, second - 60));

    assertThat(forecasts.getLast().sizingRate()).isGreaterThan(3_000);
  }

  /** The ramp ends after 23 s, and stays within the longest blocks for another 45 s. */
  @Test
  void takesNoiseAfterARampForNoRamp() {
    IntToDoubleFunction rate = second -> Math.min(5_600, 1_000 + 200 * second);

    long failedRunCount =
        Stream.generate(() -> listForecasts(90, 0.01, rate).subList(35, 90))
            .limit(100)
            .filter(forecasts -> forecasts.stream().anyMatch(ForecasterTest::isRamp))
            .count();

    assertThat(failedRunCount).isLessThan(10);
  }

  @Test
  void detectsARampThatFollowsADrop() {
    List<Forecast> forecasts = listForecasts(110, 0.01, ForecasterTest::getSawtoothRate);

    assertThat(forecasts.subList(80, 110)).allMatch(ForecasterTest::isRamp);
  }

  @Test
  void expectsOnlyAYoungRampToSteepenFivefold() {
    List<Forecast> forecasts =
        listForecasts(600, 0, second -> 1_000 + 10.0 * Math.max(0, second - 60));

    assertThat(forecasts.get(200).peakRate() - forecasts.get(200).currentRate())
        .isCloseTo(5 * 10 * LEAD_SECONDS, withinPercentage(10));
    assertThat(forecasts.getLast().peakRate())
        .isLessThanOrEqualTo(forecasts.getLast().sizingRate());
  }

  @Test
  void keepsTheReserveOfARampWhenAWorkerSaturatesForASecond() {
    var forecaster = new Forecaster();
    var forecasts = new ArrayList<Forecast>();
    for (int second = 0; second < 45; second++) {
      double rate = 1_000 + 10.0 * second;
      forecaster.addSample(
          second, new Demand(rate, rate, 0, 0, second == 40, false), RateHistory.EMPTY);
      forecasts.add(forecaster.createForecast(LEAD_SECONDS));
    }

    assertThat(forecasts.getLast().sizingRate()).isGreaterThan(forecasts.get(39).sizingRate());
    assertThat(forecasts.getLast().peakRate()).isGreaterThan(forecasts.get(39).peakRate());
  }

  /** The producers are blocked for 6 s, and then create the missing records within 12 s. */
  @Test
  void keepsTheTrendThroughAStallAndItsCatchUp() {
    List<Forecast> forecasts =
        listForecasts(
            100,
            second -> {
              boolean isStalled = second >= 60 && second < 66;
              boolean isCatchingUp = second >= 66 && second < 78;
              double rate = (1_000 + 10.0 * second) * (isStalled ? 0.4 : isCatchingUp ? 1.22 : 1);
              return new Demand(rate, rate, 0, 0, second >= 62 && second < 78, false);
            });

    for (int second = 60; second < forecasts.size(); second++) {
      assertThat(forecasts.get(second).currentRate())
          .isCloseTo(1_000 + 10.0 * second, withinPercentage(5));
      assertThat(forecasts.get(second).isRising()).isTrue();
    }
  }

  /** Each added worker raises the rate of an unthrottled producer. */
  @Test
  void takesABulkLoadForNoRamp() {
    List<Forecast> forecasts =
        listForecasts(
            120,
            second -> {
              double rate = 1_000 + 50.0 * second;
              return new Demand(rate, rate, 2 * rate, 0, true, true);
            });

    assertThat(forecasts).noneMatch(Forecast::isRising);
  }

  @Test
  void takesTheStartOfAProducerForNoRamp() {
    assertThat(listForecasts(90, 0.01, second -> Math.clamp(1_000L * (second - 3), 0, 7_000)))
        .filteredOn(ForecasterTest::isRamp)
        .isEmpty();
  }

  /** From second 60 on, the admitted records fall behind by half a second every second. */
  @Test
  void extrapolatesARampFromTheCreationOfLateRecords() {
    List<Forecast> forecasts =
        listForecasts(
            100,
            second -> {
              double lagSeconds = Math.max(0, second - 60) / 2.0;
              double rate = 1_000 + 50 * (second - lagSeconds);
              return new Demand(rate, rate / 2, lagSeconds * rate, 0, lagSeconds > 0, false);
            });

    assertThat(forecasts.getLast().currentRate()).isCloseTo(5_950, withinPercentage(10));
  }

  @Test
  void keepsNoReserveForASlowSecondLongAfterARamp() {
    var forecaster = new Forecaster();
    var forecasts = new ArrayList<Forecast>();
    for (int second = 0; second < 85; second++) {
      double rate = 1_000 + 50.0 * Math.min(second, 30);
      forecaster.addSample(
          second, new Demand(rate, rate, 0, 0, second == 80, false), RateHistory.EMPTY);
      forecasts.add(forecaster.createForecast(LEAD_SECONDS));
    }

    assertThat(forecasts.getLast().keptRate()).isCloseTo(2_500, withinPercentage(3));
  }

  /** A leader is elected while the producers send their backlog. */
  @Test
  void holdsTheRateOfItsFirstSamplesNoLongerThanTheyLasted() {
    List<Forecast> forecasts =
        listForecasts(
            12,
            second -> {
              double rate = second < 4 ? 5_000 : 1_000;
              return new Demand(rate, rate, 0, 0, false, true);
            });

    assertThat(forecasts.getLast().sizingRate()).isCloseTo(1_000, withinPercentage(10));
  }

  private static double getSawtoothRate(int second) {
    return 1_000 + 20.0 * (second % 60);
  }

  private List<Forecast> listForecasts(int seconds, double noise, IntToDoubleFunction rate) {
    return listForecasts(
        seconds,
        second -> {
          double sample = rate.applyAsDouble(second) * (1 + noise * random.nextGaussian());
          return new Demand(sample, sample, 0, 0, false, false);
        });
  }

  private static List<Forecast> listForecasts(int seconds, IntFunction<Demand> demand) {
    var forecaster = new Forecaster();
    var forecasts = new ArrayList<Forecast>();
    for (int second = 0; second < seconds; second++) {
      forecaster.addSample(second, demand.apply(second), RateHistory.EMPTY);
      forecasts.add(forecaster.createForecast(LEAD_SECONDS));
    }
    return forecasts;
  }

  private static boolean isRamp(Forecast forecast) {
    return forecast.sizingRate() > forecast.currentRate();
  }
}
