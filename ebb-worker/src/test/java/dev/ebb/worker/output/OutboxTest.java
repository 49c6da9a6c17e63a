package dev.ebb.worker.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.TaskSnapshot;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Only an overloaded target holds back the sender, and thereby the keys of all other targets. */
class OutboxTest {
  private static final int SLICE_COUNT = 100;

  private final Outbox outbox = createOutbox();
  private Channel overloadedChannel;
  private Channel otherChannel;

  @BeforeEach
  void overloadOneTarget() {
    var record = new Encoder();
    record.writeVarLong(1);
    for (int number = 0; number < SLICE_COUNT; number++) {
      outbox.append(1, 0, record);
      outbox.append(1, 1, record);
      outbox.finishBlock(new Block(number, 0, List.of()), 1).releaseSlices();
    }
    overloadedChannel = outbox.markUnacknowledged().getFirst().channel();
    otherChannel = outbox.markUnacknowledged().getLast().channel();
    refuseOldestSlice(overloadedChannel, 0);
    overloadedChannel.onAcknowledged(0);
    refuseOldestSlice(overloadedChannel, 1);
  }

  @Test
  void overloadedTargetBlocksProcessingUntilItsBacklogHasDrained() {
    assertThat(outbox.blocksProcessing()).isTrue();

    overloadedChannel.onAcknowledged(SLICE_COUNT - 1);

    assertThat(outbox.blocksProcessing()).isFalse();
    assertThat(outbox.isThrottling()).isTrue();
  }

  @Test
  void refusalByAnotherTargetBlocksNeitherProcessingNorProducers() {
    overloadedChannel.onAcknowledged(SLICE_COUNT - 1);

    refuseOldestSlice(otherChannel, 2);

    assertThat(outbox.blocksProcessing()).isFalse();
    assertThat(outbox.markIngressInTransit()).isEmpty();
  }

  @Test
  void producersWaitForTheOverloadedTarget() {
    assertThat(outbox.markIngressInTransit())
        .containsExactly(new Outbox.Mark(overloadedChannel, SLICE_COUNT));
  }

  @Test
  void targetThatAdmitsNothingStopsBlocking() {
    outbox.advanceTime(Duration.ofMinutes(1).toMillis());
    refuseOldestSlice(overloadedChannel, 60);

    assertThat(outbox.blocksProcessing()).isFalse();
  }

  private static void refuseOldestSlice(Channel channel, int second) {
    channel.onFailed(
        channel.getAcknowledgedEnd(), channel.getAttempt(), Duration.ofSeconds(second).toNanos());
  }

  private static Outbox createOutbox() {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("input")
        .keyBy(Message::timestampMs, KeyType.LONG)
        .map("first", message -> message, Message.CODEC)
        .keyBy(message -> -message.timestampMs(), KeyType.LONG)
        .map("second", message -> message, Message.CODEC)
        .sinkTo("output", message -> message);
    Topology topology =
        Topology.createFirst(pipeline.getStages(), /* isChainingEnabled= */ true, 4);
    return new Outbox(
        Runnable::run,
        new TaskId(0, 0),
        topology.layout(),
        TaskSnapshot.EMPTY,
        /* isSingleMachine= */ false,
        () -> Long.MAX_VALUE,
        _ -> {},
        () -> {});
  }
}
