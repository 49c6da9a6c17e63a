package dev.ebb.benchmarks.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RateProfileTest {
  @Test
  void scalesTheDay() {
    RateProfile day = RateProfile.ofDay(200_000, 10);

    assertThat(day.getDurationSeconds()).isEqualTo(240);
    assertThat(day.getRateAt(0)).isEqualTo(15_000);
    assertThat(day.getRateAt(55)).isEqualTo(95_000);
    assertThat(day.getRateAt(80)).isEqualTo(200_000);
  }

  @ParameterizedTest
  @CsvSource({"-2, -200", "0, 0", "5, 1000", "10, 3000", "15, 5000", "22, 6200"})
  void integratesAndInverts(double seconds, double count) {
    RateProfile profile = RateProfile.parse("0:100,10:500,20:100");

    assertThat(profile.getCountAt(seconds)).isCloseTo(count, within(1e-6));
    assertThat(profile.getSecondsAt(count)).isCloseTo(seconds, within(1e-6));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "0:1", "1:1,2:1", "0:1,0:2", "0:1,5:0", "0:1,5:NaN", "0:1,5", "0:1,x:1"})
  void rejectsInvalidPoints(String text) {
    assertThatThrownBy(() -> RateProfile.parse(text)).isInstanceOf(IllegalArgumentException.class);
  }
}
