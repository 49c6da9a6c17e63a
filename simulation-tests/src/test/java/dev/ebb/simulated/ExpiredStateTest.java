package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Expired state leaves the store of a task that gets no further record. */
class ExpiredStateTest extends RestoreFixture {
  private static final Duration TTL = Duration.ofMinutes(2);
  private static final int KEY_COUNT = 4;
  private static final int RECORD_COUNT = 200;
  private static final byte[] CONTENT = new byte[5000];

  private static final ValueState.Descriptor<Bytes> VALUE =
      new ValueState.Descriptor<>("value", Codecs.BYTES, Bytes.EMPTY).withTtl(TTL);
  private static final MapState.Descriptor<Long, Bytes> MAP =
      new MapState.Descriptor<>("map", Codecs.LONG, Codecs.BYTES).withTtl(TTL);
  private static final ListState.Descriptor<Bytes> LIST =
      new ListState.Descriptor<>("list", Codecs.BYTES).withTtl(TTL);
  private static final BlobState.Descriptor<Long> BLOBS =
      new BlobState.Descriptor<>("blobs", Codecs.LONG).withTtl(TTL);

  @ParameterizedTest(name = "{0} shards")
  @ValueSource(ints = {2, 3})
  void restoredTaskFreesItsExpiredState(int shardCount) throws Exception {
    var pipeline = new Pipeline();
    readNumbers(pipeline)
        .keyBy(number -> number % KEY_COUNT, KeyType.LONG)
        .process("write", ExpiredStateTest::writeStates, Codecs.LONG)
        .sinkTo("sizes", NumberClient::toMessage);
    startCluster(pipeline);
    sendNumbers(0, LongStream.range(0, RECORD_COUNT));
    writeBackup();
    restoreCluster(shardCount, Duration.ZERO);
    sendNumbers(0, LongStream.of(RECORD_COUNT));
    cluster.getSimulation().runFor(Duration.ofSeconds(20));
    assertThat(consumer.listReceived("sizes", 0))
        .containsExactly(2L * (RECORD_COUNT / KEY_COUNT + 1));
    assertThat(getStateBytes()).isGreaterThan(3L * RECORD_COUNT * CONTENT.length);

    cluster.getSimulation().runFor(TTL.plusSeconds(30));

    assertThat(getStateBytes()).isLessThan(4L * CONTENT.length);
  }

  private long getStateBytes() {
    return cluster.findStatus().orElseThrow().stateBytes();
  }

  private static void writeStates(Long number, KeyedContext<Long, Long> context) {
    context.getState(VALUE).set(Bytes.wrap(CONTENT));
    context.getState(MAP).put(number, Bytes.wrap(CONTENT));
    context.getState(LIST).add(Bytes.wrap(CONTENT));
    context.getState(BLOBS).put(number, CONTENT);
    if (number == RECORD_COUNT) {
      context.emit((long) context.getState(MAP).size() + context.getState(LIST).size());
    }
  }
}
