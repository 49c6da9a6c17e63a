package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.redrive.RedriveHeader;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stage and an output topic may share a name. A replay goes to the one that failed. */
class RedriveTargetTest {
  private static final String NAME = "results";

  private Layout layout = Layout.EMPTY;

  private enum Failure {
    NONE,
    SELECTOR,
    STAGE,
    SINK
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replaysIntoTheSinkBehindAnAddedStage(boolean isOfSecondRelease) {
    Message deadLetter = failRecord(defineSequence(Failure.SINK), isOfSecondRelease);

    assertThat(replayDeadLetter(deadLetter, defineSequence(Failure.NONE)).outputs)
        .containsExactly("booked alice");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replaysIntoTheKeyByBehindAnAddedStage(boolean isOfSecondRelease) {
    Message deadLetter = failRecord(defineSequence(Failure.SELECTOR), isOfSecondRelease);

    assertThat(replayDeadLetter(deadLetter, defineSequence(Failure.NONE)).outputs)
        .containsExactly("booked alice");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replaysIntoTheStageIfTheSinkHasTheSameInput(boolean isOfSecondRelease) {
    Message deadLetter = failRecord(defineBranches(Failure.STAGE), isOfSecondRelease);

    assertThat(replayDeadLetter(deadLetter, defineBranches(Failure.NONE)).outputs)
        .containsExactly("booked alice");
  }

  @ParameterizedTest
  @EnumSource(names = {"SELECTOR", "SINK"})
  void distinguishesRecordsWithoutAKeyByTheStoredKind(Failure failure) {
    Message deadLetter = failRecord(defineBranches(failure), /* isOfSecondRelease= */ false);

    assertThat(replayDeadLetter(deadLetter, defineBranches(Failure.NONE)).outputs)
        .containsExactly(failure == Failure.SINK ? "alice" : "booked alice");
  }

  @Test
  void keepsAnAmbiguousDeadLetterOfAnEarlierRelease() {
    Message deadLetter =
        failRecord(defineBranches(Failure.SELECTOR), /* isOfSecondRelease= */ true);

    SingleTask task = replayDeadLetter(deadLetter, defineBranches(Failure.NONE));

    assertThat(task.outputs).isEmpty();
    assertThat(SingleTask.getHeader(task.deadLetters.getFirst(), "error"))
        .contains("whether stage 'results' or topic 'results' failed");
    assertThat(RedriveHeader.find(task.deadLetters.getFirst())).isPresent();
  }

  private static Message failRecord(Topology topology, boolean isOfSecondRelease) {
    var task = new SingleTask(topology, 0, List.of());
    task.runWords(1, "alice");
    assertThat(task.deadLetters).hasSize(1);
    return isOfSecondRelease
        ? SingleTask.toSecondReleaseForm(task.deadLetters.getFirst())
        : task.deadLetters.getFirst();
  }

  private static SingleTask replayDeadLetter(Message deadLetter, Topology topology) {
    var task = new SingleTask(topology, 0, List.of());
    task.executor.offerDeadLetters(List.of(deadLetter));
    task.runBlock(2);
    return task;
  }

  /** The sink reads the stage. The repaired version adds a filter before each of them. */
  private Topology defineSequence(Failure failure) {
    var pipeline = new Pipeline();
    Stream<String> words = SingleTask.readWords(pipeline);
    addSink(
        failure == Failure.NONE
            ? addStage(words.filter("before", _ -> true), failure).filter("after", _ -> true)
            : addStage(words, failure),
        failure);
    return finishVersion(pipeline);
  }

  private Topology defineBranches(Failure failure) {
    var pipeline = new Pipeline();
    Stream<String> words = SingleTask.readWords(pipeline);
    addSink(words, failure);
    addStage(words, failure).sinkTo("booked", Format.TEXT::toMessage);
    return finishVersion(pipeline);
  }

  private static Stream<String> addStage(Stream<String> words, Failure failure) {
    return words
        .keyBy(word -> checkWord(word, failure == Failure.SELECTOR), KeyType.STRING)
        .<String>process(
            NAME,
            (word, context) -> context.emit("booked " + checkWord(word, failure == Failure.STAGE)),
            Codecs.STRING);
  }

  private static void addSink(Stream<String> words, Failure failure) {
    words.sinkTo(NAME, word -> Format.TEXT.toMessage(checkWord(word, failure == Failure.SINK)));
  }

  private static String checkWord(String word, boolean isRejected) {
    if (isRejected) {
      throw new IllegalArgumentException(word);
    }
    return word;
  }

  private Topology finishVersion(Pipeline pipeline) {
    Topology topology =
        Topology.createSuccessor(pipeline.getStages(), true, layout, ShardCounts.of(1));
    layout = topology.layout();
    return topology;
  }
}
