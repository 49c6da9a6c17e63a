package dev.ebb.cluster.system;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DecodingException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Splits a stream into frames, each a big-endian 32-bit length and that many bytes. It copies from
 * the receive buffer straight into the frame's own array, whereas Netty's decoders accumulate
 * first. While the budget is short, that array grows with the bytes that arrive, so a false length
 * takes no memory from other connections.
 */
final class FrameDecoder extends ChannelInboundHandlerAdapter {
  /** A frame that is incomplete at two consecutive checks closes its connection. */
  static final Duration CHECK_INTERVAL = Duration.ofSeconds(30);

  private static final Logger LOG = LoggerFactory.getLogger(FrameDecoder.class);
  private static final int NO_FRAME = -1;

  private final int maxFrameBytes;
  private final FrameBudget budget;
  private final Consumer<byte[]> frameConsumer;
  private final ByteBuffer header = ByteBuffer.allocate(Integer.BYTES);

  private int frameLength = NO_FRAME;
  private byte[] body = Bytes.EMPTY.array();
  private int receivedBytes;
  private int reservedBytes;
  private boolean isFrameChecked;
  private @Nullable Future<?> timer;

  /** An exception from {@code frameConsumer} closes the channel. */
  FrameDecoder(int maxFrameBytes, FrameBudget budget, Consumer<byte[]> frameConsumer) {
    this.maxFrameBytes = maxFrameBytes;
    this.budget = budget;
    this.frameConsumer = frameConsumer;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    long intervalMs = CHECK_INTERVAL.toMillis();
    timer =
        context
            .executor()
            .scheduleWithFixedDelay(
                () -> checkProgress(context), intervalMs, intervalMs, TimeUnit.MILLISECONDS);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    Objects.requireNonNull(timer).cancel(false);
    takeBody();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var input = (ByteBuf) message;
    try {
      while (!context.isRemoved() && readHeader(input) && readBody(input)) {
        frameConsumer.accept(takeBody());
      }
    } finally {
      input.release();
    }
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The channel's close future has the listener.
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.atLevel(cause instanceof IOException ? Level.DEBUG : Level.WARN)
        .log(
            "Closing the connection to {}: {}",
            context.channel().remoteAddress(),
            cause.toString());
    context.close();
  }

  /** Returns whether the current frame's length is known. */
  private boolean readHeader(ByteBuf input) {
    while (header.hasRemaining() && input.isReadable()) {
      header.put(input.readByte());
    }
    if (frameLength == NO_FRAME && !header.hasRemaining()) {
      int length = header.getInt(0);
      if (length < 0 || length > maxFrameBytes) {
        throw new DecodingException("frame length " + length + " is not in 0.." + maxFrameBytes);
      }
      frameLength = length;
    }
    return frameLength != NO_FRAME;
  }

  /** Returns whether the current frame is complete. */
  private boolean readBody(ByteBuf input) {
    int byteCount = Math.min(input.readableBytes(), frameLength - receivedBytes);
    if (receivedBytes + byteCount > body.length) {
      growBody(receivedBytes + byteCount);
    }
    input.readBytes(body, receivedBytes, byteCount);
    receivedBytes += byteCount;
    return receivedBytes == frameLength;
  }

  private void growBody(int minCapacity) {
    int capacity = frameLength;
    // A frame that is complete now is passed on at once, so it needs no reservation.
    if (minCapacity < frameLength) {
      if (!budget.tryPreallocate(capacity - reservedBytes)) {
        capacity = Math.min(frameLength, 2 * minCapacity);
        if (!budget.tryReserve(capacity - reservedBytes)) {
          throw new DecodingException(
              "incomplete frames exceed " + FrameBudget.MAX_BYTES + " bytes");
        }
      }
      reservedBytes = capacity;
    }
    body = Arrays.copyOf(body, capacity);
  }

  /** Ends the current frame. */
  private byte[] takeBody() {
    byte[] frame = body;
    if (reservedBytes > 0) {
      budget.release(reservedBytes);
    }
    header.clear();
    frameLength = NO_FRAME;
    body = Bytes.EMPTY.array();
    receivedBytes = 0;
    reservedBytes = 0;
    isFrameChecked = false;
    return frame;
  }

  private void checkProgress(ChannelHandlerContext context) {
    if (isFrameChecked) {
      exceptionCaught(
          context, new DecodingException("a frame is incomplete after " + CHECK_INTERVAL));
    }
    isFrameChecked = header.position() > 0;
  }
}
