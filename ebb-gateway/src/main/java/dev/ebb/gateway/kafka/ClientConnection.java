package dev.ebb.gateway.kafka;

import dev.ebb.cluster.control.Referral;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.gateway.Limits;
import dev.ebb.gateway.MemoryBudget;
import dev.ebb.gateway.handler.Authenticator;
import dev.ebb.gateway.handler.Exchange;
import dev.ebb.gateway.kafka.ConnectionTable.Role;
import dev.ebb.worker.topic.ClientObserver;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Function;
import java.util.function.Supplier;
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
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);
  private static final int SIZE_AND_API_KEY_BYTES = Integer.BYTES + Short.BYTES;

  /** A client asks for metadata several times while it starts. */
  private static final long STARTUP_NANOS = Duration.ofSeconds(3).toNanos();

  /** One read of the socket, and the TLS record that it completes. */
  private static final int MAX_UNREQUESTED_BYTES = 96 << 10;

  private final EventLoop loop;
  private final Channel channel;
  private final ClientSession session;
  private final RequestParser parser;
  private final MemoryBudget budget;
  private final ConnectionTimeouts timeouts;
  private final ProducerPacer pacer;
  private final ClientObserver observer;
  private final ClientObserver.Path path;
  private final ConnectionTable table;
  private final ClientScheduler.Client share;
  private final long id;
  private final long openNanos;

  /** The exchanges whose responses have not been passed to the channel, in request order. */
  private final Deque<PendingExchange> exchanges = new ArrayDeque<>();

  private ByteBuf input = Unpooled.EMPTY_BUFFER;

  /** The memory of the request at the head of {@link #input}, once enough of it has arrived. */
  private MemoryBudget.@Nullable Reservation nextReservation;

  // A request is in flight until the socket has accepted its response.
  private int requestsInFlight;
  private long bytesInFlight;

  private long unsentBytes;

  /** What the current poll has received although reads are suspended. */
  private long unrequestedBytes;

  /** The requests with {@code acks=0} whose records are not yet durable. */
  private int oneWayRequestCount;

  private boolean hasSentOneWayRequest;
  private Role role = Role.SILENT;
  private boolean isRefused;
  private String softwareName = "";
  private boolean hasInputEnded;
  private boolean isSuspended;
  private boolean isResumeScheduled;
  private boolean isClosed;

  ClientConnection(
      EventLoop loop,
      Channel channel,
      ClientSession session,
      RequestParser parser,
      MemoryBudget budget,
      ClientObserver observer,
      ConnectionTable table,
      ClientScheduler scheduler,
      Function<Runnable, ProducerPacer> pacerFactory) {
    this.session = session;
    this.loop = loop;
    this.channel = channel;
    this.parser = parser;
    this.budget = budget;
    this.observer = observer;
    this.path = new TcpPath(channel);
    this.table = table;
    this.openNanos = loop.getNanoTime();
    this.timeouts = new ConnectionTimeouts(budget);
    this.pacer = pacerFactory.apply(this::scheduleResume);
    this.share = scheduler.createClient(this::resume);
    this.id = loop.getRandom().nextLong();
    channel.config().setRecvByteBufAllocator(new LimitedReadAllocator(this::getMaxReadBytes));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var _ = tryAdoptRole(Role.OTHER);
    observer.onBytesReceived(path);
    int byteCount = ((ByteBuf) message).readableBytes();
    timeouts.onBytesReceived(byteCount);
    unrequestedBytes += channel.config().isAutoRead() ? 0 : byteCount;
    if (unrequestedBytes > MAX_UNREQUESTED_BYTES && !mayHaveOneWayInput()) {
      close(); // The client has closed its socket, so Netty would read all that is left in it.
    }
    input =
        ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(context.alloc(), input, (ByteBuf) message);
    readRequests();
    if (!isClosed && pacer.expectsBursts()) {
      // With Nagle's algorithm, as in librdkafka, the rest of a burst waits for this
      // acknowledgement.
      channel.config().setOption(EpollChannelOption.TCP_QUICKACK, true);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    unrequestedBytes = 0;
    trimInput();
  }

  /**
   * A client with {@code acks=0} disconnects without waiting, so its requests must outlive that.
   */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      hasInputEnded = true;
      readRequests();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closeAfterOneWayInput();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (isClosed) {
      discardInput();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException) {
      LOG.debug("The connection from {} failed", channel.remoteAddress(), cause);
      closeAfterOneWayInput();
    } else {
      closeAfterFailure(cause);
    }
  }

  /** Frees the resources of a client that has stalled or vanished. */
  void closeIfTimedOut() {
    if (oneWayRequestCount > 0) {
      timeouts.onRequestReceived(); // Closing would drop the requests that wait behind a stall.
    }
    boolean isReadingRequest = input.isReadable() && channel.config().isAutoRead();
    int reservedBytes = isReadingRequest && nextReservation != null ? nextReservation.getSize() : 0;
    String reason = timeouts.check(isReadingRequest, reservedBytes, unsentBytes);
    if (reason != null) {
      close(reason);
    }
  }

  void suspendPacing() {
    pacer.suspend();
  }

  void onPartitionDrained() {
    if (hasSentOneWayRequest) {
      shutdownOutput(); // An idle client would otherwise write here while the worker exits.
    }
  }

  /** Returns whether records with {@code acks=0} may have arrived, and are not stored yet. */
  boolean hasOneWayBacklog() {
    // Other requests that wait for the loop must not count, as they may never cease.
    boolean mayBeOneWay =
        hasSentOneWayRequest
            || (share.isWaiting() && (hasInputEnded || !channel.isOpen() || isFirstProduceNext()));
    return oneWayRequestCount > 0 || (mayBeOneWay && input.isReadable());
  }

  Role getRole() {
    return role;
  }

  long getUnsentBytes() {
    return isClosed ? 0 : unsentBytes;
  }

  void close(String reason) {
    LOG.info("Closing the connection from {}: {}", channel.remoteAddress(), reason);
    close();
  }

  void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    observer.onConnectionClosed(id);
    if (nextReservation != null) {
      nextReservation.release();
    }
    exchanges.forEach(PendingExchange::interrupt);
    scheduleResume();
    var _ = channel.close();
  }

  private void shutdownOutput() {
    var _ = ((DuplexChannel) channel).shutdownOutput();
  }

  /**
   * Ends the input of a socket that has failed. A client that closes with an unread response causes
   * a reset, and does not resend the requests with {@code acks=0} that have arrived before it.
   */
  private void closeAfterOneWayInput() {
    hasInputEnded = true;
    if (mayHaveOneWayInput() && input.isReadable()) {
      scheduleResume();
      var _ = channel.close();
    } else {
      close();
    }
  }

  private void closeAfterFailure(Throwable cause) {
    Object client = channel.remoteAddress();
    switch (cause) {
      case DecoderException _ -> session.logRejection("TLS failed: " + cause.getMessage());
      case InvalidRequestException _ when session.isAwaitingAuthentication() ->
          session.logRejection(String.valueOf(cause.getMessage()));
      case InvalidRequestException _ ->
          LOG.warn("Closing the connection from {}: {}", client, cause.getMessage());
      case Error error ->
          loop.execute(
              () -> {
                throw error; // Netty would only log it.
              });
      default -> LOG.error("Closing the connection from {} after an internal error", client, cause);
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
    boolean needsInput =
        !share.isWaiting()
            && (nextReservation == null ? !isAtLimit() : nextReservation.isGranted());
    if (!hasInputEnded) {
      channel.config().setAutoRead(needsInput);
    } else if (needsInput || !mayHaveOneWayInput()) {
      close();
    }
    if (isClosed || !input.isReadable()) {
      discardInput();
    } else {
      input.discardSomeReadBytes();
    }
  }

  /** The request that waits for the loop may be the first with {@code acks=0}. */
  private boolean mayHaveOneWayInput() {
    return hasSentOneWayRequest || share.isWaiting();
  }

  private boolean isFirstProduceNext() {
    return role != Role.PRODUCER
        && nextReservation != null
        && input.isReadable(Short.BYTES)
        && peekApi() == ApiKeys.PRODUCE;
  }

  /** No budget covers spare capacity, such as that of an earlier and larger request. */
  private void trimInput() {
    int size = input.readableBytes();
    int maxSpareBytes =
        channel.config().isAutoRead() ? size + Limits.GUARANTEED_BYTES_PER_CONNECTION : size / 8;
    if (input.capacity() - size > maxSpareBytes) {
      ByteBuf trimmed = channel.alloc().ioBuffer(size).writeBytes(input);
      discardInput();
      input = trimmed;
    }
  }

  /** While requests wait for memory, reads stop where the next one can make its reservation. */
  private int getMaxReadBytes() {
    int reservedBytes =
        nextReservation != null && nextReservation.isGranted() ? nextReservation.getSize() : 0;
    int missingBytes =
        reservedBytes
            + Integer.BYTES
            + Limits.GUARANTEED_BYTES_PER_CONNECTION
            - input.readableBytes();
    return budget.hasWaitingRequests() && missingBytes > 0 ? missingBytes : Integer.MAX_VALUE;
  }

  private boolean isIdle() {
    return requestsInFlight + oneWayRequestCount == 0;
  }

  private boolean isAtLimit() {
    return isSuspended
        || (!isIdle() && budget.isParsedMemoryExhausted())
        || requestsInFlight >= Limits.MAX_REQUESTS_IN_FLIGHT_PER_CONNECTION
        || oneWayRequestCount >= Limits.MAX_ONE_WAY_REQUESTS_PER_CONNECTION
        || bytesInFlight >= Limits.MAX_BYTES_IN_FLIGHT_PER_CONNECTION;
  }

  /** Returns false if the next request is incomplete or must wait. */
  private boolean startNextRequest() {
    if (nextReservation == null) {
      if (isAtLimit() || input.readableBytes() < SIZE_AND_API_KEY_BYTES) {
        return false;
      }
      int declaredSize = peekRequestSize();
      // A bare size prefix must not take memory from other clients.
      if (input.readableBytes() - Integer.BYTES
          < Math.min(declaredSize, Limits.GUARANTEED_BYTES_PER_CONNECTION)) {
        return false;
      }
      input.skipBytes(Integer.BYTES);
      nextReservation = budget.reserveRequest(declaredSize, isIdle(), this::scheduleResume);
    }
    MemoryBudget.Reservation reservation = nextReservation;
    return reservation.isGranted()
        && input.readableBytes() >= reservation.getSize()
        && share.tryRun(peekApi(), () -> startRequest(reservation));
  }

  private void startRequest(MemoryBudget.Reservation reservation) {
    int size = reservation.getSize();
    Request request = session.parseRequest(parser, input.readSlice(size).nioBuffer());
    if (!reservation.tryAddParsedBytes(request.heapBytes())) {
      throw new InvalidRequestException("too many requests with many partitions are in flight");
    }
    if (!isRefused && !tryAdoptRole(Role.of(request.header().apiKey()))) {
      if (request.content().hasResponse()) {
        close(); // The client retries after its backoff.
        return;
      }
      isRefused = true;
      shutdownOutput(); // No client resends these records, so those that it has sent are stored.
    }
    timeouts.onRequestReceived();
    if (!exchanges.isEmpty()) {
      exchanges.getLast().interrupt();
    }
    var exchange = new PendingExchange(request.header(), request.version(), reservation);
    if (request.content().hasResponse()) {
      pacer.addRequest(request.content());
      exchanges.add(exchange);
      requestsInFlight++;
    } else {
      oneWayRequestCount++;
      hasSentOneWayRequest = true;
    }

    bytesInFlight += size;
    request.handler().accept(exchange);
    nextReservation = null; // If the handler throws, close() releases it.
  }

  /** Returns false if the gateway has too many connections of {@code newRole}. */
  private boolean tryAdoptRole(Role newRole) {
    if (role == newRole || role == Role.PRODUCER || role == Role.CONSUMER) {
      return true;
    }
    boolean isAdmitted = table.tryChangeRole(this, newRole);
    if (isAdmitted) {
      role = newRole;
    }
    return isAdmitted;
  }

  /** Returns the API of the reserved request. Its parser refuses one that is unknown. */
  private ApiKeys peekApi() {
    short apiId = input.getShort(input.readerIndex());
    return ApiKeys.hasId(apiId) ? ApiKeys.forId(apiId) : ApiKeys.API_VERSIONS;
  }

  private int peekRequestSize() {
    int size = input.getInt(input.readerIndex());
    short apiId = input.getShort(input.readerIndex() + Integer.BYTES);
    session.checkRequestPrefix(size, apiId);
    boolean isProduce = apiId == ApiKeys.PRODUCE.id;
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
            readRequests();
            trimInput();
          });
    }
  }

  private void resume() {
    writeResponses();
    readRequests();
    trimInput();
  }

  private void writeResponses() {
    for (var iterator = exchanges.iterator(); iterator.hasNext(); ) {
      PendingExchange exchange = iterator.next();
      ByteBuffer frame = exchange.prepareFrame();
      if (frame != null && (isClosed || pacer.trySendResponse())) {
        iterator.remove();
        exchange.responseFrame = null; // A handler may keep the exchange, as whenClosed() does.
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
    unsentBytes -= size;
    timeouts.onResponseWritten();
    budget.addResponseBytes(-size);
    scheduleResume();
  }

  private final class PendingExchange implements Exchange {
    private final RequestHeader header;
    private final short version;
    private final MemoryBudget.Reservation reservation;
    private @Nullable Runnable interruptAction;
    private @Nullable Supplier<ApiMessage> responseFactory;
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
    public long getConnectionId() {
      return id;
    }

    @Override
    public Authenticator getAuthenticator() {
      return session;
    }

    @Override
    public String describeClient() {
      return "'"
          + header.clientId().replaceAll("\\p{Cntrl}", "?")
          + "' at "
          + channel.remoteAddress();
    }

    @Override
    public String getClientId() {
      return header.clientId();
    }

    @Override
    public String getClientHost() {
      return channel.remoteAddress() instanceof InetSocketAddress address
          ? address.getHostString()
          : "";
    }

    @Override
    public String getSoftwareName() {
      return softwareName;
    }

    @Override
    public void setSoftwareName(String name) {
      softwareName = name;
      pacer.setSoftwareName(name);
    }

    @Override
    public void releaseResponses() {
      pacer.releaseAll();
    }

    @Override
    public boolean isOpen() {
      return !isClosed;
    }

    @Override
    public void whenClosed(Runnable action) {
      var _ = channel.closeFuture().addListener(_ -> loop.execute(action));
    }

    @Override
    public void suspendReads(Duration duration) {
      isSuspended = true;
      loop.schedule(
          duration,
          () -> {
            isSuspended = false;
            scheduleResume();
          });
    }

    @Override
    public void sendResponse(ApiMessage response) {
      encodeResponse(() -> response);
    }

    @Override
    public void sendCurrentResponse(Supplier<ApiMessage> responseFactory) {
      this.responseFactory = responseFactory;
      scheduleResume();
    }

    @Override
    public void reportReferral(Referral referral) {
      if (loop.getNanoTime() - openNanos > STARTUP_NANOS) {
        observer.onReferral(referral);
      }
    }

    /** Returns the response if it is complete. Call it only when it is the next to be sent. */
    @Nullable ByteBuffer prepareFrame() {
      Supplier<ApiMessage> factory = responseFactory;
      if (factory != null && (isClosed || pacer.canSendResponse())) {
        var _ = share.tryRun(header.apiKey(), () -> encodeResponse(factory));
      }
      return responseFrame;
    }

    private void encodeResponse(Supplier<ApiMessage> factory) {
      interruptAction = null;
      responseFactory = null;
      reservation.release();
      try {
        ApiMessage response = factory.get();
        responseFrame = ResponseEncoder.encodeResponse(header, version, response);
        bytesInFlight += responseFrame.remaining() - reservation.getSize();
        unsentBytes += responseFrame.remaining();
        budget.addResponseBytes(responseFrame.remaining());
        scheduleResume();
      } catch (RuntimeException e) { // The caller may be the worker, which must not fail with it.
        closeAfterFailure(e);
      }
    }

    @Override
    public void completeWithoutResponse() {
      reservation.release();
      oneWayRequestCount--;
      bytesInFlight -= reservation.getSize();
      scheduleResume();
    }

    @Override
    public void shutdownOutput() {
      ClientConnection.this.shutdownOutput();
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
