package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.StateDescriptor;
import dev.ebb.api.state.ValueState;
import dev.ebb.runtime.keyed.StateNameBudget;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An input is COMMAND:COUNT, and its output adds the size of the map. */
class StateLimitsTest {
  private static final String TEXT = "x".repeat(100_000);
  private static final MapState.Descriptor<Integer, String> MAP =
      new MapState.Descriptor<>("map", Codecs.INT, Codecs.STRING);

  private static final class Commands implements KeyedProcessFunction<Integer, String, String> {
    @Override
    public List<StateDescriptor> listStates() {
      var states = new ArrayList<StateDescriptor>(List.of(MAP));
      for (int index = 0; index < 1000; index++) {
        states.add(createValue("a" + index));
        states.add(createValue("b" + index));
      }
      return states;
    }

    private static ValueState.Descriptor<Integer> createValue(String name) {
      return new ValueState.Descriptor<>(name, Codecs.INT, 0);
    }

    @Override
    public void process(String word, KeyedContext<Integer, String> context) {
      String[] parts = word.split(":", 2);
      for (int index = 0; index < Integer.parseInt(parts[1]); index++) {
        switch (parts[0]) {
          case "add" -> context.getState(MAP).put(index, TEXT);
          case "replace" -> context.getState(MAP).put(0, TEXT);
          case "catch" -> addIgnoringErrors(index, context);
          case "timer" -> context.setTimer(context.getTimeMs() + 1);
          default -> context.getState(createValue(parts[0] + index)).set(1);
        }
      }
      context.emit(word + " " + context.getState(MAP).size());
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<Integer, String> context) {
      process("add:300", context);
    }

    private static void addIgnoringErrors(int index, KeyedContext<Integer, String> context) {
      try {
        context.getState(MAP).put(index, TEXT);
      } catch (Throwable _) {
        // The engine must still undo the call.
      }
    }
  }

  private final StateNameBudget budget = new StateNameBudget(1 << 20);

  @ParameterizedTest
  @ValueSource(strings = {"add:300", "catch:300", "timer:1"})
  void undoesOnlyTheCallThatWritesTooMuch(String word) {
    SingleTask task = createTask();

    task.runWords(1, "add:2", word);
    task.runWords(5, "replace:300", "add:50");

    assertThat(task.outputs).startsWith("add:2 2").endsWith("replace:300 2", "add:50 50");
    assertThat(listErrors(task)).singleElement().asString().contains("written over 8 MiB");
  }

  @Test
  void undoesACallThatUsesAnUndeclaredState() {
    SingleTask task = createTask();

    task.runWords(1, "c:1", "a:1");

    assertThat(task.outputs).containsExactly("a:1 0");
    assertThat(listErrors(task))
        .singleElement()
        .asString()
        .contains("stage 'run' has not declared value state 'c0'");
  }

  @Test
  void refusesNewNamesWhileTheWorkersBudgetIsExhausted() {
    SingleTask first = createTask();
    SingleTask second = createTask();

    first.runWords(1, "a:1000");
    second.runWords(1, "a:1000", "a:200");
    first.runWords(2, "a:1000", "b:1");
    SingleTask third = createTask();
    third.runWords(1, "a:100");

    assertThat(first.outputs).containsExactly("a:1000 0", "a:1000 0");
    assertThat(listErrors(first)).singleElement().asString().contains("names of states");
    assertThat(listErrors(second)).first().asString().contains("names of states");
    assertThat(third.deadLetters).isEmpty();

    first.state.getLimits().leaveBudget();
    second.runWords(2, "b:100");
    assertThat(second.outputs).contains("b:100 0");
  }

  @Test
  void repeatsTheLoggedOutcomesWhateverTheLimits() {
    SingleTask original = createTask();
    String[] words = {"a:1000", "add:300", "b:1000"};
    original.state.getLimits().setMaxCallBytes(Long.MAX_VALUE);
    original.runWords(1, words);

    SingleTask replay = createTask();
    replay.loggedSkips = original.guard.listSkippedCalls();
    replay.runWords(1, words);

    assertThat(original.deadLetters).hasSize(1);
    assertThat(replay.outputs).isEqualTo(original.outputs);
    assertThat(replay.executor.getChecksums()).isEqualTo(original.executor.getChecksums());
  }

  private static List<String> listErrors(SingleTask task) {
    return task.deadLetters.stream().map(each -> SingleTask.getHeader(each, "error")).toList();
  }

  private SingleTask createTask() {
    var pipeline = new Pipeline();
    SingleTask.readWords(pipeline)
        .keyBy(_ -> 0, KeyType.INT)
        .process("run", new Commands(), Codecs.STRING)
        .sinkTo("out", Format.TEXT::toMessage);
    var task = new SingleTask(pipeline);
    task.state.joinBudget(budget);
    task.state.getLimits().setMaxCallBytes(8 << 20);
    return task;
  }
}
