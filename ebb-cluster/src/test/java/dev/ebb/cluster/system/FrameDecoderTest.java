package dev.ebb.cluster.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.Network;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
  private static final int MAX_FRAME_BYTES = Network.MAX_MESSAGE_BYTES;

  private final FrameBudget budget = new FrameBudget();
  private final List<Bytes> frames = new ArrayList<>();
  private final Random random = new Random(1);

  @Test
  void falseLengthsLeaveMemoryForOtherConnections() {
    for (int count = 0; count < 1000; count++) {
      assertThat(startFrame(MAX_FRAME_BYTES, 1).isOpen()).isTrue();
    }

    assertFramesArrive();
  }

  @Test
  void closesOnlyTheConnectionThatExceedsTheBudget() {
    EmbeddedChannel first = startFrame(4 << 20, 1 << 20);
    assertThat(budget.tryReserve(FrameBudget.MAX_BYTES - (5 << 20))).isTrue();

    assertThat(startFrame(4 << 20, 1 << 20).isOpen()).isFalse();
    startFrame(100, 100);
    first.writeInbound(Unpooled.wrappedBuffer(new byte[3 << 20]));

    assertThat(frames).map(Bytes::length).containsExactly(100, 4 << 20);
    assertThat(budget.tryReserve(5 << 20)).isTrue();
  }

  @Test
  void closesAConnectionWhoseFrameStaysIncomplete() {
    EmbeddedChannel idle = startFrame(10, 10);
    EmbeddedChannel busy = startFrame(10, 5);
    EmbeddedChannel truncated = startFrame(1 << 20, 5);

    for (int count = 0; count < 2; count++) {
      assertThat(truncated.isOpen()).isTrue();
      for (EmbeddedChannel channel : List.of(idle, busy, truncated)) {
        channel.advanceTimeBy(FrameDecoder.CHECK_INTERVAL.toSeconds(), TimeUnit.SECONDS);
        channel.runPendingTasks();
      }
      busy.writeInbound(Unpooled.buffer().writeZero(5).writeInt(10).writeZero(5));
    }
    truncated.runPendingTasks();

    assertThat(List.of(idle, busy, truncated))
        .map(EmbeddedChannel::isOpen)
        .containsExactly(true, true, false);
    assertThat(budget.tryReserve(FrameBudget.MAX_BYTES - 10)).isTrue();
  }

  @Test
  void reassemblesFramesFromAnyFragments() {
    assertFramesArrive();
    assertThat(budget.tryReserve(FrameBudget.MAX_BYTES)).isTrue();
  }

  private void assertFramesArrive() {
    var expected = new ArrayList<Bytes>();
    var stream = Unpooled.buffer();
    for (int count = 0; count < 200; count++) {
      byte[] content = new byte[random.nextInt(1 << random.nextInt(20))];
      random.nextBytes(content);
      expected.add(Bytes.wrap(content));
      stream.writeInt(content.length).writeBytes(content);
    }
    EmbeddedChannel channel = createChannel();
    while (stream.isReadable()) {
      int length = 1 + random.nextInt(1 << random.nextInt(16));
      channel.writeInbound(stream.readRetainedSlice(Math.min(length, stream.readableBytes())));
    }
    assertThat(frames).isEqualTo(expected);
  }

  private EmbeddedChannel startFrame(int declaredLength, int sentLength) {
    EmbeddedChannel channel = createChannel();
    channel.writeInbound(Unpooled.buffer().writeInt(declaredLength).writeZero(sentLength));
    return channel;
  }

  private EmbeddedChannel createChannel() {
    return new EmbeddedChannel(
        new FrameDecoder(MAX_FRAME_BYTES, budget, frame -> frames.add(Bytes.wrap(frame))));
  }
}
