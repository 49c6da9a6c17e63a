package dev.ebb.cluster.system;

import dev.ebb.api.codec.DecodingException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Splits a stream into frames, each a big-endian 32-bit length and that many bytes. It copies from
 * the receive buffer straight into the frame's own array, whereas Netty's decoders accumulate
 * first.
 */
final class FrameDecoder extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(FrameDecoder.class);

  private final int maxFrameBytes;
  private final Consumer<byte[]> frameConsumer;
  private final ByteBuffer header = ByteBuffer.allocate(Integer.BYTES);

  /** Either {@code header} or the body of the current frame. */
  private ByteBuffer target = header;

  private boolean isReadingHeader = true;

  /** An exception from {@code frameConsumer} closes the channel. */
  FrameDecoder(int maxFrameBytes, Consumer<byte[]> frameConsumer) {
    this.maxFrameBytes = maxFrameBytes;
    this.frameConsumer = frameConsumer;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var input = (ByteBuf) message;
    try {
      while (fillTarget(input)) {
        if (isReadingHeader) {
          startBody();
        } else {
          finishBody();
        }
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

  @SuppressWarnings("ByteBufferBackingArray") // Both targets span their whole arrays.
  private boolean fillTarget(ByteBuf input) {
    int byteCount = Math.min(input.readableBytes(), target.remaining());
    input.readBytes(target.array(), target.position(), byteCount);
    return !target.position(target.position() + byteCount).hasRemaining();
  }

  private void startBody() {
    int length = header.getInt(0);
    if (length < 0 || length > maxFrameBytes) {
      throw new DecodingException("frame length " + length + " is not in 0.." + maxFrameBytes);
    }
    target = ByteBuffer.allocate(length);
    isReadingHeader = false;
  }

  @SuppressWarnings("ByteBufferBackingArray") // The body spans its whole array.
  private void finishBody() {
    byte[] frame = target.array();
    target = header.clear();
    isReadingHeader = true;
    frameConsumer.accept(frame);
  }
}
