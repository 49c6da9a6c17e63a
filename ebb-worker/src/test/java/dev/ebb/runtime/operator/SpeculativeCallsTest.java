package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;
import dev.ebb.runtime.call.CallGuard;
import dev.ebb.runtime.graph.Speculation;
import dev.ebb.state.StateUnavailableException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpeculativeCallsTest {
  private final List<CallGuard.Position> positions = new ArrayList<>();
  private SingleTask task;

  /** The watchdog would add up the times of calls with one position. */
  @Test
  void givesEachCallAfterAStalledReadItsOwnPosition() {
    var pipeline = new Pipeline();
    SingleTask.readWords(pipeline)
        .keyBy(word -> word, KeyType.STRING)
        .map("read", this::stallFirstCall, Codecs.STRING)
        .sinkTo("out", Format.TEXT::toMessage);
    task = new SingleTask(pipeline);

    assertThatThrownBy(() -> task.runWords(1, "a", "b", "c", "d"))
        .isSameAs(StateUnavailableException.READS_PENDING);

    assertThat(positions).hasSize(4).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(strings = {"error", "heap", "emit"})
  void blamesNoRecordForACallThatFailsAheadOfItsState(String failure) {
    var isOpen = new ValueState.Descriptor<>("is-open", Codecs.BOOLEAN, false);
    var calls = new ArrayList<String>();
    var pipeline = new Pipeline();
    SingleTask.readWords(pipeline)
        .keyBy(_ -> "contract", KeyType.STRING)
        .<String>process(
            "bill",
            (word, context) -> {
              calls.add(word);
              if (word.equals("cold") && Collections.frequency(calls, word) == 1) {
                throw StateUnavailableException.READS_PENDING;
              } else if (word.equals("open")) {
                context.getState(isOpen).set(true);
              } else if (word.equals("use") && !context.getState(isOpen).get()) {
                failCall(failure, context);
              }
              context.emit(word);
            },
            Codecs.STRING)
        .sinkTo("out", Format.TEXT::toMessage);
    task = new SingleTask(pipeline);
    String[] words = {"first", "cold", "open", "use", "last"};

    assertThatThrownBy(() -> task.runWords(1, words))
        .isSameAs(StateUnavailableException.READS_PENDING);
    assertThat(task.executor.getTopology().graph().mayReadAhead()).isFalse();
    task.executor.drain(() -> false);
    task.executor.finishBlock();

    assertThat(task.outputs).containsExactly(words);
    assertThat(task.deadLetters).isEmpty();
  }

  @Test
  void makesNoRealCallAfterAnAbandonedOneThatCatchesItsError() {
    var pipeline = new Pipeline();
    SingleTask.readWords(pipeline)
        .keyBy(word -> word, KeyType.STRING)
        .map(
            "read",
            word -> {
              stallFirstCall(word);
              Speculation.abandonAll();
              return catchThrowable(Speculation::checkLoop).toString();
            },
            Codecs.STRING)
        .sinkTo("out", Format.TEXT::toMessage);
    task = new SingleTask(pipeline);

    assertThatThrownBy(() -> task.runWords(1, "a", "b"))
        .isInstanceOf(Speculation.AbandonedError.class);
  }

  private static void failCall(String failure, KeyedContext<String, String> context) {
    while (failure.equals("emit")) {
      context.emit("x".repeat(100_000));
    }
    Error error = failure.equals("heap") ? new OutOfMemoryError() : new Error("not open");
    // This class is in a package of the engine.
    error.setStackTrace(new StackTraceElement[] {new StackTraceElement("Bill", "use", null, 1)});
    throw error;
  }

  private String stallFirstCall(String word) {
    positions.add(task.guard.getPosition());
    if (positions.size() == 1) {
      throw StateUnavailableException.READS_PENDING;
    }
    return word;
  }
}
