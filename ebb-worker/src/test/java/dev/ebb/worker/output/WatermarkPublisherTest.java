package dev.ebb.worker.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.watermark.WatermarkReport;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.TaskSnapshot;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class WatermarkPublisherTest {
  private static final TaskId SLOW = new TaskId(0, 1);
  private static final TaskId FAST = new TaskId(0, 2);

  private final Outbox outbox = createOutbox();
  private long nowNanos;
  private final WatermarkPublisher publisher = new WatermarkPublisher(outbox, () -> nowNanos);

  @Test
  void publishesBlockWithoutSlicesOnceItIsDurable() {
    finishBlock(0);
    assertThat(publishAfterDelay().latest()).isEqualTo(WatermarkReport.EMPTY);

    publisher.onBlocksReleased(1);

    assertThat(publisher.publishWatermarks().delivered()).isEqualTo(createReport(0));
  }

  @Test
  void waitsForSlicesOfEarlierBlocks() {
    finishBlock(0, SLOW);
    finishBlock(1, FAST);
    publisher.onBlocksReleased(2);
    acknowledgeSlices(FAST);
    assertThat(publisher.publishWatermarks().latest()).isEqualTo(WatermarkReport.EMPTY);

    acknowledgeSlices(SLOW);

    assertThat(publisher.publishWatermarks().delivered()).isEqualTo(createReport(1));
  }

  @Test
  void excludesLaggingTargetUntilItHasCaughtUp() {
    for (int number = 0; number < 100; number++) {
      finishBlock(number, SLOW, FAST);
    }
    publisher.onBlocksReleased(100);
    acknowledgeSlices(FAST);
    WatermarkReport last = createReport(99);
    assertThat(publishAfterDelay())
        .isEqualTo(new PublishedWatermarks(WatermarkReport.EMPTY, last, List.of(SLOW)));

    acknowledgeSlices(SLOW);

    assertThat(publishAfterDelay()).isEqualTo(new PublishedWatermarks(last, last, List.of()));
  }

  private void finishBlock(long number, TaskId... targets) {
    for (TaskId target : targets) {
      outbox.append(target.chain(), target.shard(), new Encoder());
    }
    outbox.finishBlock(new Block(number, 0, List.of()), 1).releaseSlices();
    publisher.addReport(number, createReport(number));
  }

  private void acknowledgeSlices(TaskId target) {
    outbox.markUnacknowledged().stream()
        .filter(mark -> mark.channel().getTarget().equals(target))
        .forEach(mark -> mark.channel().onAcknowledged(mark.endSequence() - 1));
  }

  /** One exchange notices a lag, and the next one finds its targets. */
  private PublishedWatermarks publishAfterDelay() {
    nowNanos += Duration.ofSeconds(1).toNanos();
    publisher.publishWatermarks();
    nowNanos += Duration.ofSeconds(1).toNanos();
    return publisher.publishWatermarks();
  }

  private static WatermarkReport createReport(long blockNumber) {
    return new WatermarkReport(List.of(), /* awaitedTimeMs= */ blockNumber);
  }

  private static Outbox createOutbox() {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("in")
        .keyBy(Message::timestampMs, KeyType.LONG)
        .sinkTo("out", message -> message);
    Topology topology =
        Topology.createFirst(pipeline.getStages(), /* isChainingEnabled= */ true, 3);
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
