package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.ebb.api.compat.LegacyForm;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.deploy.ContentStore;
import dev.ebb.deploy.PipelineSource;
import dev.ebb.runtime.schema.Change;
import dev.ebb.runtime.schema.Change.Severity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a deploy reports when the classes of a JSON key or value change. It needs no cluster. */
class JsonChangesIT {
  /** Each holds the class {@code T} as JSON. */
  enum Use {
    STAGE_KEY(
        "stream.keyBy(_ -> (T) null, KeyType.of(JSON, _ -> \"\"))", "Codecs.INT", "Codecs.INT"),
    MAP_KEY("stream.keyBy(_ -> 0, KeyType.INT)", "JSON", "Codecs.INT"),
    STATE("stream.keyBy(_ -> 0, KeyType.INT)", "Codecs.INT", "JSON"),
    STATE_PART("stream.keyBy(_ -> 0, KeyType.INT)", "Codecs.INT", "Codecs.ofList(JSON)"),
    HANDOFF(
        "stream.map(\"parse\", JSON::readValue, JSON).keyBy(_ -> 0, KeyType.INT)",
        "Codecs.INT",
        "Codecs.INT");

    private final String source;

    Use(String keyedStream, String mapKeyCodec, String valueCodec) {
      source =
          """
          import com.fasterxml.jackson.annotation.*;
          import dev.ebb.api.*;
          import dev.ebb.api.codec.*;
          import dev.ebb.api.state.*;
          import java.util.*;

          public class Demo implements PipelineDefinition {
            CLASSES
            static final Format<T> JSON = dev.ebb.json.Json.createFormat(T.class);
            static final MapState.Descriptor<?, ?> MAP = new MapState.Descriptor<>("map", %s, %s);

            public String getName() { return "demo"; }

            public void define(Pipeline pipeline, Parameters parameters) {
              Stream<Message> stream = pipeline.readFrom("in");
              %s.process("count", (_, context) -> context.getState(MAP).clear(), Codecs.INT);
            }
          }
          """
              .formatted(mapKeyCodec, valueCodec, keyedStream);
    }
  }

