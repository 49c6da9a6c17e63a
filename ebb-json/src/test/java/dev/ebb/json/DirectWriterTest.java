package dev.ebb.json;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.ObjectMapper;

/** Whenever the direct writer accepts a value, Jackson must write the same bytes. */
class DirectWriterTest {
  enum Color {
    RED,
    GREEN
  }

  record Point(double x, Boolean isSet) {
    public double getDouble() {
      return 2 * x;
    }
  }

  record Event(
      long total,
      @JsonProperty("a_text") String text,
      int count,
      boolean isNew,
      Color color,
      Point first,
      List<Point> points,
      List<List<Long>> ids) {}

  record Timed(Instant time) {}

  record Tree(List<Tree> children) {}

  record Sparse(@JsonInclude(JsonInclude.Include.NON_NULL) String text) {}

  record Untyped(List<Object> values) {}

  private static final int VALUE_COUNT = 20_000;

  private final Random random = new Random(7);
  private final ObjectMapper mapper = Json.createMapper(null);

  @Test
  void agreesWithJacksonOnGeneratedValues() {
    DirectWriter writer = DirectWriter.findWriter(Event.class, mapper).orElseThrow();
    int acceptedCount = 0;
    for (int index = 0; index < VALUE_COUNT; index++) {
      Event event = generateEvent();
      byte[] json = writer.tryWrite(event);
      if (json != null) {
        assertThat(json).as("%s", event).isEqualTo(mapper.writeValueAsBytes(event));
        acceptedCount++;
      }
    }
    assertThat(acceptedCount).isBetween(VALUE_COUNT / 4, VALUE_COUNT - 1);
  }

  @ParameterizedTest
  @ValueSource(classes = {Timed.class, Tree.class, Sparse.class, Untyped.class, Object.class})
  void leavesOtherTypesToJackson(Class<?> type) {
    assertThat(DirectWriter.findWriter(type, mapper)).isEmpty();
  }

  private Event generateEvent() {
    return new Event(
        generateLong(),
        generateOrNull(this::generateText),
        (int) generateLong(),
        random.nextBoolean(),
        generateOrNull(() -> Color.values()[random.nextInt(2)]),
        generateOrNull(this::generatePoint),
        generateList(this::generatePoint),
        generateList(() -> generateList(this::generateLong)));
  }

  private Point generatePoint() {
    double x =
        switch (random.nextInt(20)) {
          case 0 -> Double.NaN;
          case 1 -> -0.0;
          case 2, 3, 4 -> Double.longBitsToDouble(random.nextLong());
          default -> generateLong() / 100.0;
        };
    return new Point(x, generateOrNull(random::nextBoolean));
  }

  private long generateLong() {
    return random.nextInt(20) == 0 ? Long.MIN_VALUE : random.nextLong() >> random.nextInt(64);
  }

  private String generateText() {
    var text = new StringBuilder();
    for (int count = random.nextInt(5); count > 0; count--) {
      text.append((char) random.nextInt(1 << List.of(7, 7, 8, 14, 16).get(random.nextInt(5))));
    }
    return text.toString();
  }

  private <T> List<T> generateList(Supplier<T> elements) {
    return generateOrNull(
        () -> Stream.generate(() -> generateOrNull(elements)).limit(random.nextInt(3)).toList());
  }

  private <T> T generateOrNull(Supplier<T> values) {
    return random.nextInt(8) == 0 ? null : values.get();
  }
}
