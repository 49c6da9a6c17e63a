package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.deploy.PipelineSource;
import dev.ebb.process.PipelineJars;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The changes of stages in docs/reference/deploys.md, while a record waits between or within them.
 */
class BufferedStageChangesIT {
  private static final String SOURCE =
      """
      import dev.ebb.api.*;
      import dev.ebb.api.codec.*;
      import dev.ebb.api.state.*;
      import java.time.Duration;
      import java.util.Map;

      public class Stages implements PipelineDefinition {
        record Text(String text) {}
        record Renamed(String text) {}
        record Other(String text, int length) {}
        record Tag(String name) {}
        static final Codec<Tag> TAG = Format.of(tag -> tag.name().getBytes(), bytes -> new Tag(new String(bytes)));
        static final Codec<Tag> OWN = new Codec<>() {
          public void encode(Tag tag, Encoder encoder) { Codecs.STRING.encode(tag.name(), encoder); }
          public Tag decode(Decoder decoder) { return new Tag(Codecs.STRING.decode(decoder)); }
        };
        interface Plain { record Item(String text) {} }
        interface Tagged { record Item(String text, Tag tag) {} }
        interface Optional { record Item(String text, @org.jspecify.annotations.Nullable Tag tag) {} }
        interface Wide { record Item(String text, Tag tag, int size) {} }

        public String getName() { return "stages"; }

        public void define(Pipeline pipeline, Parameters parameters) {
          Stream<String> texts = pipeline.readFrom("in").map("parse", Format.TEXT::readValue, Codecs.STRING);
          for (String step : parameters.getString("steps").orElseThrow().split(" ")) {
            texts = addStep(pipeline, texts, step);
          }
          texts.sinkTo(parameters.getString("steps").orElseThrow().contains("renamed-out") ? "other" : "out", Format.TEXT::toMessage);
        }

        static Stream<String> addStep(Pipeline pipeline, Stream<String> texts, String step) {
          return switch (step) {
            case "none", "renamed-out" -> texts;
            case "mark" -> texts.map("mark", text -> text + "!", Codecs.STRING);
            case "handoff" -> texts.startNewChain();
            case "combine" -> texts.combine("combine", text -> text, (first, _) -> first, Duration.ofMinutes(1));
            case "union" -> texts.union(pipeline.readFrom("more").map("parse-more", Format.TEXT::readValue, Codecs.STRING));
            case "count", "recount", "inserted", "timed-count" -> count(texts, step);
            case "window", "long-window" -> texts
                .trackEventTime("time", text -> text.startsWith("old") ? 0 : 60_000, Duration.ZERO, Duration.ofDays(1))
                .keyBy(_ -> 0, KeyType.INT)
                .window(Windows.tumbling(Duration.ofSeconds(step.equals("window") ? 10 : 20)), text -> text.startsWith("old") ? 0 : 60_000)
                .aggregate("window", text -> text, String::concat, Codecs.STRING)
                .map("result", WindowResult::value, Codecs.STRING);
            case "table", "unread-table" -> {
              var table = pipeline.readFrom("rows").keyBy(_ -> 0, KeyType.INT).toTable("table", Format.TEXT::readValue, Codecs.STRING);
              Stream<String> readers = step.equals("table") ? texts : pipeline.readFrom("other-in").map("parse-other", _ -> "", Codecs.STRING);
              Stream<String> found = readers.<Map<Integer, String>, String>lookUp(step + "-lookup", table, (text, rows, context) -> context.emit(text + "=" + rows.get(0)), Codecs.STRING);
              if (step.equals("table")) yield found;
              found.sinkTo("side", Format.TEXT::toMessage);
              yield texts;
            }
            case "Text" -> pass(texts, Text::new, Codecs.ofRecord(Text.class));
            case "Renamed" -> pass(texts, Renamed::new, Codecs.ofRecord(Renamed.class));
            case "Other" -> pass(texts, text -> new Other(text, 1), Codecs.ofRecord(Other.class));
            case "format" -> pass(texts, Tag::new, TAG);
            case "own" -> pass(texts, Tag::new, OWN);
            case "Plain" -> pass(texts, Plain.Item::new, Codecs.ofRecord(Plain.Item.class));
            case "Tagged", "Tagged-own" -> pass(texts, text -> new Tagged.Item(text, new Tag("t")), Codecs.ofRecord(Tagged.Item.class, selectCodec(step)));
            case "Optional", "Optional-own" -> pass(texts, text -> new Optional.Item(text, null), Codecs.ofRecord(Optional.Item.class, selectCodec(step)));
            case "Wide", "Wide-own" -> pass(texts, text -> new Wide.Item(text, new Tag("t"), 1), Codecs.ofRecord(Wide.Item.class, selectCodec(step)));
            default -> throw new IllegalArgumentException(step);
          };
        }

        static Map<Class<?>, Codec<?>> selectCodec(String step) {
          return Map.of(Tag.class, step.endsWith("own") ? OWN : TAG);
        }

        static <T> Stream<String> pass(Stream<String> texts, java.util.function.Function<String, T> factory, Codec<T> codec) {
          return texts.map("wrap", factory, codec).startNewChain()
              .map("unwrap", item -> item.toString().replaceAll("\\\\w+\\\\[|\\\\w+=|]|,", ""), Codecs.STRING);
        }

        static Stream<String> count(Stream<String> texts, String step) {
          var count = new ValueState.Descriptor<>("count", Codecs.INT, 0);
          boolean isTimed = step.startsWith("timed");
          return (isTimed ? texts.trackEventTime("time", _ -> 0, Duration.ZERO, Duration.ofDays(1)) : texts)
              .keyBy(_ -> 0, KeyType.INT).process(step.replace("timed-", ""), new KeyedProcessFunction<Integer, String, String>() {
                public boolean usesEventTime() { return isTimed; }
                public void process(String text, KeyedContext<Integer, String> context) {
                  context.getState(count).set(context.getState(count).get() + 1);
                  context.emit(text + context.getState(count).get());
                }
              }, Codecs.STRING);
        }
      }
      """;

