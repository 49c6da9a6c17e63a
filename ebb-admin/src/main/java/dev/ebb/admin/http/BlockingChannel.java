package dev.ebb.admin.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownReadComplete;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketAddress;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Lets one thread read and write a channel's HTTP messages. It reads only on demand. */
final class BlockingChannel extends SimpleChannelInboundHandler<HttpObject> {
  /** A streamed response holds memory that other requests wait for. */
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);

  private final Channel channel;
  private final Consumer<BlockingChannel> onFirstMessage;

  /** An empty element marks the end of the input. */
  private final BlockingQueue<Optional<HttpObject>> messages = new LinkedBlockingQueue<>();

  private final CountDownLatch inputEnd = new CountDownLatch(1);
  private boolean hasReceivedMessage;

  BlockingChannel(Channel channel, Consumer<BlockingChannel> onFirstMessage) {
    this.channel = channel;
    this.onFirstMessage = onFirstMessage;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.read();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    messages.add(Optional.of(message instanceof HttpContent part ? copyToHeap(part) : message));
    if (!hasReceivedMessage) {
      hasReceivedMessage = true;
      onFirstMessage.accept(this);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownReadComplete) {
      endInput();
      if (!hasReceivedMessage) {
        close();
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    endInput();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close();
  }

  HttpObject readMessage(long timeoutNanos) throws IOException {
    if (messages.isEmpty()) {
      channel.read();
    }
    try {
      Optional<HttpObject> message = messages.poll(timeoutNanos, TimeUnit.NANOSECONDS);
      if (message == null) {
        throw new SocketTimeoutException("the client has not sent its request in time");
      }
      if (message.isEmpty()) {
        messages.add(message);
      }
      return message.orElseThrow(() -> new EOFException("the client has closed the connection"));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  /** See {@link Request.Client}. */
  boolean awaitDisconnect(Duration timeout) throws IOException {
    channel.read();
    try {
      return inputEnd.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  void writeMessage(HttpObject message) throws IOException {
    ChannelFuture write = channel.writeAndFlush(message);
    if (!write.awaitUninterruptibly(WRITE_TIMEOUT.toMillis()) || !write.isSuccess()) {
      throw new IOException("the client has not read the response", write.cause());
    }
  }

  SocketAddress getLocalAddress() {
    return channel.localAddress();
  }

  SocketAddress getRemoteAddress() {
    return channel.remoteAddress();
  }

  void close() {
    var _ = channel.close();
  }

  private void endInput() {
    messages.add(Optional.empty());
    inputEnd.countDown();
  }

  /** The copy needs no release, so a connection can end with unread messages. */
  private static HttpContent copyToHeap(HttpContent part) {
    HttpContent copy = part.replace(Unpooled.wrappedBuffer(ByteBufUtil.getBytes(part.content())));
    copy.setDecoderResult(part.decoderResult());
    return copy;
  }
}
