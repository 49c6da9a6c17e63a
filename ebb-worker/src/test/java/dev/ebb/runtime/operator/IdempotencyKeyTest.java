package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.compat.ReplayRules;
import dev.ebb.api.compat.Revision;
import dev.ebb.api.state.ValueState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Two runs stand for a cluster and its restored copy, which admit the same handoffs otherwise. */
class IdempotencyKeyTest {
  private static final ValueState.Descriptor<String> LAST_WORD =
      new ValueState.Descriptor<>("last", Codecs.STRING, "");

  @Test
  void givesEqualRecordsAndTheirCopiesDistinctKeysInAnyOrder() throws Exception {
    Function<KeyedStream<Integer, String>, Stream<String>> copier =
        words -> {
          var copies =
              words.<String>flatMap(
                  "repeat",
                  (word, context) -> {
                    context.emit(word);
                    context.emit(word);
                  },
                  Codecs.STRING);
          return copies.union(copies);
        };

    List<String> calls = listCalls(copier, Revision.V5, /* isReordered= */ false, "a", "a", "b");

    assertThat(calls).hasSize(12).doesNotHaveDuplicates();
    assertThat(listCalls(copier, Revision.V5, /* isReordered= */ true, "a", "a", "b"))
        .hasSameElementsAs(calls);
  }

  @Test
  void givesAnotherKeyToAnotherOutputOfKeyedStage() throws Exception {
    Function<KeyedStream<Integer, String>, Stream<String>> joiner =
        words ->
            words.process(
                "join",
                (word, context) -> {
                  context.emit(context.getState(LAST_WORD).get() + word);
                  context.getState(LAST_WORD).set(word);
                },
                Codecs.STRING);

    var calls = new ArrayList<>(listCalls(joiner, Revision.V5, /* isReordered= */ false, "a", "b"));
    calls.addAll(listCalls(joiner, Revision.V5, /* isReordered= */ true, "a", "b"));

    assertThat(calls).map(call -> call.split(" ")[1]).hasSize(4).doesNotHaveDuplicates();
  }

  @Test
  void namesAdmittingBlockAtLevelFour() throws Exception {
    assertThat(ReplayRules.HANDOFFS_WITHOUT_ORIGIN.isActiveIn(Revision.V4)).isTrue();
    assertThat(
            listCalls(
                words -> words.filter("pass", _ -> true),
                Revision.V4,
                /* isReordered= */ false,
                "a"))
        .singleElement()
        .asString()
        .matches("a call-\\d+-0-\\d+-0");
  }

  /** Returns each call's record and idempotency key. */
  private static List<String> listCalls(
      Function<KeyedStream<Integer, String>, Stream<String>> stages,
      Revision revision,
      boolean isReordered,
      String... words)
      throws Exception {
    var calls = new ArrayList<String>();
    var tasks = new VersionedTasks(1);
    tasks.revision = revision;
    tasks.deployVersion(
        pipeline ->
            stages
                .apply(SingleTask.readWords(pipeline).startNewChain().keyBy(_ -> 0, KeyType.INT))
                .keyBy(_ -> 0L, KeyType.LONG)
                .mapAsync(
                    "call",
                    (word, idempotencyKey) -> {
                      calls.add(word + " " + idempotencyKey);
                      return new CompletableFuture<String>();
                    },
                    Duration.ofHours(1),
                    100,
                    Codecs.STRING)
                .sinkTo("out", Format.TEXT::toMessage));
    tasks.sendTexts(0, words);
    if (isReordered) {
      tasks.handoffs.add(tasks.handoffs.remove());
    }
    tasks.deliverHandoffs();
    for (ChainExecutor executor : tasks.executors.values()) {
      for (CallQueue queue : executor.findCallQueues()) {
        for (long index = queue.getFirstIndex(); index < queue.getEndIndex(); index++) {
          queue.findRequest(index).starter().call();
        }
      }
    }
    return calls;
  }
}
