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
  @ExpectedToFail(
      value = "An earlier release stored only the text of a timer's key",
      withExceptions = AssertionError.class)
  void listsTimerOfEarlierReleaseAsReplayableOnlyIfItsKeyCanBeParsed() {
    var pipeline = new Pipeline();
    SingleTask.readWords(pipeline)
        .keyBy(WordKey::new, KeyType.of(Codecs.ofRecord(WordKey.class), WordKey::toString))
        .<String>process("count", (_, _) -> {}, Codecs.STRING)
        .sinkTo("results", Format.TEXT::toMessage);
    SingleTask task = createTask(pipeline);
    Message deadLetter =
        FailedTimer.create(new WordKey("word").toString(), 1)
            .message()
            .withHeader("stage", "count")
            .withHeader("error", "")
            .withHeader("stack", "");

    if (RedriveHeader.find(deadLetter).isPresent()) {
      task.executor.offerDeadLetters(List.of(deadLetter));
    }
    task.runBlock(2);

    assertThat(task.deadLetters).isEmpty();
  }

  private static SingleTask createTask(Pipeline pipeline) {
    return new SingleTask(
        Topology.createSuccessor(pipeline.getStages(), true, Layout.EMPTY, ShardCounts.of(1)),
        0,
        List.of());
  }
}
