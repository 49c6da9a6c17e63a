package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.deploy.ContentStore;
import dev.ebb.deploy.PipelineSource;
import dev.ebb.runtime.schema.Change;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a deploy reports for descriptors that a call creates. It needs jars, but no cluster. */
class CreatedStatesTest {
  private static final String SOURCE =
      """
      import dev.ebb.api.*;
      import dev.ebb.api.codec.*;
      import dev.ebb.api.state.*;
      import java.util.*;

      public class Demo implements PipelineDefinition {
        static final List<String> ALL = List.of("other", "NAME");
        String field = "NAME";
        final StringBuilder builder = new StringBuilder();

        enum Kind { NAME }

        static final class Tally {
          transient int count;

          int increment() { return ++count; }
        }

        interface Named { String getStateName(); }

        record Total() implements Named {
          public String getStateName() { return "NAME"; }
        }

        static ListState.Descriptor<Long> create(String name) {
          return new ListState.Descriptor<>(name, Codecs.LONG);
        }

        public String getName() { return "demo"; }

        public void define(Pipeline pipeline, Parameters parameters) {
          String parameter = parameters.getString("name").orElseThrow();
          var declared = create("NAME");
          var tallies = new ListState.Descriptor<>("tallies", Codecs.ofFields(Tally.class));
          pipeline.readFrom("in").map("parse", _ -> 0L, Codecs.LONG)
              .keyBy(_ -> 0, KeyType.INT)
              .<String>process("count", (record, context) -> { BODY; }, Codecs.STRING);
        }
      }
      """;

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          total   | context.getState(new ListState.Descriptor<>("NAME", Codecs.LONG))
          total   | context.emit("total"); context.getState(create("NAME"))
          total   | context.getState(create(field))
          total   | context.getState(create(parameter))
          total   | Named named = new Total(); context.getState(create(named.getStateName()))
          name(total) | context.getState(create(Kind.NAME.name()))
          total   | context.getState(create(record % 2 > 0 ? "NAME" : "other"))
          total   | var name = "NAME"; if (record > 0) name = "a"; context.getState(create(name))
          forEach(total, *) | ALL.forEach(name -> context.getState(create(name)))
          next(iterator(total)) | for (String name : ALL) context.getState(create(name))
          total-* | context.getState(create("NAME-" + record).withTtl(java.time.Duration.ofDays(1)))
          formatted(%s-%d, at(0, total)) | context.getState(create("%s-%d".formatted("NAME", record)))
          """)
  void reportsRenamedState(String expectedName, String body) throws IOException {
    assertThat(listChanges(body, body, "sum"))
        .containsExactly(
            new Change(
                Change.Severity.LOSSY,
                "list state '%s' of stage 'count', which its calls create, is renamed or removed"
                    .formatted(expectedName)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "a".concat(record.toString())            | record.toString().concat("a")
          "a".concat("b")                          | "b".concat("a")
          field                                    | field.toUpperCase()
          "a" + record % 10                        | "a" + record % 20
          "a" + context.getKey()                   | "a" + context.getTimeMs()
          "a" + Map.of(0L, "b").get(record)        | Map.of(0L, "b").get(record) + "a"
          record + "-" + field                     | field + "-" + record
          "%s-%s".formatted(record, field)         | "%s-%s".formatted(field, record)
          new StringBuilder(field).append(record).toString() | new StringBuilder().append(record).append(field).toString()
          """)
  void reportsNameThatIsFormedInAnotherWay(String before, String after) throws IOException {
    String body = "context.getState(create(%s))";

    assertThat(listChanges(body.formatted(before), body.formatted(after), "total"))
        .extracting(Change::severity)
        .containsOnly(Change.Severity.LOSSY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"builder.append(%s)", "builder.append(record).append(%s)"})
  void reportsNameThatABuilderInAFieldForms(String append) throws IOException {
    String body = append + "; context.getState(create(builder.toString()))";

    assertThat(listChanges(body.formatted("\"a\""), body.formatted("\"b\""), "total"))
        .extracting(Change::severity)
        .containsOnly(Change.Severity.LOSSY);
  }

  @Test
  void reportsNameWithAPartThatDependsOnItself() throws IOException {
    String body = "field = field.strip(); context.getState(create(%s))";

    assertThat(listChanges(body.formatted("field + 1"), body.formatted("1 + field"), "total"))
        .extracting(Change::severity)
        .containsOnly(Change.Severity.LOSSY);
  }

  @Test
  void acceptsOtherChangesAroundTheName() throws IOException {
    assertThat(
            listChanges(
                "context.getState(create(field + record % 10))",
                "Runnable other = () -> context.getState(create(\"other\")); other.run(); String"
                    + " name = field + record % 10; context.emit(name);"
                    + " context.getState(create(name))",
                "total"))
        .isEmpty();
  }

  @Test
  void ignoresTextThatIsNoPartOfAName() throws IOException {
    String body =
        "context.emit(\"NAME\" + field + parameter); context.getState(create(\"a\" + record))";

    assertThat(listChanges(body, body, "sum")).isEmpty();
  }

  @Test
  void acceptsADescriptorThatIsNoLongerCreatedInTheCall() throws IOException {
    assertThat(
            listChanges("context.getState(create(field))", "context.getState(declared)", "total"))
        .isEmpty();
  }

  @Test
  void describesAStoredVersionWhoseStateANewOneMayNotHave() throws IOException {
    PipelineSource source = buildSource("first", "context.getState(tallies)", "total");

    assertThatThrownBy(() -> source.draftFirstVersion(ShardCounts.of(2)))
        .hasMessageContaining("Tally.count");
    assertThat(
            source
                .draftFirstVersion(ShardCounts.of(2), /* isNew= */ false)
                .deployment()
                .getVersion())
        .isEqualTo(1);
  }

  private List<Change> listChanges(String firstBody, String nextBody, String nextName)
      throws IOException {
    PipelineSource.Draft first =
        buildSource("first", firstBody, "total").draftFirstVersion(ShardCounts.of(2));
    var contents = new HashMap<String, byte[]>();
    first.contents().forEach(content -> contents.put(ContentStore.computeHash(content), content));
    return buildSource("next", nextBody, nextName)
        .draftNextVersion(first.deployment(), contents::get)
        .changes();
  }

  private PipelineSource buildSource(String jarName, String body, String stateName)
      throws IOException {
    PipelineJars.buildJar(
        directory.resolve(jarName),
        "Demo",
        SOURCE.replace("BODY", body).replace("NAME", stateName));
    return new PipelineSource(
        directory.resolve(jarName + ".jar"), "demo", Map.of("name", stateName), true);
  }
}
