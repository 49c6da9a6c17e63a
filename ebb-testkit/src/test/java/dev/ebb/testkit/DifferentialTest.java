package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Pipeline;
import dev.ebb.cluster.TaskId;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The same blocks give the same outputs and state, whatever misses the cache, yields, restarts or
 * is replayed from its logged effects. The system property {@code ebb.differential.seeds} sets the
 * number of seeds.
 */
class DifferentialTest {
  private static final int SHARD_COUNT = 3;
  private static final int ROUND_COUNT = 8;

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void givesSameResultsDespiteFaults(long seed) {
    ManualCluster expected = runPipeline(seed, null);
    ManualCluster actual = runPipeline(seed, new Random(seed));

    assertThat(actual.changelogReplayCount).isPositive();
    assertThat(actual.blockSummaries).isEqualTo(expected.blockSummaries);
    assertThat(actual.getTextsByTopic()).isEqualTo(expected.getTextsByTopic());
    assertThat(actual.getStateEntryCount()).isEqualTo(expected.getStateEntryCount());
    assertThat(expected.getTexts("counts")).isNotEmpty();
    assertThat(expected.getTexts(Pipeline.DEAD_LETTER_TOPIC)).isEmpty();
    expected
        .getTextsByTopic()
        .forEach(
            (topic, texts) -> {
              if (topic.startsWith(RandomPipeline.TIMER_TOPIC)) {
                assertThat(Collections.frequency(texts, "end"))
                    .as("the timers that ended in %s", topic)
                    .isEqualTo(Collections.frequency(texts, "set"));
              }
            });
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("ebb.differential.seeds", 20));
  }

  private static ManualCluster runPipeline(long seed, @Nullable RandomGenerator faults) {
    var cluster =
        new ManualCluster(SHARD_COUNT, pipeline -> RandomPipeline.defineStages(pipeline, seed));
    cluster.faults = faults;
    var random = new Random(seed);
    for (int round = 1; round <= ROUND_COUNT; round++) {
      long startMs = 1000 + 200L * round;
      List<String> times =
          random
              .longs(random.nextInt(round == 2 ? 400 : 60), startMs, startMs + 230)
              .mapToObj(Long::toString)
              .toList();
      cluster.sendTexts(new TaskId(0, random.nextInt(SHARD_COUNT)), times);
      cluster.runRound();
      cluster.timeMs += random.nextInt(random.nextInt(4) == 0 ? 2000 : 300);
    }
    for (int round = 0; round < 30; round++) {
      cluster.sendTexts(new TaskId(0, round % SHARD_COUNT), List.of("-100000"));
      cluster.runRound();
      cluster.timeMs += 1000;
    }
    return cluster;
  }
}
