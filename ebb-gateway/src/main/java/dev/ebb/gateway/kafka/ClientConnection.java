package dev.ebb.gateway.kafka;

import dev.ebb.cluster.io.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Splits a client's stream into requests, runs them concurrently, and writes their responses in
 * request order. It suspends reads while the connection or the gateway is at a limit.
 */
final class ClientConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientConnection.class);
  private static final int SIZE_AND_API_KEY_BYTES = Integer.BYTES + Short.BYTES;

  private final EventLoop loop;
  private final Channel channel;
  private final RequestParser parser;
  private final MemoryBudget budget;

  /** The exchanges whose responses have not been passed to the channel, in request order. */
  private final Deque<PendingExchange> exchanges = new ArrayDeque<>();

  private ByteBuf input = Unpooled.EMPTY_BUFFER;

  /** The memory of the request at the head of {@link #input}, once its size is known. */
  private MemoryBudget.@Nullable Reservation nextReservation;

  // A request is in flight until the socket has accepted its response.
  private int requestsInFlight;
  private long bytesInFlight;

  private long lastProgressNanos;
  private boolean isResumeScheduled;
  private boolean isClosed;

  ClientConnection(EventLoop loop, Channel channel, RequestParser parser, MemoryBudget budget) {
    this.loop = loop;
    this.channel = channel;
    this.parser = parser;
    this.budget = budget;
    this.lastProgressNanos = loop.getNanoTime();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    input =
        ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(context.alloc(), input, (ByteBuf) message);
    readRequests();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    discardInput();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeAfterFailure(cause);
  }

  /** Frees the resources of a client that has stopped sending a request, or has vanished. */
  void closeIfTimedOut() {
    boolean isReadingRequest = nextReservation != null && nextReservation.isGranted();
    Duration timeout = isReadingRequest ? Limits.REQUEST_READ_TIMEOUT : Limits.IDLE_TIMEOUT;
    if (loop.getNanoTime() - lastProgressNanos > timeout.toNanos()) {
      LOGGER.info(
          "Closing the connection from {}: no progress for {}", channel.remoteAddress(), timeout);
      close();
    }
  }

  void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    if (nextReservation != null) {
      nextReservation.release();
    }
    exchanges.forEach(PendingExchange::interrupt);
    scheduleResume();
    var _ = channel.close();
  }

  private void closeAfterFailure(Throwable cause) {
    Object client = channel.remoteAddress();
    switch (cause) {
      case IOException _ -> LOGGER.debug("The connection from {} failed", client, cause);
      case InvalidRequestException _ ->
          LOGGER.warn("Closing the connection from {}: {}", client, cause.getMessage());
      case Error error ->
          loop.execute(
              () -> {
                throw error; // Netty would only log it.
              });
      default ->
          LOGGER.error("Closing the connection from {} after an internal error", client, cause);
    }
    close();
  }

  private void readRequests() {
    try {
      boolean hasStartedRequest = true;
      while (!isClosed && hasStartedRequest) {
        hasStartedRequest = startNextRequest();
      }
    } catch (RuntimeException e) {
      closeAfterFailure(e);
    }
    if (isClosed || !input.isReadable()) {
      discardInput();
    } else {
      input.discardSomeReadBytes();
    }
    channel
        .config()
        .setAutoRead(nextReservation == null ? !isAtLimit() : nextReservation.isGranted());
  }

  private boolean isAtLimit() {
    return requestsInFlight >= Limits.MAX_REQUESTS_IN_FLIGHT_PER_CONNECTION
        || bytesInFlight >= Limits.MAX_BYTES_IN_FLIGHT_PER_CONNECTION;
  }

  /** Returns false if the next request is incomplete or must wait. */
  private boolean startNextRequest() {
    if (nextReservation == null) {
      if (isAtLimit() || input.readableBytes() < SIZE_AND_API_KEY_BYTES) {
        return false;
      }
      nextReservation =
          budget.reserveRequest(readRequestSize(), requestsInFlight == 0, this::scheduleResume);
      lastProgressNanos = loop.getNanoTime();
    }
    MemoryBudget.Reservation reservation = nextReservation;
    int size = reservation.getSize();
    if (!reservation.isGranted() || input.readableBytes() < size) {
      return false;
    }
    Request request = parser.parseRequest(input.readSlice(size).nioBuffer());
    if (!exchanges.isEmpty()) {
      exchanges.getLast().interrupt();
    }
    var exchange = new PendingExchange(request.header(), request.version(), reservation);
    exchanges.add(exchange);
    requestsInFlight++;
    bytesInFlight += size;
    request.handler().accept(exchange);
    nextReservation = null; // If the handler throws, close() releases it.
    return true;
  }

  private int readRequestSize() {
    int size = input.readInt();
    boolean isProduce = input.getShort(input.readerIndex()) == ApiKeys.PRODUCE.id;
    int maxSize = isProduce ? Limits.MAX_PRODUCE_REQUEST_BYTES : Limits.MAX_OTHER_REQUEST_BYTES;
    if (size <= 0 || size > maxSize) {
      throw new InvalidRequestException(
          "request size " + size + " is not between 1 and " + maxSize);
    }
    return size;
  }

  private void discardInput() {
    input.release();
    input = Unpooled.EMPTY_BUFFER;
  }

  /**
   * Defers writing and further reading. The responses of one group commit then share a system call,
   * and the worker is never called from inside its own callback.
   */
  private void scheduleResume() {
    if (!isResumeScheduled) {
      isResumeScheduled = true;
      loop.execute(
          () -> {
            writeResponses();
            isResumeScheduled = false;
            lastProgressNanos = loop.getNanoTime();
            readRequests();
          });
    }
  }

  private void writeResponses() {
    for (var iterator = exchanges.iterator(); iterator.hasNext(); ) {
      ByteBuffer frame = iterator.next().responseFrame;
      if (frame != null) {
        iterator.remove();
        int size = frame.remaining();
        var _ = channel.write(Unpooled.wrappedBuffer(frame)).addListener(_ -> finishWrite(size));
      } else if (!isClosed) {
        break;
      }
    }
    channel.flush();
  }

  /** Runs when a response was written, or was dropped because the channel is closed. */
  private void finishWrite(int size) {
    requestsInFlight--;
    bytesInFlight -= size;
    budget.addResponseBytes(-size);
    scheduleResume();
  }

  private final class PendingExchange implements Exchange {
    private final RequestHeader header;
    private final short version;
    private final MemoryBudget.Reservation reservation;
    private @Nullable Runnable interruptAction;
    private @Nullable ByteBuffer responseFrame;

    PendingExchange(RequestHeader header, short version, MemoryBudget.Reservation reservation) {
      this.header = header;
      this.version = version;
      this.reservation = reservation;
    }

    @Override
    public short getVersion() {
      return version;
    }

    @Override
    public String describeClient() {
      return "'"
          + header.clientId().replaceAll("\\p{Cntrl}", "?")
          + "' at "
          + channel.remoteAddress();
    }

    @Override
    public boolean isOpen() {
      return !isClosed;
    }

    @Override
    public void sendResponse(ApiMessage response) {
      interruptAction = null;
      reservation.release();
      try {
        responseFrame = ResponseEncoder.encodeResponse(header, version, response);
        bytesInFlight += responseFrame.remaining() - reservation.getSize();
        budget.addResponseBytes(responseFrame.remaining());
        scheduleResume();
      } catch (RuntimeException e) { // The caller may be the worker, which must not fail with it.
        closeAfterFailure(e);
      }
    }

    @Override
    public void setInterruptAction(Runnable action) {
      interruptAction = action;
    }

    void interrupt() {
      if (interruptAction != null) {
        interruptAction.run();
      }
    }
  }
}
