package dev.ebb.cli.options;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.TypeConversionException;

class QuantitiesTest {
  @ParameterizedTest
  @ValueSource(strings = {"6M", "6 M", "1.5M"})
  void rejectsADurationThatMayMeanMonths(String text) {
    assertThatThrownBy(() -> Quantities.parseDuration(text))
        .isInstanceOf(TypeConversionException.class)
        .hasMessageContainingAll(text, "minutes", "months");
  }

  @Test
  void acceptsUnambiguousUnitsInEitherCase() {
    assertThat(Quantities.parseDuration("6m")).hasMinutes(6);
    assertThat(Quantities.parseDuration("6D")).hasDays(6);
    assertThat(Quantities.parseDuration("6MS")).hasMillis(6);
  }

  @Test
  void namesAQuantityThatOverflows() {
    assertThatThrownBy(() -> Quantities.parseDuration("999999d"))
        .isInstanceOf(TypeConversionException.class)
        .hasMessage("'999999d' is too large");
  }
}
