package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.deploy.PipelineSource;
import dev.ebb.process.PipelineJars;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The changes of types in docs/reference/deploys.md, for each codec, use and depth, with their
 * rollbacks.
 */
class TypeChangesIT {
  private static final String SOURCE =
      """
      import com.fasterxml.jackson.annotation.*;
      import dev.ebb.api.*;
      import dev.ebb.api.codec.*;
      import dev.ebb.api.state.*;
      import org.jspecify.annotations.Nullable;

      public class Types implements PipelineDefinition {
        %s
        record Outer(Item item) {}
        static final Item ITEM = new Item(%s);
        %s

        public String getName() { return "types"; }

        public void define(Pipeline pipeline, Parameters parameters) {
          String variant = parameters.getString("variant").orElseThrow();
          if (variant.contains("nested")) {
            addStages(pipeline, variant, Outer.class, new Outer(ITEM));
          } else {
            addStages(pipeline, variant, Item.class, ITEM);
          }
        }

        static <T extends Record> void addStages(Pipeline pipeline, String variant, Class<T> type, T item) {
          Codec<T> codec = createCodec(variant, type);
          var texts = pipeline.readFrom("in").map("parse", Format.TEXT::readValue, Codecs.STRING);
          if (variant.contains("stage key")) {
            addMap(texts.keyBy(_ -> item, KeyType.of(codec, _ -> "")), Codecs.INT, 0, Codecs.STRING, "found");
          } else if (variant.contains("map key")) {
            addMap(texts.keyBy(_ -> 0, KeyType.INT), codec, item, Codecs.STRING, "found");
          } else {
            addMap(texts.keyBy(_ -> 0, KeyType.INT), Codecs.INT, 0, codec, item);
          }
        }

        static <K, M, V> void addMap(KeyedStream<K, String> texts, Codec<M> names, M name, Codec<V> values, V value) {
          var map = new MapState.Descriptor<>("map", names, values).withTtl(java.time.Duration.ofHours(1));
          texts.<String>process("store", (text, context) -> {
            if (text.equals("put")) {
              context.getState(map).put(name, value);
              context.setTimer(context.getTimeMs() + 60_000);
            } else if (text.equals("clear")) {
              context.getState(map).clear();
            }
            context.emit(("" + context.getState(map).get(name)).replaceAll("Outer.item=|Item|[\\\\[\\\\]]", ""));
          }, Codecs.STRING).sinkTo("out", Format.TEXT::toMessage);
        }
      }
      """;

  /** A custom codec that overrides getSchema has the rules of a derived one. */
  private static final String CODEC_FACTORY =
      """
      static <T extends Record> Codec<T> createCodec(String variant, Class<T> type) {
        if (variant.contains("json")) return dev.ebb.json.Json.createFormat(type);
        boolean isOpaque = variant.contains("opaque");
        Codec<T> derived = isOpaque ? dev.ebb.json.Json.createFormat(type) : Codecs.ofRecord(type);
        return variant.contains("derived") ? derived : new Codec<T>() {
          public void encode(T value, Encoder encoder) { derived.encode(value, encoder); }
          public T decode(Decoder decoder) { return derived.decode(decoder); }
          public Schema getSchema() { return isOpaque ? new Schema.Opaque() : derived.getSchema(); }
        };
      }
      """;

  private static final String CLASSES = "record Full(int a, int b) {} record Part(int a) {} ";
  private static final String SHAPES =
      "@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME) sealed interface Shape {} record Item(Shape"
          + " a) {} record Dot() implements Shape {}";
  private static final String LINE = " record Line() implements Shape {}";

  record Version(String types, String arguments) {
    String fillSource(String template) {
      return template.formatted(types, arguments, CODEC_FACTORY);
    }
  }

  /**
   * An outcome lists the result of the deploy, what is read then, the result of the rollback, and
   * what is read after that.
   */
  record Row(String name, Version before, Version after, String value, String key) {
    @Override
    public String toString() {
      return name;
    }
  }

  @TempDir private Path directory;

