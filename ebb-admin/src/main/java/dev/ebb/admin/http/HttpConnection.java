package dev.ebb.admin.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the requests of one connection in turn. Only an authorized one stays open. */
final class HttpConnection {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);
  private static final int CHUNK_BYTES = 64 << 10;

  private final Router router;
  private final Semaphore persistentPermits;
  private final Runnable onAuthorized;
  private boolean isPersistent;

  HttpConnection(Router router, Semaphore persistentPermits, Runnable onAuthorized) {
    this.router = router;
    this.persistentPermits = persistentPermits;
    this.onAuthorized = onAuthorized;
  }

  /** Blocks until the connection has ended. */
  void serveRequests(BlockingChannel channel) {
    try {
      boolean staysOpen = true;
      for (boolean isFirst = true; staysOpen; isFirst = false) {
        staysOpen =
            serveRequest(
                channel, (HttpRequest) channel.readMessage(IDLE_TIMEOUT.toNanos()), isFirst);
      }
    } catch (IOException failure) {
      LOG.debug("Closing an HTTP connection: {}", failure.toString());
    } finally {
      channel.close();
      persistentPermits.release(isPersistent ? 1 : 0);
    }
  }

  /** Returns whether the connection stays open. */
  private boolean serveRequest(BlockingChannel channel, HttpRequest head, boolean isFirst)
      throws IOException {
    var body = new RequestBody(channel);
    Response response;
    try {
      var request =
          new Request(
              head.method().name(),
              parseUri(head),
              head.headers(),
              channel.getLocalAddress(),
              channel.getRemoteAddress(),
              body,
              channel::awaitDisconnect,
              isFirst,
              /* pathSuffix= */ "");
      response = router.createResponse(request, this::recordAuthorization);
    } catch (HttpException refusal) {
      response = refusal.getResponse();
    } catch (RuntimeException failure) {
      LOG.error("Cannot answer a {} request", head.method(), failure);
      response = Response.createError(HttpURLConnection.HTTP_INTERNAL_ERROR, "see the node's log");
    }
    boolean isValid = head.decoderResult().isSuccess();
    boolean staysOpen =
        isValid && isPersistent && HttpUtil.isKeepAlive(head) && supportsChunks(head);
    sendResponse(channel, head, response, staysOpen);
    if (isValid) {
      // Closing with an unread body resets the connection, and the client loses the response.
      body.transferTo(OutputStream.nullOutputStream());
    }
    return staysOpen;
  }

  private void recordAuthorization() {
    onAuthorized.run();
    isPersistent = isPersistent || persistentPermits.tryAcquire();
  }

  private static URI parseUri(HttpRequest head) {
    if (head.decoderResult().isFailure()) {
      throw createBadRequest(head.decoderResult().cause());
    }
    try {
      return new URI(head.uri());
    } catch (URISyntaxException failure) {
      throw createBadRequest(failure);
    }
  }

  private static HttpException createBadRequest(Throwable cause) {
    return new HttpException(
        HttpURLConnection.HTTP_BAD_REQUEST, "the request is malformed: " + cause.getMessage());
  }

  private static boolean supportsChunks(HttpRequest head) {
    return !head.protocolVersion().equals(HttpVersion.HTTP_1_0);
  }

  private static void sendResponse(
      BlockingChannel channel, HttpRequest request, Response response, boolean staysOpen)
      throws IOException {
    try (Response.Body body = response.body()) {
      var head =
          new DefaultHttpResponse(
              HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.statusCode()));
      response.headers().forEach(head.headers()::set);
      head.headers().set("X-Content-Type-Options", "nosniff").set("X-Frame-Options", "DENY");
      HttpUtil.setKeepAlive(head, staysOpen);
      body.getLength()
          .ifPresentOrElse(
              length -> HttpUtil.setContentLength(head, length),
              () -> HttpUtil.setTransferEncodingChunked(head, supportsChunks(request)));
      if (body.getLength().orElse(Long.MAX_VALUE) <= CHUNK_BYTES) {
        ByteBuf content = Unpooled.buffer();
        body.writeTo(new ByteBufOutputStream(content));
        channel.writeMessage(
            new DefaultFullHttpResponse(
                head.protocolVersion(),
                head.status(),
                content,
                head.headers(),
                EmptyHttpHeaders.INSTANCE));
        return;
      }
      channel.writeMessage(head);
      var output = new BufferedOutputStream(new ContentStream(channel), CHUNK_BYTES);
      body.writeTo(output);
      output.flush();
      channel.writeMessage(LastHttpContent.EMPTY_LAST_CONTENT);
    }
  }

  private static final class ContentStream extends OutputStream {
    private final BlockingChannel channel;

    ContentStream(BlockingChannel channel) {
      this.channel = channel;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value});
    }

    /** Writes in chunks, since each write has its own timeout. */
    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      for (int start = 0; start < length; start += CHUNK_BYTES) {
        int count = Math.min(CHUNK_BYTES, length - start);
        channel.writeMessage(
            new DefaultHttpContent(Unpooled.wrappedBuffer(bytes, offset + start, count)));
      }
    }
  }
}
