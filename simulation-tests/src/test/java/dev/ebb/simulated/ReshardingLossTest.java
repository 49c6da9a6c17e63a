package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of the shard count keeps the state that no current code can read, or else fails. */
class ReshardingLossTest extends RestoreFixture {
  private static final int KEY_COUNT = 20;
  private static final int NEW_SHARD_COUNT = 3;

  private interface Before {
    enum Color {
      RED,
      BLUE
    }

    record Key(Color color, long number) {}
  }

  private interface After {
    enum Color {
      RED
    }

    record Key(Color color, long number) {}
  }

  record TaggedKey(Set<Long> tags) {}

  private boolean isFirstVersionBroken;

  @Test
  void keepsTheStateOfRemovedStages() throws Exception {
    backUpAfterDeploy(ReshardingLossTest::createStatelessPipeline);

    verifyCountsAfterRollback(KEY_COUNT);
  }

  @Test
  void keepsTheStateOfKeysWithARemovedVariant() throws Exception {
    backUpAfterDeploy(ReshardingLossTest::createRedPipeline);

    verifyCountsAfterRollback(KEY_COUNT);
  }

  @Test
  void dropsKeysThatNoVersionDecodesOnlyIfAllowed() throws Exception {
    backUpAfterDeploy(ReshardingLossTest::createRedPipeline);
    isFirstVersionBroken = true;

    assertThatThrownBy(() -> restoreCluster(NEW_SHARD_COUNT, Duration.ZERO))
        .hasMessageContainingAll(KEY_COUNT / 2 + " state entries", "[count]", "--allow-loss");

    isLossAllowed = true;
    verifyCountsAfterRollback(KEY_COUNT / 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void refusesKeysThatDecodeToAnotherTextForm(int shardCount) throws Exception {
    startCluster(
        createCountingPipeline(
            number -> new TaggedKey(new TreeSet<>(List.of(number, -1L, 64L))),
            KeyType.of(Codecs.ofFields(TaggedKey.class), Object::toString)),
        shardCount);
    sendNumbers(0, LongStream.range(0, KEY_COUNT));
    writeBackup();

    assertThatThrownBy(() -> restoreCluster(NEW_SHARD_COUNT, Duration.ZERO))
        .hasMessageContainingAll("[count]", "text form");
  }

  private void backUpAfterDeploy(Supplier<Pipeline> definition) throws Exception {
    startCluster(createFirstPipeline());
    sendNumbers(0, LongStream.range(0, KEY_COUNT));
    deployPipeline(definition);
    writeBackup();
  }

  private void verifyCountsAfterRollback(int expectedKeptCount) throws Exception {
    restoreCluster(NEW_SHARD_COUNT, Duration.ZERO);
    isFirstVersionBroken = false;
    deployPipeline(this::createFirstPipeline);
    sendNumbers(0, LongStream.range(0, KEY_COUNT));
    cluster.getSimulation().runFor(Duration.ofSeconds(2));

    assertThat(consumer.listReceived("counts", 0)).hasSize(2 * KEY_COUNT);
    assertThat(consumer.listReceived("counts", 2)).hasSize(expectedKeptCount).containsOnly(2L);
  }

  private Pipeline createFirstPipeline() {
    return createCountingPipeline(
        number -> new Before.Key(number % 2 == 0 ? Before.Color.RED : Before.Color.BLUE, number),
        KeyType.of(Codecs.ofRecord(Before.Key.class), this::formatKey));
  }

  private String formatKey(Before.Key key) {
    if (isFirstVersionBroken) {
      throw new IllegalStateException("the first version no longer works");
    }
    return key.toString();
  }

  private static Pipeline createRedPipeline() {
    return createCountingPipeline(
        number -> new After.Key(After.Color.RED, number),
        KeyType.of(Codecs.ofRecord(After.Key.class), After.Key::toString));
  }

  private static Pipeline createStatelessPipeline() {
    var pipeline = new Pipeline();
    readNumbers(pipeline).sinkTo("copies", NumberClient::toMessage);
    return pipeline;
  }
}
