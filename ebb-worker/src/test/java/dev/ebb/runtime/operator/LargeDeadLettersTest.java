package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.redrive.LargeDeadLetters;
import dev.ebb.runtime.redrive.RedriveHeader;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A record that exceeds a dead letter's size stays in the store until it is resolved. */
class LargeDeadLettersTest {
  private static final int RECORD_LENGTH = 33 << 20;
  private static final TaskId TASK = new TaskId(0, 0);

  private final VersionedTasks tasks = new VersionedTasks(1);

  @Test
  void replaysWholeRecordOnceAfterFailedReplay() {
    failRecord();
    tasks.replayDeadLetters();
    var deadLetter = tasks.deadLetters.getFirst();
    tasks.deployVersion(definePipeline(/* isFixed= */ true));
    assertThat(ReplayTargets.of(tasks.layout).canReplay(deadLetter.message())).isTrue();

    tasks.deadLetters.add(deadLetter);
    tasks.replayDeadLetters();

    assertThat(tasks.outputs).containsExactly("word " + RECORD_LENGTH);
    assertThat(tasks.deadLetters).isEmpty();
    assertThat(isStored(deadLetter.message())).isFalse();
  }

  @Test
  void deletesDiscardedRecord() {
    Message excerpt = failRecord();
    assertThat(isStored(excerpt)).isTrue();

    tasks.runBlock(TASK, executor -> executor.offerDiscards(List.of(RedriveHeader.Id.of(excerpt))));

    assertThat(isStored(excerpt)).isFalse();
  }

  private Message failRecord() {
    tasks.deployVersion(definePipeline(/* isFixed= */ false));
    tasks.sendTexts(0, "word");
    return tasks.deadLetters.getFirst().message();
  }

  private boolean isStored(Message excerpt) {
    return new LargeDeadLetters(tasks.states.get(TASK))
            .expandExcerpt(excerpt, RedriveHeader.Id.of(excerpt))
            .value()
            .length()
        > RECORD_LENGTH;
  }

  private static Consumer<Pipeline> definePipeline(boolean isFixed) {
    return pipeline ->
        SingleTask.readWords(pipeline)
            .keyBy(word -> word, KeyType.STRING)
            .map("expand", _ -> "x".repeat(RECORD_LENGTH), Codecs.STRING)
            .<String>process(
                "measure",
                (text, context) -> {
                  if (!isFixed) {
                    throw new IllegalStateException();
                  }
                  context.emit(context.getKey() + " " + text.length());
                },
                Codecs.STRING)
            .sinkTo("out", Format.TEXT::toMessage);
  }
}
