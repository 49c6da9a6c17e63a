package dev.ebb.cluster.system;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.compat.UnsupportedLevelException;
import dev.ebb.cluster.io.Network;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.IoEventLoop;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One end of a TCP connection to another node. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in the channel's close future.
final class SocketConnection<M> extends AbstractConnection<M> {
  /** A local firewall or a lack of ports gives the same class of exception. 111 is ECONNREFUSED. */
  private static final Pattern REFUSAL = Pattern.compile("error\\(-111\\)|Connection refused");

  /** How long a closed connection keeps trying to write its last messages. */
  static final Duration LINGER_TIMEOUT = Duration.ofSeconds(1);

  private static final int MAX_RETAINED_ENCODER_BYTES = 4 << 20;
  private static final ThreadLocal<Encoder> ENCODER = ThreadLocal.withInitial(Encoder::new);

  private final TrafficCounter traffic;
  private final FrameBudget frameBudget;
  private final VersionMismatches mismatches;
  private final List<ByteBuf> unflushedFrames = new ArrayList<>();
  private @Nullable Channel channel;
  private volatile boolean isRefused;

  /** Until the peer is authenticated, this takes its frames, and messages wait in memory. */
  private @Nullable Predicate<byte[]> pendingHandshake;

  /** A {@link Strand} reads it on any thread. */
  private final AtomicLong queuedBytes = new AtomicLong();

  SocketConnection(
      Endpoint<M> endpoint,
      TrafficCounter traffic,
      FrameBudget frameBudget,
      VersionMismatches mismatches) {
    super(endpoint);
    this.traffic = traffic;
    this.frameBudget = frameBudget;
    this.mismatches = mismatches;
  }

  /** Returns {@code content} with its length prefix. */
  static ByteBuf createFrame(Bytes content) {
    return ByteBufAllocator.DEFAULT
        .directBuffer(Integer.BYTES + content.length())
        .writeInt(content.length())
        .writeBytes(content.array(), content.offset(), content.length());
  }

  /**
   * Starts to read from {@code newChannel}, which is registered with this connection's loop.
   *
   * @param handshake takes frames until it returns true, or is null if the peer is authenticated
   */
  void attach(Channel newChannel, @Nullable Predicate<byte[]> handshake) {
    channel = newChannel;
    pendingHandshake = handshake;
    newChannel
        .pipeline()
        .addLast(new FrameDecoder(Network.MAX_MESSAGE_BYTES, frameBudget, this::onFrame));
    newChannel.closeFuture().addListener(_ -> abort());
  }

  IoEventLoop getNettyLoop() {
    return ((NettyEventLoop) endpoint.loop()).getNettyLoop();
  }

  /** Aborts a connection that could not be opened, for the reason {@code cause}. */
  void failToOpen(Throwable cause) {
    isRefused =
        cause instanceof ConnectException
            && REFUSAL.matcher(String.valueOf(cause.getMessage())).find();
    abort();
  }

  @Override
  public boolean isRefused() {
    return isRefused;
  }

  /** Gives up on the peer, and on the messages that wait for it. */
  void abort() {
    reportBroken();
    // After the report, so that it also covers what is sent until then.
    endpoint.loop().execute(this::releaseUnflushedFrames);
  }

  @Override
  public void send(M message) {
    if (!isOpen()) {
      return;
    }
    if (unflushedFrames.isEmpty()) {
      endpoint.loop().execute(this::flush);
    }
    ByteBuf frame = encodeFrame(message);
    unflushedFrames.add(frame);
    queuedBytes.addAndGet(frame.readableBytes());
    traffic.recordMessage(frame.readableBytes());
  }

  @Override
  public long getQueuedBytes() {
    return queuedBytes.get();
  }

  @Override
  void closeTransport() {
    flush();
    endpoint.loop().schedule(LINGER_TIMEOUT, this::closeChannel);
  }

  private ByteBuf encodeFrame(M message) {
    Encoder encoder = ENCODER.get();
    encoder.clear();
    endpoint.protocol().codec().encode(message, encoder);
    if (encoder.getSize() > MAX_RETAINED_ENCODER_BYTES) {
      ENCODER.remove();
    }
    if (encoder.getSize() > Network.MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "message of " + encoder.getSize() + " bytes exceeds " + Network.MAX_MESSAGE_BYTES);
    }
    return createFrame(encoder.asBytes());
  }

  private void flush() {
    Channel target = channel;
    if (target == null || pendingHandshake != null) {
      return;
    }
    for (ByteBuf frame : unflushedFrames) {
      int byteCount = frame.readableBytes();
      target.write(frame).addListener(_ -> queuedBytes.addAndGet(-byteCount));
    }
    unflushedFrames.clear();
    if (!isOpen()) {
      target.write(Unpooled.EMPTY_BUFFER).addListener(_ -> target.close());
    }
    target.flush();
  }

  private void onFrame(byte[] frame) {
    if (pendingHandshake != null) {
      if (pendingHandshake.test(frame)) {
        pendingHandshake = null;
        flush();
      }
      return;
    }
    traffic.recordMessage(Integer.BYTES + frame.length);
    var decoder = new Decoder(Bytes.wrap(frame), Network.MAX_MESSAGE_ELEMENTS);
    M message;
    try {
      message = endpoint.protocol().codec().decode(decoder);
    } catch (UnsupportedLevelException refusal) {
      mismatches.recordMismatch(String.valueOf(refusal.getMessage()));
      abort();
      return;
    }
    if (decoder.getRemaining() > 0) {
      throw new DecodingException(decoder.getRemaining() + " bytes follow the message");
    }
    deliver(message);
  }

  private void closeChannel() {
    releaseUnflushedFrames();
    if (channel != null) {
      channel.close();
    }
  }

  private void releaseUnflushedFrames() {
    for (ByteBuf frame : unflushedFrames) {
      queuedBytes.addAndGet(-frame.readableBytes());
      frame.release();
    }
    unflushedFrames.clear();
  }
}
