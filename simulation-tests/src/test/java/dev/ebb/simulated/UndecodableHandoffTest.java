package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.worker.topic.RedriveBatch;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A record that its codec rejects after a handoff can be replayed once the codec is repaired. */
class UndecodableHandoffTest extends RestoreFixture {
  private static final int NUMBER_COUNT = 20;
  private static final int NEW_SHARD_COUNT = 3;

  private record NumberCodec(boolean isFaulty) implements Codec<Long> {
    @Override
    public void encode(Long number, Encoder encoder) {
      Codecs.LONG.encode(number, encoder);
    }

    @Override
    public Long decode(Decoder decoder) {
      long number = Codecs.LONG.decode(decoder);
      if (isFaulty && number % 2 == 0) {
        throw new IllegalStateException("a faulty decoder");
      }
      return number;
    }
  }

  @ParameterizedTest(name = "selectsNewKey={0}")
  @ValueSource(booleans = {true, false})
  void replaysItAfterAResharding(boolean selectsNewKey) throws Exception {
    startCluster(createPipeline(selectsNewKey, new NumberCodec(/* isFaulty= */ true)));
    sendNumbers(0, LongStream.range(0, NUMBER_COUNT));
    writeBackup();
    restoreCluster(NEW_SHARD_COUNT, Duration.ZERO);
    assertThat(consumer.listReceived("copies", 0)).hasSize(NUMBER_COUNT / 2);

    deployPipeline(() -> createPipeline(selectsNewKey, new NumberCodec(/* isFaulty= */ false)));
    int partitionCount = cluster.readMetadata().getDeployment().listTasks().size();
    for (int partition = 0; partition < partitionCount; partition++) {
      sendCommand(partition, new RedriveBatch(readDeadLetters(partition)));
    }
    cluster.getSimulation().runFor(Duration.ofSeconds(3));

    assertThat(consumer.listReceived("copies", 0))
        .containsExactlyInAnyOrderElementsOf(LongStream.range(0, NUMBER_COUNT).boxed().toList());
  }

  private static Pipeline createPipeline(boolean selectsNewKey, NumberCodec codec) {
    var pipeline = new Pipeline();
    var sent =
        readNumbers(pipeline)
            .keyBy(number -> number, KeyType.LONG)
            .map("send", number -> number, codec);
    (selectsNewKey ? sent.keyBy(number -> number % 7, KeyType.LONG) : sent.startNewChain())
        .map("receive", number -> number, Codecs.LONG)
        .sinkTo("copies", NumberClient::toMessage);
    return pipeline;
  }
}
