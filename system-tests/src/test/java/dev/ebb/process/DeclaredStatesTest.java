package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.cluster.metadata.StageOutline;
import dev.ebb.deploy.ContentStore;
import dev.ebb.deploy.PipelineSource;
import dev.ebb.runtime.schema.Change;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which states a deploy attributes to a stage. It needs jars, but no cluster. */
class DeclaredStatesTest {
  private static final String SOURCE =
      """
      import dev.ebb.api.*;
      import dev.ebb.api.codec.*;
      import dev.ebb.api.state.*;
      import java.util.*;

      public class Demo implements PipelineDefinition {
        static final ListState.Descriptor<Long> STATE = create("NAME");
        static final ListState.Descriptor<Long> SHARED = create("shared");
        static final Map<Long, ListState.Descriptor<Long>> BY_RECORD = Map.of(0L, create("NAME"));

        static final class Tally {
          transient int count;
        }

        static final class Helper {
          void clear(KeyedContext<?, ?> context) { context.getState(STATE).clear(); }
        }

        record Listing(String name) implements KeyedProcessFunction<Integer, Long, String> {
          public List<StateDescriptor> listStates() { return List.of(create(name)); }

          public void process(Long record, KeyedContext<Integer, String> context) {
            context.getState(create(name));
          }
        }

        static ListState.Descriptor<Long> create(String name) {
          return new ListState.Descriptor<>(name, Codecs.LONG);
        }

        public String getName() { return "demo"; }

        public void define(Pipeline pipeline, Parameters parameters) {
          var captured = create("NAME");
          var tallies = new ListState.Descriptor<>("tallies", Codecs.ofFields(Tally.class));
          var keyed = pipeline.readFrom("in").map("parse", _ -> 0L, Codecs.LONG)
              .keyBy(_ -> 0, KeyType.INT);
          keyed.<String>process("count", FUNCTION, Codecs.STRING);
          keyed.<String>process("other", (_, context) -> context.getState(SHARED), Codecs.STRING);
        }
      }
      """;

  private static final String REMOVAL = "list state '%s' of stage 'count' is removed";

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(_, context) -> context.getState(STATE)",
        "(_, context) -> context.getState(STATE.withTtl(java.time.Duration.ofDays(1)))",
        "(_, context) -> context.getState(captured)",
        "(record, context) -> context.getState(BY_RECORD.get(record))",
        "(_, context) -> new Helper().clear(context)",
        "new Listing(\"NAME\")"
      })
  void reportsRenamedState(String function) throws IOException {
    PipelineSource.Draft first = draftFirstVersion(function);

    assertThat(listChanges(first, function, "total")).isEmpty();
    assertThat(listChanges(first, function, "sum"))
        .containsExactly(new Change(Change.Severity.LOSSY, REMOVAL.formatted("total")));
  }

  @Test
  void reportsTheLastUseOfAConstantThatAnotherStageKeeps() throws IOException {
    PipelineSource.Draft first = draftFirstVersion("(_, context) -> context.getState(SHARED)");

    assertThat(listChanges(first, "(_, context) -> context.getState(STATE)", "total"))
        .containsExactly(new Change(Change.Severity.LOSSY, REMOVAL.formatted("shared")));
  }

  /** No deploy could tell whether the next version forms the same names. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "new ListState.Descriptor<>(\"NAME\", Codecs.LONG)",
        "create(record > 0 ? \"NAME\" : \"other\")",
        "create(new StringJoiner(\"-\").add(record.toString()).toString())"
      })
  void refusesADescriptorThatACallCreates(String descriptor) {
    assertThatThrownBy(() -> draftFirstVersion("(record, c) -> c.getState(" + descriptor + ")"))
        .hasMessageContainingAll(
            "stage 'count' creates a state descriptor during its calls, in Demo.", "listStates");
  }

  @Test
  void needsTheCreatedStatesOfAnEarlierReleaseDeclared() throws IOException {
    PipelineSource.Draft draft = draftFirstVersion("(_, _) -> {}");
    Layout layout = draft.deployment().layout();
    var outlines = new TreeMap<>(layout.outlines());
    outlines.replaceAll(
        (index, outline) ->
            new StageOutline(
                outline.inputs(),
                outline.isBuffering(),
                layout.stages().get(index).name().equals("count")
                    ? List.of("list state 'total'")
                    : List.of(),
                /* declaresAllStates= */ false));
    Deployment stored = draft.deployment().withLayout(layout.withOutlines(outlines));
    var first = new PipelineSource.Draft(stored, draft.contents(), List.of());

    assertThat(listChanges(first, "(_, context) -> context.getState(STATE)", "total")).isEmpty();
    assertThat(listChanges(first, "(_, context) -> context.getState(STATE)", "sum"))
        .containsExactly(
            new Change(
                Change.Severity.LOSSY,
                "list state 'total' of stage 'count', which its calls have created, is not"
                    + " declared"));
  }

  @Test
  void describesAStoredVersionWhoseStateANewOneMayNotHave() throws IOException {
    PipelineSource source = buildSource("(_, context) -> context.getState(tallies)", "total");

    assertThatThrownBy(() -> source.draftFirstVersion(ShardCounts.of(2)))
        .hasMessageContaining("Tally.count");
    assertThat(
            source
                .draftFirstVersion(ShardCounts.of(2), /* isNew= */ false)
                .deployment()
                .getVersion())
        .isEqualTo(1);
  }

  private PipelineSource.Draft draftFirstVersion(String function) throws IOException {
    return buildSource(function, "total").draftFirstVersion(ShardCounts.of(2));
  }

  private List<Change> listChanges(PipelineSource.Draft first, String function, String stateName)
      throws IOException {
    var contents = new HashMap<String, byte[]>();
    first.contents().forEach(content -> contents.put(ContentStore.computeHash(content), content));
    return buildSource(function, stateName)
        .draftNextVersion(first.deployment(), contents::get)
        .changes();
  }

  private PipelineSource buildSource(String function, String stateName) throws IOException {
    Path root = Files.createTempDirectory(directory, "demo");
    PipelineJars.buildJar(
        root, "Demo", SOURCE.replace("FUNCTION", function).replace("NAME", stateName));
    return new PipelineSource(Path.of(root + ".jar"), "demo", Map.of(), true);
  }
}
