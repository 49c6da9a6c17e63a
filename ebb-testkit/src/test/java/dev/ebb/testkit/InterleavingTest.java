package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class InterleavingTest {
  private static final List<Integer> NUMBERS = IntStream.range(0, 40).boxed().toList();

  @Test
  void reordersOnlyTheRecordsOfDifferentChannels() {
    List<List<Integer>> orders =
        LongStream.range(0, 5).mapToObj(InterleavingTest::runSeed).toList();

    assertThat(orders).doesNotHaveDuplicates();
    for (List<Integer> order : orders) {
      assertThat(order).containsExactlyInAnyOrderElementsOf(NUMBERS);
      for (int key : List.of(0, 1, 2, 3)) {
        assertThat(order.stream().filter(number -> number % 4 == key)).isSorted();
      }
    }
  }

  @Test
  void repeatsTheOrderOfASeed() {
    assertThat(runSeed(7)).isEqualTo(runSeed(7));
  }

  @Test
  void failsTheTestOnceAnExceptionStopsATask() {
    try (TestDriver driver =
        TestDriver.startStages(
            pipeline -> {
              pipeline.stopOnException();
              defineStages(pipeline);
            })) {
      assertThatThrownBy(() -> driver.sendText("in", "x"))
          .isInstanceOf(AssertionError.class)
          .hasMessageContaining("a task has stopped")
          .hasMessageContaining("NumberFormatException");
    }
  }

  private static List<Integer> runSeed(long seed) {
    try (TestDriver driver =
        TestDriver.configureStages(InterleavingTest::defineStages)
            .setShardCount(4)
            .setInterleavingSeed(seed)
            .start()) {
      driver.sendConcurrently(() -> NUMBERS.forEach(number -> driver.sendText("in", "" + number)));
      return driver.takeTexts("out").stream().map(Integer::valueOf).toList();
    }
  }

  private static void defineStages(Pipeline pipeline) {
    pipeline
        .readFrom("in")
        .map("parse", message -> Integer.valueOf(Format.TEXT.readValue(message)), Codecs.INT)
        .keyBy(number -> number % 4, KeyType.INT)
        .filter("forward", _ -> true)
        .keyBy(_ -> 0, KeyType.INT)
        .sinkTo("out", number -> Format.TEXT.toMessage("" + number));
  }
}
