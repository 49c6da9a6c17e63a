package dev.ebb.runtime.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.runtime.keyed.KeyCodecs;
import java.math.BigDecimal;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyCodecCheckTest {
  record Name(String text) {
    @Override
    public int hashCode() {
      return 0;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Name name && name.text.equalsIgnoreCase(text);
    }
  }

  record Code(String text) {
    @Override
    public int hashCode() {
      return 0;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Code code && code.text.strip().equals(text.strip());
    }
  }

  record Price(BigDecimal amount) {
    @Override
    public int hashCode() {
      return 0;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Price price && price.amount.compareTo(amount) == 0;
    }
  }

  record Moment(OffsetDateTime time) {
    @Override
    public int hashCode() {
      return 0;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Moment moment && moment.time.isEqual(time);
    }
  }

  record Edge(long from, long to) {
    @Override
    public int hashCode() {
      return 0;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Edge edge
          && Math.min(from, to) == Math.min(edge.from, edge.to)
          && from + to == edge.from + edge.to;
    }
  }

  record Nested(Map<String, List<Name>> names) {}

  record NormalizedName(String text) {
    NormalizedName {
      text = text.toLowerCase(Locale.ROOT);
    }

    @Override
    public int hashCode() {
      return 0;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof NormalizedName name && name.text.equalsIgnoreCase(text);
    }
  }

  record Exact(
      String from,
      String to,
      BigDecimal amount,
      OffsetDateTime time,
      double ratio,
      Map<String, Set<Long>> tags) {}

  @ParameterizedTest
  @ValueSource(
      classes = {Name.class, Code.class, Price.class, Moment.class, Edge.class, Nested.class})
  void refusesKeyWithSeveralFormsOfOneValue(Class<? extends Record> type) {
    for (Codec<?> codec : List.of(Codecs.ofRecord(type), Codecs.ofFields(type))) {
      assertThat(KeyCodecCheck.findProblem(codec).orElse(""))
          .startsWith("equal keys can differ in " + type.getSimpleName() + ".");
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {NormalizedName.class, Exact.class})
  void acceptsKeyWithOneForm(Class<? extends Record> type) {
    assertThat(KeyCodecCheck.findProblem(Codecs.ofRecord(type))).isEmpty();
    assertThat(KeyCodecCheck.findProblem(Codecs.ofFields(type))).isEmpty();
  }

  @Test
  void sortsTheOrderedMapOfARecordInAKey() {
    record Labels(Map<String, Long> values) {}
    Codec<Labels> codec = KeyCodecs.toCanonical(Codecs.ofRecord(Labels.class));
    var values = new TreeMap<>(Map.of("a", 1L, "b", 2L));

    assertThat(codec.toByteArray(new Labels(values.reversed())))
        .isEqualTo(codec.toByteArray(new Labels(values)));
  }
}
