package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.runtime.graph.Topology;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class UnreplayableDeadLettersTest {
  record Words(TreeSet<String> sorted) {}

  record WordKey(String word) {}

  @Test
  @ExpectedToFail(
      value = "Within a chain no codec sees a record until a later stage has failed on it",
      withExceptions = AssertionError.class)
  void keepsRecordThatItsCodecRefusesReplayable() {
    var pipeline = new Pipeline();
    SingleTask.readWords(pipeline)
        .map(
            "sort",
            _ -> new Words(new TreeSet<>(String.CASE_INSENSITIVE_ORDER)),
            Codecs.ofRecord(Words.class))
        .map("first", words -> words.sorted().first(), Codecs.STRING)
        .sinkTo("results", Format.TEXT::toMessage);
    SingleTask task = createTask(pipeline);

    task.runWords(1, "word");

    assertThat(RedriveHeader.find(task.deadLetters.getFirst())).isPresent();
  }

  @Test
  void listsTimerOfEarlierReleaseAsReplayableOnlyIfItsKeyCanBeParsed() {
    assertThat(
            isTimerReplayable(
                WordKey::new, KeyType.of(Codecs.ofRecord(WordKey.class), WordKey::word)))
        .isFalse();
    assertThat(isTimerReplayable(String::length, KeyType.of(Codecs.INT, key -> "user-" + key)))
        .isFalse();
    assertThat(isTimerReplayable(String::length, KeyType.INT)).isTrue();
    assertThat(isTimerReplayable(word -> word, KeyType.STRING)).isTrue();
  }

  @Test
  void firesNoTimerOfEarlierReleaseUnderItsKeysText() {
    KeyType<String> keyType = KeyType.of(Codecs.STRING, key -> "user-" + key);
    SingleTask task = createKeyedTask(word -> word, keyType);

    task.executor.offerDeadLetters(List.of(createEarlierTimer(keyType.formatKey("word"))));
    task.runBlock(2);

    assertThat(task.deadLetters).hasSize(1);
  }

  /** Also checks that the listing agrees with the replay. */
  private static <K> boolean isTimerReplayable(Function<String, K> selector, KeyType<K> keyType) {
    SingleTask task = createKeyedTask(selector, keyType);
    Message deadLetter = createEarlierTimer(keyType.formatKey(selector.apply("word")));
    task.executor.offerDeadLetters(List.of(deadLetter));
    task.runBlock(2);
    boolean isReplayable =
        ReplayTargets.of(task.executor.getTopology().layout()).canReplay(deadLetter);
    assertThat(task.deadLetters.isEmpty()).isEqualTo(isReplayable);
    return isReplayable;
  }

  private static Message createEarlierTimer(String keyText) {
    return FailedTimer.create(keyText, 1)
        .message()
        .withHeader("stage", "count")
        .withHeader("error", "")
        .withHeader("stack", "");
  }

  private static <K> SingleTask createKeyedTask(Function<String, K> selector, KeyType<K> keyType) {
    var pipeline = new Pipeline();
    SingleTask.readWords(pipeline)
        .keyBy(selector, keyType)
        .<String>process("count", (_, _) -> {}, Codecs.STRING)
        .sinkTo("results", Format.TEXT::toMessage);
    return createTask(pipeline);
  }

  private static SingleTask createTask(Pipeline pipeline) {
    return new SingleTask(
        Topology.createSuccessor(pipeline.getStages(), true, Layout.EMPTY, ShardCounts.of(1)),
        0,
        List.of());
  }
}
