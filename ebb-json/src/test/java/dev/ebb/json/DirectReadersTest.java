package dev.ebb.json;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.ebb.api.codec.Bytes;
import dev.ebb.json.jackson.Union;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.ObjectMapper;

/** Whenever a direct reader accepts an input, Jackson must accept it too, with the same value. */
class DirectReadersTest {
  enum Color {
    RED,
    GREEN
  }

  record Point(double x, Boolean isSet) {}

  sealed interface Event {
    record Numbers(int count, long total, double mean, Integer rank, Double ratio, BigDecimal price)
        implements Event {}

    record Others(
        @JsonProperty("a_name_of_more_than_two_words") String text,
        boolean isNew,
        Color color,
        byte[] raw,
        List<Point> points,
        List<Long> ids)
        implements Event {}
  }

  record Aliased(@JsonAlias("b") String a) {}

  record Timed(Instant time) {}

  record Tree(List<Tree> children) {}

  private static final int INPUT_COUNT = Integer.getInteger("inputCount", 30_000);
  private static final String MUTATION_CHARACTERS = "{}[]\",:.-+eE0019 \t\n\f\\/uxn=\0";

  private final Random random = new Random(7);
  private final Union union = new Union(Event.class, "type", Event.Numbers.class);
  private ValueReader reader = DirectReaders.findReader(Event.class, union);
  private final ObjectMapper mapper = Json.requirePrimitives(Json.createMapper(union));

  @Test
  void agreesWithJacksonOnGeneratedInputs() {
    assertThat(countAcceptedInputs(this::generateObject)).isGreaterThan(INPUT_COUNT / 4);
  }

  @Test
  void agreesWithJacksonOnMutatedInputs() {
    assertThat(countAcceptedInputs(() -> mutateInput(generateObject())))
        .isBetween(INPUT_COUNT / 20, INPUT_COUNT / 2);
  }

  @Test
  void agreesWithJacksonWhenInputsShareALayout() {
    String json =
        "{\"count\":17,\"total\":1767225600123, \"mean\""
            + " :-41.8,\"a-long-unknown-name\":0,\"rank\":13}";

    assertThat(countAcceptedInputs(() -> random.nextBoolean() ? json : mutateInput(json)))
        .isGreaterThan(INPUT_COUNT / 2);
  }

  @Test
  void agreesWithJacksonInCompiledLayouts() {
    int acceptedCount = 0;
    for (int layoutIndex = 0; layoutIndex < INPUT_COUNT / 100; layoutIndex++) {
      reader = DirectReaders.findReader(Event.class, union);
      String json = generateObject();
      var bytes = Bytes.wrap(json.getBytes(StandardCharsets.ISO_8859_1));
      for (int count = 0; count < AdaptiveReader.SAMPLE_PERIOD; count++) {
        DirectReaders.tryRead(reader, bytes);
      }
      acceptedCount += countAcceptedInputs(() -> selectText(json, mutateInput(json)), 100);
    }
    assertThat(acceptedCount).isGreaterThan(INPUT_COUNT / 8);
  }

  @Test
  void leavesOtherTypesToJackson() {
    assertThat(List.of(Aliased.class, Timed.class, Tree.class))
        .allMatch(type -> DirectReaders.findReader(type, null) == null);
  }

  private int countAcceptedInputs(Supplier<String> inputs) {
    return countAcceptedInputs(inputs, INPUT_COUNT);
  }

  private int countAcceptedInputs(Supplier<String> inputs, int inputCount) {
    int acceptedCount = 0;
    for (int iteration = 0; iteration < inputCount; iteration++) {
      String text = inputs.get();
      // The reader must not take the bytes after its slice for input.
      byte[] array =
          (text + selectText("\":1}    ", "1}      ", "123456789", ""))
              .getBytes(StandardCharsets.ISO_8859_1);
      Object actual = DirectReaders.tryRead(reader, new Bytes(array, 0, text.length()));
      if (actual != null) {
        acceptedCount++;
        Event expected = mapper.readValue(array, 0, text.length(), Event.class);
        assertThat(mapper.writeValueAsString(actual))
            .as(text)
            .isEqualTo(mapper.writeValueAsString(expected));
      }
    }
    return acceptedCount;
  }

  private String generateObject() {
    var members =
        new ArrayList<>(
            List.of(
                generateMember("type", selectText("\"numbers\"", "\"others\"")),
                generateMember("count", Long.toString(random.nextLong() >> random.nextInt(31, 64))),
                generateMember("total", Long.toString(random.nextLong() >> random.nextInt(64))),
                generateMember("rank", selectText("null", "-0", "7")),
                generateMember("mean", generateNumber()),
                generateMember("ratio", generateNumber()),
                generateMember("price", generateNumber()),
                generateMember("a_name_of_more_than_two_words", generateString()),
                generateMember("isNew", selectText("true", "false")),
                generateMember("color", selectText("\"RED\"", "\"GREEN\"", "null")),
                generateMember("raw", selectText("\"\"", "\"AQ==\"", "\"AQI\\/AQI=\"")),
                generateMember(
                    "points", selectText("[ ]", "[{\"x\":1,\"isSet\":true}, {\"x\":-0.0}]")),
                generateMember("ids", selectText("[]", "[1 , -2,30000000000]")),
                generateMember("unknown", generateValue())));
    Collections.shuffle(members, random);
    return members.stream()
        .skip(random.nextInt(3))
        .collect(Collectors.joining(",", generateSpace() + "{", "}" + generateSpace()));
  }

  private String generateMember(String name, String value) {
    return String.join(
        generateSpace(),
        "",
        '"' + name + '"',
        ":",
        random.nextInt(40) == 0 ? generateValue() : value,
        "");
  }

  private String generateValue() {
    return selectText(
        generateNumber(), generateString(), "null", "true", "{}", "[1,{\"a\":[null,\"}\"]}]");
  }

  private String generateNumber() {
    String integer = Long.toString(random.nextLong() >> random.nextInt(64));
    String fraction = "0".repeat(random.nextInt(4)) + (random.nextLong() >>> random.nextInt(1, 64));
    return selectText(
        integer,
        "-0",
        integer + ".0",
        integer + ".5e" + random.nextInt(-20, 20),
        random.nextInt(-180, 180) + "." + fraction);
  }

  private String generateString() {
    String text =
        selectText("", "a", "more than one word", "größe 😀", "\\\"\\\\\\n", "\\ud800\\u00e9");
    return '"'
        + new String(text.getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1)
        + '"';
  }

  private String generateSpace() {
    return random.nextInt(8) == 0 ? selectText(" ", "\t", "\r\n") : "";
  }

  private String selectText(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private String mutateInput(String json) {
    int index = random.nextInt(json.length());
    char character =
        random.nextInt(4) == 0
            ? (char) random.nextInt(256)
            : MUTATION_CHARACTERS.charAt(random.nextInt(MUTATION_CHARACTERS.length()));
    String rest = json.substring(index + 1);
    return json.substring(0, index)
        + selectText("", rest, character + rest, character + json.substring(index));
  }
}
