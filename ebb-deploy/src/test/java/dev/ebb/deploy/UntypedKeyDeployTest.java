package dev.ebb.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.runtime.schema.Change;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UntypedKeyDeployTest {
  private static final String SOURCE =
      """
      import dev.ebb.api.*;
      import dev.ebb.api.codec.Codecs;
      import dev.ebb.api.state.MapState;

      public class Definition implements PipelineDefinition {
        record Untyped(Object id) {}
        record Typed(String id) {}
        static class Base {}
        %s
        static final MapState.Descriptor<%2$s, Long> COUNTS =
            new MapState.Descriptor<>("counts", Codecs.ofFields(%2$s.class), Codecs.LONG);

        public String getName() { return "test"; }

        public void define(Pipeline pipeline, Parameters parameters) {
          pipeline.readFrom("in")
              .keyBy(message -> "key", KeyType.STRING)
              .<Long>process("count", (message, context) -> context.getState(COUNTS).clear(), Codecs.LONG);
        }
      }
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Untyped | record Id(int a, int b) {}               | record Id(int b, int a) {}
          Untyped | record Id(int a) {}                      | record Id(long a) {}
          Untyped | record Id(int a) {}                      | record Other(int a) {}
          Untyped | enum Id { A }                            | enum Id { B }
          Base    | static class Id extends Base { int a; }  | static class Id extends Base { int b; }
          """)
  void reportsChangeOfClassThatKeyMayHold(String keyClass, String before, String after)
      throws IOException {
    assertThat(listKeyChanges(keyClass, before, after))
        .singleElement()
        .asString()
        .contains("Definition$Id");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Typed   | record Id(int a) {}        | record Id(int b) {}
          Untyped | enum Id { A }              | enum Id { B, A }
          Untyped | static class Id { int a; } | static class Id { int b; }
          """)
  void acceptsOtherChanges(String keyClass, String before, String after) throws IOException {
    assertThat(listKeyChanges(keyClass, before, after)).isEmpty();
  }

  private List<Change> listKeyChanges(String keyClass, String before, String after)
      throws IOException {
    PipelineSource.Draft first =
        createSource(before, keyClass).draftFirstVersion(ShardCounts.of(1));
    PipelineSource.ContentReader reader =
        hash ->
            first.contents().stream()
                .filter(content -> ContentStore.computeHash(content).equals(hash))
                .findAny()
                .orElseThrow();
    return createSource(after, keyClass)
        .draftNextVersion(first.deployment(), reader)
        .changes()
        .stream()
        .filter(change -> change.severity() == Change.Severity.REKEYING)
        .toList();
  }

  private PipelineSource createSource(String declaration, String keyClass) throws IOException {
    Path jar = TestJars.compileJar(directory, SOURCE.formatted(declaration, keyClass));
    return new PipelineSource(jar, "test", Map.of(), /* isChainingEnabled= */ true);
  }
}