  @TempDir private Path directory;
  private final Map<String, byte[]> contents = new HashMap<>();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          STAGE_KEY | record T(int a, String b) {} | record T(String b, int a) {} | INCOMPATIBLE | the key of stage 'count' | INCOMPATIBLE | the key of stage 'count'
          STAGE_KEY | record T(int a) {} | record T(int a, int b) {} | INCOMPATIBLE | from [a] to [a, b] | INCOMPATIBLE | field T.b is added
          STAGE_KEY | record T(N n) {} record N(int a) {} | record T(N n) {} record N(String a) {} | INCOMPATIBLE | field n.a | INCOMPATIBLE | field N.a
          STAGE_KEY | record T(N n) {} record N(int a) {} | record T(N n) {} record N(@JsonProperty("a") int b) {} | COMPATIBLE | | COMPATIBLE |
          STAGE_KEY | record T(E e) {} enum E {A} | record T(E e) {} enum E {B, A} | COMPATIBLE | | INCOMPATIBLE | E is reordered
          MAP_KEY | record T(int a) {} | record T(@JsonProperty("b") int a) {} | INCOMPATIBLE | the key of map state 'map' | INCOMPATIBLE | the key of map state 'map'
          STATE | record T(int a) {} | record T(@JsonProperty("b") int a) {} | LOSSY | field a is replaced by b | LOSSY | field T.a is replaced by b
          STATE | static class T { public int a; } | static class T { public int b; } | LOSSY | field a is replaced by b | LOSSY | field T.a is replaced by b
          STATE_PART | record T(List<N> n) {} record N(int a) {} | record T(List<N> n) {} record N(int b) {} | LOSSY | field n.a is replaced | LOSSY | field N.a is replaced
          HANDOFF | record T(N n) {} record N(int a) {} | record T(N n) {} record N(int b) {} | LOSSY | the handoff from stage 'parse' | LOSSY | the handoff from stage 'parse'
          STATE | record T(N n) {} record N(int a) {} | record T(N n) {} record N(@JsonAlias("a") int b) {} | COMPATIBLE | | COMPATIBLE |
          STATE | record T(N n) {} record N(int b, T t) {} | record T(N n) {} record N(T t, long b, String c) {} | COMPATIBLE | | COMPATIBLE | from int to long
          STATE | record T(N n) {} record N(int a, int b, T t) {} | record T(N n) {} record N(T t, long b) {} | COMPATIBLE | | COMPATIBLE | field N.a is removed
          STATE | record T(N n) {} record N(int a, int b, T t) {} | record T(N n) {} record N(T t, long b, String c) {} | LOSSY | a is replaced by c | LOSSY | a is replaced by c
          STATE | record T(List<String> a) {} | record T(List<Long> a) {} | LOSSY | from list of String to list of long | INCOMPATIBLE | from string to long
          STATE | record T(E e) {} enum E {A, B} | record T(E e) {} enum E {A} | LOSSY | variant e.B is removed | LOSSY | variant E.B is removed
          STATE | @JsonTypeInfo(use = JsonTypeInfo.Id.NAME) sealed interface T {} record S(int a) implements T {} \
          | @JsonTypeInfo(use = JsonTypeInfo.Id.NAME) sealed interface T {} record S(int b) implements T {} | LOSSY | S.a is replaced | LOSSY | S.a is replaced
          STATE | record T(int amount) {} | record T(long cents) {} | LOSSY | replaced by cents | LOSSY | replaced by cents
          """)
  void reportsChange(
      Use use,
      String before,
      String after,
      Severity legacySeverity,
      String legacyText,
      Severity severity,
      String text)
      throws IOException {
    PipelineSource first = buildSource("first", use, before);
    PipelineSource second = buildSource("second", use, after);

    assertReport(storeDraft(first.draftFirstVersion(ShardCounts.of(2))), second, severity, text);
    assertReport(deployInLegacyForm(first), second, legacySeverity, legacyText);
  }

  private Deployment deployInLegacyForm(PipelineSource source) {
    return storeDraft(
        LegacyForm.call(
            () -> assertDoesNotThrow(() -> source.draftFirstVersion(ShardCounts.of(2)))));
  }

  private void assertReport(Deployment current, PipelineSource next, Severity severity, String text)
      throws IOException {
    List<Change> changes = next.draftNextVersion(current, contents::get).changes();

    assertThat(
            changes.stream()
                .map(Change::severity)
                .max(Comparator.naturalOrder())
                .orElse(Severity.COMPATIBLE))
        .as("%s", changes)
        .isEqualTo(severity);
    if (text != null) {
      assertThat(changes).anyMatch(change -> change.description().contains(text));
    }
  }

  @Test
  void resetsNestedFieldOfClassThatParameterSelectsAgain() throws IOException {
    String classes =
        "record Full(Both n) {} record Both(int a, int b) {} record Part(One n) {} record One(int"
            + " a) {}";
    PipelineJars.buildJar(
        directory.resolve("demo"),
        "Demo",
        """
        import dev.ebb.api.*;
        import dev.ebb.api.codec.*;
        import dev.ebb.api.state.*;

        public class Demo implements PipelineDefinition {
          %s
          public String getName() { return "demo"; }

          public void define(Pipeline pipeline, Parameters parameters) {
            Class<?> type;
            try {
              type = Class.forName("Demo$" + parameters.getString("class").orElseThrow());
            } catch (ClassNotFoundException e) {
              throw new IllegalArgumentException(e);
            }
            var list = new ListState.Descriptor<>("list", dev.ebb.json.Json.createFormat(type));
            pipeline.readFrom("in").keyBy(_ -> 0, KeyType.INT)
                .process("keep", (_, context) -> context.getState(list).clear(), Codecs.INT);
          }
        }
        """
            .formatted(classes));
    Deployment current = deployInLegacyForm(selectClass("Full"));
    current = storeDraft(selectClass("Part").draftNextVersion(current, contents::get));

    PipelineSource.Draft rollback = selectClass("Full").draftNextVersion(current, contents::get);

    assertThat(rollback.deployment().layout().classHistory().restoredFields().get("Demo$Both"))
        .containsKey("b");
    assertThat(rollback.changes()).anyMatch(change -> change.severity() == Severity.LOSSY);
  }

  private PipelineSource selectClass(String className) {
    return new PipelineSource(
        directory.resolve("demo.jar"), "demo", Map.of("class", className), true);
  }

  private Deployment storeDraft(PipelineSource.Draft draft) {
    draft.contents().forEach(content -> contents.put(ContentStore.computeHash(content), content));
    return draft.deployment();
  }

  private PipelineSource buildSource(String name, Use use, String classes) throws IOException {
    PipelineJars.buildJar(directory.resolve(name), "Demo", use.source.replace("CLASSES", classes));
    return new PipelineSource(directory.resolve(name + ".jar"), "demo", Map.of(), true);
  }
}
