package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.redrive.RedriveHeader;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A record that a deploy has left without a stage is replayed by a version that has one again. */
class OrphanReplayTest {
  private static final String[] WORDS = {"a", "b", "c", "d", "e", "f"};

  private final VersionedTasks tasks = new VersionedTasks(3);

  @ParameterizedTest
  @ValueSource(strings = {"unkeyed", "selected key", "sent key"})
  void replaysHandoffOfRemovedLink(String linkKind) {
    Consumer<Pipeline> first =
        pipeline -> {
          Stream<String> words = readWords(pipeline, linkKind);
          words.sinkTo("kept", _ -> Format.TEXT.toMessage("kept"));
          Stream<String> sent = words.startNewChain();
          (linkKind.equals("selected key") ? sent.keyBy(word -> word, KeyType.STRING) : sent)
              .sinkTo("out", Format.TEXT::toMessage);
        };
    tasks.deployVersion(first);
    tasks.sendTexts(0, WORDS);
    tasks.deployVersion(
        pipeline ->
            readWords(pipeline, linkKind).sinkTo("kept", _ -> Format.TEXT.toMessage("kept")));
    tasks.deliverHandoffs();
    int orphanCount = tasks.deadLetters.size();
    tasks.outputs.clear();

    verifyReplayAfterReturn(first);

    assertThat(tasks.outputs).hasSize(orphanCount).doesNotHaveDuplicates().isSubsetOf(WORDS);
  }

  @Test
  void replaysMessageOfRemovedInputTopic() {
    Consumer<Pipeline> second =
        pipeline -> SingleTask.readWords(pipeline).sinkTo("out", Format.TEXT::toMessage);
    Consumer<Pipeline> first =
        second.andThen(pipeline -> pipeline.readFrom("more").sinkTo("copies", message -> message));
    tasks.deployVersion(first);
    tasks.deployVersion(second);
    tasks.sendTexts(1, WORDS);

    verifyReplayAfterReturn(first);

    assertThat(tasks.outputs).containsExactly(WORDS);
  }

  @Test
  void replaysGroupOfRemovedCombiningStage() {
    Consumer<Pipeline> first =
        pipeline ->
            SingleTask.readWords(pipeline)
                .combine("merge", _ -> 0, String::concat, Duration.ofHours(1))
                .sinkTo("out", Format.TEXT::toMessage);
    tasks.deployVersion(first);
    tasks.sendTexts(0, WORDS);
    tasks.deployVersion(
        pipeline -> SingleTask.readWords(pipeline).sinkTo("out", Format.TEXT::toMessage));

    verifyReplayAfterReturn(first);
    tasks.timeMs += Duration.ofHours(1).toMillis();
    tasks.sendTexts(0);

    assertThat(tasks.outputs).containsExactly("abcdef");
  }

  @Test
  void addsHeaderAndChecksum() {
    tasks.deployVersion(
        pipeline ->
            SingleTask.readWords(pipeline).startNewChain().sinkTo("out", Format.TEXT::toMessage));
    tasks.sendTexts(0, "a");
    tasks.deployVersion(
        pipeline -> SingleTask.readWords(pipeline).sinkTo("other", Format.TEXT::toMessage));
    ChainExecutor receiver = tasks.executors.get(new TaskId(1, 0));
    int stageCount = receiver.getChecksums().length;

    tasks.deliverHandoffs();

    assertThat(RedriveHeader.find(tasks.deadLetters.getFirst().message())).isPresent();
    assertThat(receiver.getChecksums()).hasSize(stageCount + 1);
  }

  @Test
  void checksumShowsNumberOfFailedReplays() {
    tasks.deployVersion(
        pipeline ->
            SingleTask.readWords(pipeline)
                .sinkTo("out", word -> Format.TEXT.toMessage("" + Integer.parseInt(word))));
    tasks.sendTexts(0, "a", "b", "c");
    tasks.deployVersion(
        pipeline -> SingleTask.readWords(pipeline).sinkTo("other", Format.TEXT::toMessage));
    var deadLetters = tasks.deadLetters.stream().map(VersionedTasks.DeadLetter::message).toList();
    var task = new TaskId(0, 0);

    tasks.runBlock(task, executor -> executor.offerDeadLetters(deadLetters.subList(0, 1)));
    int[] checksums = tasks.executors.get(task).getChecksums();
    tasks.runBlock(task, executor -> executor.offerDeadLetters(deadLetters.subList(1, 3)));

    assertThat(tasks.executors.get(task).getChecksums()).isNotEqualTo(checksums);
  }

  private static Stream<String> readWords(Pipeline pipeline, String linkKind) {
    Stream<String> words = SingleTask.readWords(pipeline);
    return linkKind.equals("sent key")
        ? words.keyBy(word -> word, KeyType.STRING).filter("pass", _ -> true)
        : words;
  }

  /** A replay before the return must keep the records replayable. */
  private void verifyReplayAfterReturn(Consumer<Pipeline> definition) {
    assertThat(listReplayableFlags()).containsOnly(false);
    tasks.replayDeadLetters();
    tasks.deployVersion(definition);
    assertThat(listReplayableFlags()).containsOnly(true);
    tasks.replayDeadLetters();
    assertThat(tasks.deadLetters).isEmpty();
  }

  private List<Boolean> listReplayableFlags() {
    var targets = ReplayTargets.of(tasks.layout);
    return tasks.deadLetters.stream().map(each -> targets.canReplay(each.message())).toList();
  }
}
