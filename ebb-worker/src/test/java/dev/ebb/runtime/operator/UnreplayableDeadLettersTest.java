package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.redrive.FailedTimer;
import dev.ebb.runtime.redrive.RedriveHeader;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class UnreplayableDeadLettersTest {
  /** Its codec refuses the set's comparator. */
  record Words(TreeSet<String> sorted) {
    static final Codec<Words> CODEC = Codecs.ofRecord(Words.class);

    static Words of(String word) {
      var words = new Words(new TreeSet<>(String.CASE_INSENSITIVE_ORDER));
      words.sorted.add(word);
      return words;
    }
  }

  record WordKey(String word) {}

  @Test
  void replaysInputOfMapsWhoseOutputItsCodecRefuses() {
    var tasks = new VersionedTasks(1);
    Function<String, Consumer<Pipeline>> definitions =
        failingWord ->
            pipeline ->
                SingleTask.readWords(pipeline)
                    .keyBy(word -> word, KeyType.STRING)
                    .map("sort", Words::of, Words.CODEC)
                    .filter("pass", _ -> true)
                    .sinkTo("results", words -> formatWords(words, failingWord));
    tasks.deployVersion(definitions.apply("b"));
    tasks.sendTexts(0, "a", "b", "c");
    tasks.deployVersion(definitions.apply(""));
    tasks.deadLetters.removeIf(each -> RedriveHeader.find(each.message()).isEmpty());

    tasks.replayDeadLetters();

    assertThat(tasks.outputs).containsExactly("a", "c", "b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replaysNoInputThatHasHadAnotherEffect(boolean hasSecondReader) {
    var pipeline = new Pipeline();
    Stream<Words> sorted =
        SingleTask.readWords(pipeline)
            .flatMap(
                "sort",
                (word, context) -> {
                  context.emit(Words.of(word));
                  if (!hasSecondReader) {
                    context.emit(Words.of("other"));
                  }
                },
                Words.CODEC);
    sorted.sinkTo("results", words -> formatWords(words, "word"));
    if (hasSecondReader) {
      sorted.sinkTo("copies", words -> formatWords(words, ""));
    }
    SingleTask task = createTask(pipeline);

    task.runWords(1, "word");

    assertThat(task.outputs).hasSize(1);
    assertThat(task.deadLetters).map(RedriveHeader::find).containsExactly(Optional.empty());
  }

  @Test
  @ExpectedToFail(
      value = "The record has no encoding, and the call that emitted it has committed its state",
      withExceptions = AssertionError.class)
  void keepsRecordThatItsCodecRefusesReplayable() {
    var pipeline = new Pipeline();
    SingleTask.readWords(pipeline)
        .keyBy(word -> word, KeyType.STRING)
        .process("sort", (word, context) -> context.emit(Words.of(word)), Words.CODEC)
        .sinkTo("results", words -> formatWords(words, "word"));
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

  private static Message formatWords(Words words, String failingWord) {
    if (words.sorted.contains(failingWord)) {
      throw new IllegalStateException();
    }
    return Format.TEXT.toMessage(words.sorted.first());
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