  @TempDir private static Path directory;

  @BeforeAll
  static void buildJar() throws IOException {
    PipelineJars.buildJar(directory.resolve("stages"), "Stages", SOURCE);
  }

  /**
   * Version 1 gets a table row and the record "old", whose handoffs stay in flight. The last
   * version gets the record "new". An outcome has the deploy's result and all outputs after it.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          handoff       | mark handoff           | ok: old; new!                    | ok: old; new
          handoff       | handoff mark           | ok: old!; new!                   | ok: old; new
          mark handoff  | handoff                | ok: old!; new                    | ok: old!; new!
          mark handoff  | handoff mark           | refused                          |
          handoff       | renamed-out            | loss: dead letter; new           | ok: old; new
          combine       | mark combine           | ok: old; new!                    | ok: old; new
          mark combine  | combine mark           | refused                          |
          combine mark  | mark combine           | refused                          |
          combine       | none                   | loss: dead letter; new           | ok: dead letter; new
          window        | mark window            | ok: old                          | ok: old
          window        | window mark            | ok: old!                         | ok: old
          mark window   | window mark            | refused                          |
          window        | long-window            | refused                          |
          window        | renamed-out            | loss: new                        | ok: old
          count         | timed-count            | refused                          |
          count recount | count mark recount     | ok: old11; new2!2                | ok: old11; new22
          count recount | count union recount    | ok: old11; new22                 | loss: old11; new22
          count recount | count inserted recount | refused                          |
          none          | table                  | ok: new=null                     | loss: new
          table         | mark table             | ok: new!=row                     | ok: new=row
          table         | none                   | loss: new                        | loss: new=null
          unread-table  | table                  | loss: new=row                    | loss: new
          Text          | Renamed                | ok: old; new                     | ok: old; new
          Text          | Other                  | refused                          |
          format        | mark format            | ok: old; new!                    | ok: old; new
          own           | mark own               | ok: old; new!                    | ok: old; new
          Plain         | Tagged                 | loss: dead letter; new t         | ok: old; new
          Plain         | Tagged-own             | loss: dead letter; new t         | refused
          Plain         | Optional               | ok: old null; new null           | ok: old; new
          Plain         | Optional-own           | ok: old null; new null           | refused
          Tagged        | Wide                   | ok: old t 0; new t 1             | ok: old t; new t
          Tagged-own    | Wide-own               | refused                          |
          """)
  void keepsDocumentedDataOrRefuses(
      String before, String after, String expectedOutcome, String expectedRollback)
      throws IOException {
    try (var versions = new LoadedVersions(directory, createSource(before))) {
      assertThat(deployVersion(versions, after)).isEqualTo(expectedOutcome);
      if (expectedRollback != null) {
        assertThat(deployVersion(versions, before)).as("rollback").isEqualTo(expectedRollback);
      }
    }
  }

  /** A record can leave only once, so each deploy has its own run through all versions. */
  private static String deployVersion(LoadedVersions versions, String steps) throws IOException {
    PipelineSource.Draft draft = versions.draftVersion(createSource(steps));
    String result = LoadedVersions.describeResult(draft.changes());
    if (result.equals("refused")) {
      return result;
    }
    int lastVersion = versions.loadDraft(draft).getVersion();
    var tasks = new ChainTasks(versions);
    tasks.sendText("rows", "row");
    tasks.deliverHandoffs();
    tasks.sendText("in", "old");
    tasks.takeOutputs();
    for (int version = 2; version <= lastVersion; version++) {
      tasks.upgradeTasks(version);
    }
    tasks.deliverHandoffs();
    tasks.sendText("in", "new");
    tasks.deliverHandoffs();
    tasks.advanceTime(Duration.ofMinutes(1).toMillis());
    return result + ": " + tasks.takeOutputs();
  }

  private static PipelineSource createSource(String steps) {
    return new PipelineSource(
        directory.resolve("stages.jar"), "stages", Map.of("steps", steps), true);
  }
}
