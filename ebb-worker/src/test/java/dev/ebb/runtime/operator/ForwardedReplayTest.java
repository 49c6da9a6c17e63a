package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;
import dev.ebb.cluster.TaskId;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A dead letter can be in another task than its key, as after a restore by release 0.4.0. */
class ForwardedReplayTest {
  private static final ValueState.Descriptor<Boolean> IS_KNOWN =
      new ValueState.Descriptor<>("known", Codecs.BOOLEAN, false);

  /** Marks a key at its first record, and reports that mark for the second or for a timer. */
  private record Reporter(boolean usesTimer, boolean isFixed)
      implements KeyedProcessFunction<String, String, String> {
    @Override
    public void process(String word, KeyedContext<String, String> context) {
      if (!context.getState(IS_KNOWN).get()) {
        context.getState(IS_KNOWN).set(true);
      } else if (usesTimer) {
        context.setTimer(0);
      } else {
        onTimer(0, context);
      }
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<String, String> context) {
      if (!isFixed) {
        throw new IllegalStateException();
      }
      context.emit(context.getKey() + " " + context.getState(IS_KNOWN).get());
    }
  }

  private final VersionedTasks tasks = new VersionedTasks(3);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replaysInTaskThatOwnsKey(boolean usesTimer) {
    tasks.deployVersion(definePipeline(new Reporter(usesTimer, /* isFixed= */ false)));
    tasks.sendTexts(0, "a", "a");
    tasks.deliverHandoffs();
    tasks.deployVersion(definePipeline(new Reporter(usesTimer, /* isFixed= */ true)));
    tasks.deadLetters.replaceAll(
        each ->
            new VersionedTasks.DeadLetter(
                new TaskId(each.task().chain(), (each.task().shard() + 1) % 3), each.message()));

    tasks.replayDeadLetters();

    assertThat(tasks.outputs).containsExactly("a true");
  }

  private static Consumer<Pipeline> definePipeline(Reporter reporter) {
    return pipeline ->
        SingleTask.readWords(pipeline)
            .keyBy(word -> word, KeyType.STRING)
            .filter("pass", _ -> true)
            .startNewChain()
            .filter("pass-again", _ -> true)
            .process("report", reporter, Codecs.STRING)
            .sinkTo("out", Format.TEXT::toMessage);
  }
}
