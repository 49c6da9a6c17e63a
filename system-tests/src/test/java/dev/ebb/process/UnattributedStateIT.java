package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a deploy reports for a descriptor that no stage visibly uses. It needs no cluster. */
class UnattributedStateIT {
  private static final String SOURCE =
      """
      import dev.ebb.api.*;
      import dev.ebb.api.codec.*;
      import dev.ebb.api.state.*;
      import dev.ebb.json.Json;
      import java.util.concurrent.CompletableFuture;

      public class Demo implements PipelineDefinition {
        record Count(long RECORD_FIELD) {}
        record Nested(Count count) {}

        static final ListState.Descriptor<?> STATE = new ListState.Descriptor<>(%s);
        static final CompletableFuture<ListState.Descriptor<?>> FUTURE =
            CompletableFuture.completedFuture(STATE);

        public String getName() { return "demo"; }

        public void define(Pipeline pipeline, Parameters parameters) {
          pipeline.readFrom("in").map("parse", _ -> 0L, Codecs.LONG)
              .keyBy(_ -> 0, KeyType.INT)
              .<Long>process("first", (_, context) -> { %s }, Codecs.LONG)
              .process("second", (_, _) -> {}, Codecs.LONG);
        }
      }
      """;
  private static final String TOTAL = "\"total\", Codecs.LONG";
  private static final String INDIRECT_USE = "context.getState(FUTURE.join()).clear();";
  private static final String DIRECT_USE = "context.getState(STATE).clear();";
  private static final String REMOVAL = "LOSSY list state 'total' of stage 'first' is removed";

  private final DraftedVersions versions;

  UnattributedStateIT(@TempDir Path directory) {
    versions = new DraftedVersions(directory);
  }

  @Test
  void reportsARenameAndAnotherType() throws IOException {
    deployVersion(TOTAL, INDIRECT_USE);
    assertThat(deployVersion(TOTAL, INDIRECT_USE)).isEmpty();
    assertThat(deployVersion("\"sum\", Codecs.LONG", INDIRECT_USE)).contains(REMOVAL);
    deployVersion(TOTAL, INDIRECT_USE);
    assertThat(deployVersion("\"total\", Codecs.INT", INDIRECT_USE))
        .contains(
            "INCOMPATIBLE list state 'total' of stage 'first': the type changes from long to int");
  }

  @Test
  void reportsARenamedJsonField() throws IOException {
    String source = SOURCE.formatted("\"total\", Json.createFormat(Nested.class)", INDIRECT_USE);
    versions.deploySource(source.replace("RECORD_FIELD", "value"));
    assertThat(versions.deploySource(source.replace("RECORD_FIELD", "amount")))
        .anyMatch(change -> change.startsWith("LOSSY list state 'total' of stage 'first'"));
  }

  @Test
  void reportsTheLastUseOfAConstantThatStays() throws IOException {
    deployVersion(TOTAL, DIRECT_USE);
    assertThat(deployVersion(TOTAL, "")).containsExactly(REMOVAL);
    assertThat(deployVersion(TOTAL, "")).isEmpty();
    assertThat(deployVersion(TOTAL, DIRECT_USE)).isEmpty();
    assertThat(deployVersion(TOTAL, "")).containsExactly(REMOVAL);
  }

  private List<String> deployVersion(String descriptor, String statement) throws IOException {
    return versions.deploySource(SOURCE.formatted(descriptor, statement));
  }
}
