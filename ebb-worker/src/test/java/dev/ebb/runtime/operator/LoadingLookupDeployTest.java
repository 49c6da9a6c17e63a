package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.Table;
import dev.ebb.api.codec.Codecs;
import dev.ebb.runtime.schema.Change;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lookUp that a deploy has added holds its records while its table loads. */
class LoadingLookupDeployTest {
  private final VersionedTasks tasks = new VersionedTasks(1);

  @ParameterizedTest
  @ValueSource(strings = {"", "find-renamed"})
  void removalNeedsFlagAndKeepsRecordsReplayable(String nextStages) {
    tasks.deployVersion(definePipeline(""));
    tasks.deployVersion(definePipeline("find"));
    tasks.sendTexts(0, "word");

    assertThat(
            listDescriptions(
                tasks.deployVersion(definePipeline(nextStages)), Change.Severity.LOSSY))
        .anyMatch(text -> text.startsWith("stage 'find' is removed, so the records that await"));

    tasks.deployVersion(definePipeline("find"));
    tasks.replayDeadLetters();
    tasks.sendTexts(0);
    assertThat(tasks.outputs).containsExactly("word");
  }

  @Test
  void renamesLookUpOfFirstVersionWithoutFlag() {
    tasks.deployVersion(definePipeline("find"));

    assertThat(tasks.deployVersion(definePipeline("find-renamed")))
        .map(Change::severity)
        .containsOnly(Change.Severity.COMPATIBLE);
  }

  @Test
  void refusesStageThatMovesAcrossIt() {
    tasks.deployVersion(definePipeline("pass"));
    tasks.deployVersion(definePipeline("pass find"));

    assertThat(
            listDescriptions(
                tasks.deployVersion(definePipeline("find pass")), Change.Severity.INCOMPATIBLE))
        .anyMatch(text -> text.contains("moves across stage 'find'"));
  }

  private static List<String> listDescriptions(List<Change> changes, Change.Severity severity) {
    return changes.stream()
        .filter(change -> change.severity() == severity)
        .map(Change::description)
        .toList();
  }

  private static Consumer<Pipeline> definePipeline(String stageNames) {
    return pipeline -> {
      Stream<String> words = SingleTask.readWords(pipeline);
      Table<Map<String, String>> table =
          pipeline
              .readFrom("rows")
              .keyBy(Format.TEXT::readValue, KeyType.STRING)
              .toTable("table", Format.TEXT::readValue, Codecs.STRING);
      for (String name : stageNames.split(" ")) {
        if (name.startsWith("find")) {
          words =
              words.lookUp(name, table, (word, _, context) -> context.emit(word), Codecs.STRING);
        } else if (!name.isEmpty()) {
          words = words.filter(name, _ -> true);
        }
      }
      words.sinkTo("out", Format.TEXT::toMessage);
    };
  }
}
