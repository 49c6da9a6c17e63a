package dev.ebb.admin.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;

/** The body of a connection's current request. */
final class RequestBody extends InputStream {
  /** A request holds memory that others wait for, so this bounds all its waits for the client. */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final BlockingChannel channel;
  private ByteBuf part = Unpooled.EMPTY_BUFFER;
  private long remainingNanos = TIMEOUT.toNanos();
  private boolean isLastPart;

  RequestBody(BlockingChannel channel) {
    this.channel = channel;
  }

  @Override
  public int read() throws IOException {
    return waitForBytes() ? part.readUnsignedByte() : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length > 0 && !waitForBytes()) {
      return -1;
    }
    int count = Math.min(length, part.readableBytes());
    part.readBytes(target, offset, count);
    return count;
  }

  /** Returns false at the end of the body. */
  private boolean waitForBytes() throws IOException {
    while (!part.isReadable() && !isLastPart) {
      long startNanos = System.nanoTime();
      var content = (HttpContent) channel.readMessage(remainingNanos);
      remainingNanos -= System.nanoTime() - startNanos;
      if (content.decoderResult().isFailure()) {
        throw new IOException("the body is malformed", content.decoderResult().cause());
      }
      part = content.content();
      isLastPart = content instanceof LastHttpContent;
    }
    return part.isReadable();
  }
}
