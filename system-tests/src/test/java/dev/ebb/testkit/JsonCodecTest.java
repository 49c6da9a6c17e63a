package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.ebb.api.Format;
import dev.ebb.api.InvalidPipelineException;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.api.state.ValueState;
import dev.ebb.json.Json;
import dev.ebb.runtime.schema.SchemaConversion;
import java.time.LocalTime;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Uses JSON formats for state and keys, where Jackson's view of a class must not matter. */
class JsonCodecTest {
  static final class Mean {
    private long sum;
    @JsonIgnore private long count;
  }

  static final class Ranking {
    final TreeSet<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  }

  static final class Name {
    private final String text;
    int lookupCount;

    Name(String text) {
      this.text = text;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Name name && name.text.equals(text);
    }

    @Override
    public int hashCode() {
      return text.hashCode();
    }
  }

  @Test
  void stateKeepsFieldsThatJacksonOmits() {
    var state = new ValueState.Descriptor<>("mean", Json.createFormat(Mean.class), new Mean());
    KeyedProcessFunction<String, String, String> function =
        (text, context) -> {
          Mean mean = context.getState(state).get();
          mean.sum += Long.parseLong(text);
          mean.count++;
          context.getState(state).set(mean);
          context.emit(Long.toString(mean.sum / mean.count));
        };

    assertThat(processTexts(_ -> "all", Codecs.STRING, function, "10", "20", "30"))
        .containsExactly("10", "15", "20");
  }

  @Test
  void keysShareStateExactlyIfTheyAreEqual() {
    record Slot(@JsonFormat(pattern = "HH:mm") LocalTime time, Set<String> labels) {}
    Function<String, Slot> parser =
        text ->
            new Slot(
                LocalTime.parse(text.substring(2)),
                new LinkedHashSet<>(List.of(text.substring(0, 1), text.substring(1, 2))));

    assertThat(
            countTexts(
                parser, Json.createFormat(Slot.class), "ab10:00:01", "ab10:00:02", "ba10:00:01"))
        .containsExactly("1", "1", "2");
  }

  @Test
  void refusesDefaultValueWithCustomComparator() {
    var state =
        new ValueState.Descriptor<>("ranking", Json.createFormat(Ranking.class), new Ranking());

    assertThatThrownBy(
            () ->
                processTexts(
                    text -> text, Codecs.STRING, (_, context) -> context.getState(state).clear()))
        .isInstanceOf(InvalidPipelineException.class)
        .hasMessageContaining("state 'ranking' of stage 'process': cannot store Ranking.names");
  }

  @Test
  void refusesKeyWithFieldThatEqualsIgnores() {
    assertThatThrownBy(() -> countTexts(Name::new, Json.createFormat(Name.class)))
        .isInstanceOf(InvalidPipelineException.class)
        .hasMessageContaining("equal keys can differ in Name.lookupCount");
  }

  @Test
  void refusesKeyWithCollection() {
    record Labels(Collection<String> names) {}

    assertThatThrownBy(
            () -> countTexts(text -> new Labels(Set.of(text)), Json.createFormat(Labels.class)))
        .hasMessageContaining("declare a List or a Set");
  }

  @Test
  void refusesOpaqueKeyUnlessItIsDeclaredCanonical() {
    Format<String> format = Format.of(Codecs.STRING::toByteArray, Codecs.STRING::fromByteArray);

    assertThatThrownBy(() -> countTexts(List::of, Codecs.ofList(format)))
        .isInstanceOf(InvalidPipelineException.class)
        .hasMessageContainingAll("the key of stage 'process'", "Codecs.declareCanonical");
    assertThat(countTexts(List::of, Codecs.ofList(Codecs.declareCanonical(format)), "a", "a"))
        .containsExactly("1", "2");
  }

  @Test
  void readsBlobThatAnEarlierReleaseWrote() {
    record Note(String text) {}
    Format<Note> format = Json.createFormat(Note.class);

    assertThat(format.fromByteArray(LegacyForm.call(() -> format.toByteArray(new Note("a")))))
        .isEqualTo(new Note("a"));
  }

  @Test
  void aliasDeclaresRenameOfFieldAndConstant() {
    enum Size {
      SMALL,
      BIG
    }
    enum Volume {
      @JsonAlias("BIG")
      LARGE,
      SMALL
    }
    record Before(int amount, @JsonProperty("size") Size kind) {}
    record After(Volume size, @JsonAlias("amount") long cents) {}
    Format<Before> before = Json.createFormat(Before.class);
    var input = new Decoder(Bytes.wrap(before.toByteArray(new Before(1000, Size.BIG))));

    assertThat(
            SchemaConversion.createReader(before.getSchema(), Json.createFormat(After.class))
                .apply(input))
        .isEqualTo(new After(Volume.LARGE, 1000));
  }

  private static <K> List<String> countTexts(
      Function<String, K> selector, Codec<K> keyCodec, String... texts) {
    var state = new ValueState.Descriptor<>("count", Codecs.INT, 0);
    return processTexts(
        selector,
        keyCodec,
        (_, context) -> {
          context.getState(state).set(context.getState(state).get() + 1);
          context.emit(context.getState(state).get().toString());
        },
        texts);
  }

  private static <K> List<String> processTexts(
      Function<String, K> selector,
      Codec<K> keyCodec,
      KeyedProcessFunction<K, String, String> function,
      String... texts) {
    try (TestDriver driver =
        TestDriver.startStages(
            pipeline ->
                pipeline
                    .readFrom("in")
                    .map("parse", Format.TEXT::readValue, Format.TEXT)
                    .keyBy(selector, KeyType.of(keyCodec, _ -> "shard"))
                    .process("process", function, Codecs.STRING)
                    .sinkTo("out", Format.TEXT::toMessage))) {
      List.of(texts).forEach(text -> driver.sendText("in", text));
      return driver.takeTexts("out");
    }
  }
}
