package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.runtime.call.KeySamples;
import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeySamplesTest {
  private final Pipeline pipeline = new Pipeline();
  private final Stream<String> words = SingleTask.readWords(pipeline);

  @Test
  void estimatesAKeysRecordsFromFewSamples() {
    words.keyBy(word -> word, KeyType.STRING).sinkTo("results", Format.TEXT::toMessage);
    var task = new SingleTask(pipeline);
    String[] batch =
        IntStream.range(0, 4000)
            .mapToObj(index -> index % 4 == 0 ? "hot" : "w" + index)
            .toArray(String[]::new);
    var samples = new ArrayList<KeySamples.CountSample>();

    for (int second = 1; second <= 30; second++) {
      task.runWords(second, batch);
      task.guard.getKeySamples().drain(samples::add, _ -> {});
    }

    assertThat(samples).hasSizeLessThan(1200);
    assertThat(
            samples.stream()
                .filter(sample -> sample.key().equals("hot"))
                .mapToLong(KeySamples.CountSample::weight)
                .sum())
        .isCloseTo(30_000, withinPercentage(20));
  }

  @Test
  void samplesTheKeyOfTheCallInProgress() {
    var tasks = new ArrayList<SingleTask>();
    words
        .keyBy(word -> word, KeyType.STRING)
        .sinkTo(
            "results",
            word -> {
              if (word.equals("slow")) {
                tasks.getFirst().guard.sampleCall();
              }
              return Format.TEXT.toMessage(word);
            });
    tasks.add(new SingleTask(pipeline));
    var keys = new ArrayList<Object>();

    tasks.getFirst().runWords(1, "first", "slow", "last");

    tasks.getFirst().guard.getKeySamples().drain(_ -> {}, keys::add);
    assertThat(keys).containsExactly("slow");
  }
}