  static List<Row> listRows() {
    var narrow = new Version("record Item(String a) {}", "\"x\"");
    var wide = new Version("record Item(String a, int b) {}", "\"x\", 2");
    return List.of(
        new Row("added field", narrow, wide, "ok: a=x, b=0: ok: a=x", "refused"),
        new Row("removed field", wide, narrow, "ok: a=x: ok: a=x, b=0", "refused"),
        new Row(
            "reordered fields",
            wide,
            new Version("record Item(int b, String a) {}", "2, \"x\""),
            "ok: b=2, a=x: ok: a=x, b=2",
            "refused"),
        new Row(
            "renamed field",
            wide,
            new Version("record Item(String a, int c) {}", "\"x\", 2"),
            "loss: a=x, c=0: loss: a=x, b=0",
            "refused"),
        new Row(
            "retyped field",
            wide,
            new Version("record Item(String a, boolean b) {}", "\"x\", true"),
            "refused",
            "refused"),
        new Row(
            "added nullable field",
            narrow,
            new Version("record Item(String a, @Nullable String b) {}", "\"x\", null"),
            "ok: a=x, b=null: ok: a=x",
            "refused"),
        new Row(
            "replaced class",
            new Version(CLASSES + "record Item(Full c) {}", "new Full(1, 2)"),
            new Version(CLASSES + "record Item(Part c) {}", "new Part(1)"),
            "ok: c=Parta=1: loss: c=Fulla=1, b=0",
            "refused"),
        new Row(
            "appended constant",
            createEnum("A", "A"),
            createEnum("A, B", "A"),
            "ok: a=A: loss: a=A",
            "ok: found: loss: found"),
        new Row(
            "inserted constant",
            createEnum("A", "A"),
            createEnum("B, A", "A"),
            "ok: a=A: loss: a=A",
            "refused"),
        new Row(
            "removed constant",
            createEnum("A, B", "B"),
            createEnum("A", "A"),
            "loss: dead letter: ok: a=B",
            "loss: null: ok: found"),
        new Row(
            "appended subtype",
            new Version(SHAPES, "new Dot()"),
            new Version(SHAPES + LINE, "new Dot()"),
            "ok: a=Dot: loss: a=Dot",
            "ok: found: loss: found"),
        new Row(
            "removed subtype",
            new Version(SHAPES + LINE, "new Line()"),
            new Version(SHAPES, "new Dot()"),
            "loss: dead letter: ok: a=Line",
            "loss: null: ok: found"));
  }

  @ParameterizedTest
  @MethodSource("listRows")
  void keepsDocumentedDataOrRefuses(Row row) throws IOException {
    buildJars(row.before, row.after);
    var expected = new TreeMap<String, String>();
    var actual = new TreeMap<String, String>();
    for (String codec : List.of("derived", "custom", "json")) {
      for (String use : List.of("value", "map key", "stage key")) {
        for (String depth : List.of("top", "nested")) {
          String variant = String.join(" ", codec, use, depth);
          expected.put(variant, use.equals("value") ? row.value : row.key);
          actual.put(variant, runVersions(variant));
        }
      }
    }
    if (row.key.startsWith("loss")) {
      // The selector returns another variant in place of the removed one.
      expected.replaceAll(
          (variant, outcome) ->
              variant.contains("stage key") ? "key-change: null: key-change: found" : outcome);
    }
    assertThat(actual).containsAllEntriesOf(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"derived", "json"})
  void replacesAndExpiresEntriesWithRemovedSubtype(String codec) throws IOException {
    buildJars(
        new Version(SHAPES + " record Line(String name) implements Shape {}", "new Line(\"x\")"),
        new Version(SHAPES, "new Dot()"));
    for (String use : List.of(" value", " map key", " stage key")) {
      for (long delayMs : List.of(0L, Duration.ofHours(2).toMillis())) {
        try (var task = new DeployedTask(directory, createSource("before", codec + use))) {
          task.sendText(0, "put");
          assertThat(task.deployVersion(createSource("after", codec + use)))
              .isNotEqualTo("refused");

          boolean failsTimer = delayMs > 0 && use.equals(" stage key");
          assertThat(task.sendText(delayMs, "put"))
              .as(use)
              .isIn(failsTimer ? List.of("dead letter") : List.of("found", "a=Dot"));
          assertThat(task.sendText(0, "clear")).as(use).isEqualTo("null");
        }
      }
    }
  }

  @Test
  void resetsRestoredNestedFieldWithoutClassCatalog() throws IOException {
    buildJars(
        new Version("record Item(int a, int b) {}", "1, 2"),
        new Version("record Item(int a) {}", "1"));
    String variant = "json value nested";
    try (var task = new DeployedTask(directory, createSource("before", variant))) {
      task.sendText(0, "put");
      task.deployWithoutCatalog(createSource("after", variant));
      task.deployWithoutCatalog(createSource("before", variant));

      assertThat(task.sendText(0, "get")).isEqualTo("a=1, b=0");
    }
  }

  @Test
  void convertsJsonClassWithinCustomCodec() throws IOException {
    buildJars(
        new Version("record Item(int a, int b) {}", "1, 2"),
        new Version("record Item(int c, int b, int a) {}", "3, 2, 1"));

    assertThat(runVersions("opaque value nested")).isEqualTo("ok: c=0, b=2, a=1: ok: a=1, b=2");
  }

  private String runVersions(String variant) throws IOException {
    try (var task = new DeployedTask(directory, createSource("before", variant))) {
      task.sendText(0, "put");
      String result = task.deployVersion(createSource("after", variant));
      return result.equals("refused")
          ? result
          : String.join(
              ": ",
              result,
              task.sendText(0, "get"),
              task.deployVersion(createSource("before", variant)),
              task.sendText(0, "get"));
    }
  }

  private void buildJars(Version before, Version after) throws IOException {
    PipelineJars.buildJar(directory.resolve("before"), "Types", before.fillSource(SOURCE));
    PipelineJars.buildJar(directory.resolve("after"), "Types", after.fillSource(SOURCE));
  }

  private PipelineSource createSource(String name, String variant) {
    return new PipelineSource(
        directory.resolve(name + ".jar"), "types", Map.of("variant", variant), true);
  }

  private static Version createEnum(String constants, String value) {
    return new Version("enum Kind { " + constants + " } record Item(Kind a) {}", "Kind." + value);
  }
}
