package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Layout;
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
import org.junit.jupiter.params.provider.ValueSource;

/** What a deploy reports for the states of two stages in one class. It needs no cluster. */
class StateChangesIT {
  private static final String SOURCE =
      """
      import dev.ebb.api.*;
      import dev.ebb.api.codec.*;
      import dev.ebb.api.state.*;
      import java.util.*;

      public class Demo implements PipelineDefinition {
        static final ListState.Descriptor<?> TOTAL = new ListState.Descriptor<>("total", Codecs.LONG);
        static final ListState.Descriptor<?> SUM = new ListState.Descriptor<>("sum", Codecs.LONG);
        static final ListState.Descriptor<?> REAL = new ListState.Descriptor<>("total", Codecs.DOUBLE);
        final ListState.Descriptor<?> shopField = TOTAL;
        final ListState.Descriptor<?> userField = STATE;

        record Counter(ListState.Descriptor<?> state) implements KeyedProcessFunction<Integer, Long, Long> {
          public void process(Long record, KeyedContext<Integer, Long> context) {
            context.getState(state).clear();
          }
        }

        sealed interface Event {
          void apply(KeyedContext<?, ?> context);
        }

        record Reset() implements Event {
          public void apply(KeyedContext<?, ?> context) { context.getState(STATE).clear(); }
        }

        enum Action {
          RESET { void apply(KeyedContext<?, ?> context) { context.getState(STATE).clear(); } };

          abstract void apply(KeyedContext<?, ?> context);
        }

        enum Kind {
          CARD(STATE), CASH(STATE);

          final ListState.Descriptor<?> state;

          Kind(ListState.Descriptor<?> state) { this.state = state; }

          void clear(KeyedContext<?, ?> context) { context.getState(state).clear(); }
        }

        enum Owner {
          SHOP(TOTAL), USER(STATE);

          final ListState.Descriptor<?> state;

          Owner(ListState.Descriptor<?> state) { this.state = state; }
        }

        static class Containers {
          static final List<Map.Entry<String, ListState.Descriptor<?>>> ENTRIES =
              List.of(Map.entry("a", STATE));
        }

        static class Composed {
          static final java.util.function.Consumer<KeyedContext<?, ?>> FIRST =
              context -> context.getState(STATE).clear();
          static final java.util.function.Consumer<KeyedContext<?, ?>> BOTH = FIRST.andThen(_ -> {});
        }

        static class Lazy {
          static final Object MODEL = load();

          static Object load() { throw new AssertionError("only the workers have the model"); }
        }

        static class Helper {
          static final List<ListState.Descriptor<?>> ALL = List.of(STATE);

          static void clearAll(KeyedContext<?, ?> context) {
            ALL.forEach(state -> context.getState(state).clear());
          }
        }

        void count(Long record, KeyedContext<Integer, Long> context) {
          context.getState(userField).clear();
        }

        public String getName() { return "demo"; }

        public void define(Pipeline pipeline, Parameters parameters) {
          ListState.Descriptor<?> local = STATE;
          pipeline.readFrom("in").map("parse", _ -> 0L, Codecs.LONG)
              .keyBy(_ -> 0, KeyType.INT)
              .process("by-shop", (_, context) -> context.getState(shopField).clear(), Codecs.LONG)
              .keyBy(_ -> 0, KeyType.INT)
              .process("by-user", FUNCTION, Codecs.LONG);
        }
      }
      """;
  private static final String LAMBDA = "(_, context) -> context.getState(STATE).clear()";
  private static final String REMOVAL = "LOSSY list state 'total' of stage 'by-user' is removed";
  private static final String TYPE_CHANGE =
      "INCOMPATIBLE list state 'total' of stage 'by-user': the type changes from long to double";

  @TempDir private Path directory;
  private final Map<String, byte[]> contents = new HashMap<>();
  private int jarCount;

  @ParameterizedTest
  @ValueSource(
      strings = {
        LAMBDA,
        "(_, context) -> context.getState(local).clear()",
        "(_, context) -> Helper.clearAll(context)",
        "this::count",
        "(record, context) -> ((Event) (Object) record).apply(context)",
        "(record, context) -> Action.valueOf(record.toString()).apply(context)",
        "(_, context) -> Composed.BOTH.accept(context)",
        "(_, context) -> { Lazy.MODEL.hashCode(); context.getState(STATE).clear(); }",
        "(record, context) -> context.getState(((Kind) (Object) record).state).clear()",
        "(record, context) -> Kind.valueOf(record.toString()).clear(context)",
        "(_, context) -> context.getState(Owner.USER.state).clear()",
        "(_, context) -> context.getState(Containers.ENTRIES.getFirst().getValue()).clear()",
        "new Counter(STATE)",
        "new KeyedProcessFunction<Integer, Long, Long>() {"
            + " public void process(Long record, KeyedContext<Integer, Long> context) {}"
            + " public void onTimer(long timeMs, KeyedContext<Integer, Long> context) {"
            + " context.getState(STATE).clear(); } }"
      })
  void comparesStateWhoseNameAnotherStageUses(String function) throws IOException {
    Deployment current = deployFirstVersion(function, "TOTAL");

    assertThat(listChanges(current, function, "TOTAL")).isEmpty();
    assertThat(listChanges(current, function, "SUM")).containsExactly(REMOVAL);
    assertThat(listChanges(current, function, "REAL")).containsExactly(TYPE_CHANGE);
  }

  @Test
  void comparesAStateThatTheLayoutOfAnEarlierReleaseLacks() throws IOException {
    Deployment first = deployFirstVersion(LAMBDA, "TOTAL");
    Layout layout = first.layout();
    Deployment current =
        first.withLayout(
            layout.withStages(
                layout.stages().stream().map(stage -> stage.withStates(List.of())).toList()));

    assertThat(listChanges(current, LAMBDA, "TOTAL")).isEmpty();
    assertThat(listChanges(current, LAMBDA, "SUM")).containsExactly(REMOVAL);
    assertThat(listChanges(current, LAMBDA, "REAL")).containsExactly(TYPE_CHANGE);
  }

  private Deployment deployFirstVersion(String function, String state) throws IOException {
    PipelineSource.Draft draft = buildSource(function, state).draftFirstVersion(ShardCounts.of(2));
    draft.contents().forEach(content -> contents.put(ContentStore.computeHash(content), content));
    return draft.deployment();
  }

  private List<String> listChanges(Deployment current, String function, String state)
      throws IOException {
    List<Change> changes =
        buildSource(function, state).draftNextVersion(current, contents::get).changes();
    return changes.stream().map(change -> change.severity() + " " + change.description()).toList();
  }

  private PipelineSource buildSource(String function, String state) throws IOException {
    String name = "demo-" + jarCount++;
    PipelineJars.buildJar(
        directory.resolve(name),
        "Demo",
        SOURCE.replace("FUNCTION", function).replace("STATE", state));
    return new PipelineSource(directory.resolve(name + ".jar"), "demo", Map.of(), true);
  }
}
