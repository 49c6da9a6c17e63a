package dev.ebb.state.objects;

import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.HttpsURLConnection;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;

/**
 * The SDK's transport, over {@link HttpURLConnection}. Its own blocking clients write a body 8 KiB
 * at a time, and on an overlay network each such packet costs more than its bytes.
 */
final class S3HttpClient implements SdkHttpClient {
  static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(30);
  static final int WRITE_BYTES = 256 << 10;

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final long MIN_UPLOAD_BYTES_PER_SECOND = 256 << 10;

  @FunctionalInterface
  interface BodyWrite {
    void run() throws IOException;
  }

  static {
    // The JDK keeps 5 idle connections per server, so a burst of block reads would reconnect.
    System.getProperties().putIfAbsent("http.maxConnections", "64");
  }

  static Duration getUploadTimeout(long sizeBytes) {
    return SOCKET_TIMEOUT.plusSeconds(sizeBytes / MIN_UPLOAD_BYTES_PER_SECOND);
  }

  /**
   * S3 may send status 200 before a write has failed, and then reports the error in the body. The
   * body of a successful PUT or DELETE has at most the whitespace that keeps the connection alive.
   */
  static boolean isErrorBody(byte[] writeResponseBody) {
    return !new String(writeResponseBody, StandardCharsets.UTF_8).isBlank();
  }

  /** Returns a connection that has yet to send its request. */
  static HttpURLConnection openConnection(URL url, Map<String, List<String>> headers)
      throws IOException {
    var connection = (HttpURLConnection) url.openConnection();
    if (connection instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(AbortableTlsSockets.INSTANCE);
    }
    connection.setConnectTimeout((int) CONNECT_TIMEOUT.toMillis());
    connection.setReadTimeout((int) SOCKET_TIMEOUT.toMillis());
    connection.setInstanceFollowRedirects(false);
    headers.forEach(
        (name, values) -> {
          // The signature omits this header, which would add a round trip to each upload.
          if (!"Expect".equalsIgnoreCase(name)) {
            connection.setRequestProperty(name, String.join(",", values));
          }
        });
    return connection;
  }

  /**
   * Runs {@code write}, and closes {@code connection} if that exceeds {@code timeout}. The socket's
   * timeout covers only reads, and the SDK's interrupts the thread, which closes the uploaded file.
   */
  static void runWithTimeout(HttpURLConnection connection, Duration timeout, BodyWrite write)
      throws IOException {
    var completion = new CompletableFuture<Void>();
    var _ =
        completion
            .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    Thread.startVirtualThread(connection::disconnect);
                  }
                });
    try {
      write.run();
    } finally {
      completion.complete(null);
    }
  }

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    SdkHttpRequest head = request.httpRequest();
    try {
      HttpURLConnection connection = openConnection(head.getUri().toURL(), head.headers());
      connection.setRequestMethod(head.method().name());
      return new Exchange(connection, request);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {}

  private record Exchange(HttpURLConnection connection, HttpExecuteRequest request)
      implements ExecutableHttpRequest {
    @Override
    public HttpExecuteResponse call() throws IOException {
      try {
        Optional<ContentStreamProvider> body = request.contentStreamProvider();
        if (body.isPresent()) {
          writeBody(body.get());
        }
        return readResponse();
      } catch (IOException | RuntimeException e) {
        abort();
        throw e;
      }
    }

    @Override
    public void abort() {
      connection.disconnect();
    }

    private void writeBody(ContentStreamProvider body) throws IOException {
      long length =
          Long.parseLong(request.httpRequest().firstMatchingHeader("Content-Length").orElseThrow());
      // A proxy may take the body long before the store has it, and a retry would double the load.
      connection.setReadTimeout(Math.toIntExact(getUploadTimeout(length).toMillis()));
      connection.setDoOutput(true);
      connection.setFixedLengthStreamingMode(length);
      runWithTimeout(
          connection,
          getUploadTimeout(length),
          () -> {
            try (OutputStream output =
                new BufferedOutputStream(
                    connection.getOutputStream(), Math.clamp(length, 1, WRITE_BYTES))) {
              body.newStream().transferTo(output);
            }
          });
    }

    private HttpExecuteResponse readResponse() throws IOException {
      int status = connection.getResponseCode();
      SdkHttpResponse.Builder head =
          SdkHttpResponse.builder().statusCode(status).statusText(connection.getResponseMessage());
      connection
          .getHeaderFields()
          .forEach(
              (name, values) -> {
                if (name != null) { // The status line has none.
                  head.putHeader(name, values);
                }
              });
      InputStream body =
          status < HttpURLConnection.HTTP_BAD_REQUEST
              ? connection.getInputStream()
              : connection.getErrorStream();
      SdkHttpRequest sent = request.httpRequest();
      boolean isAcceptedWrite =
          status == HttpURLConnection.HTTP_OK
              && Set.of(SdkHttpMethod.PUT, SdkHttpMethod.DELETE).contains(sent.method());
      boolean isXml =
          status >= HttpURLConnection.HTTP_BAD_REQUEST
              || sent.firstMatchingRawQueryParameter("list-type").isPresent();
      if (body != null && (isAcceptedWrite || isXml)) {
        byte[] content = readWholeBody(body);
        body = new ByteArrayInputStream(content);
        if (isAcceptedWrite && isErrorBody(content)) {
          head.statusCode(HttpURLConnection.HTTP_INTERNAL_ERROR);
        }
      }
      return HttpExecuteResponse.builder()
          .response(head.build())
          .responseBody(body == null ? null : AbortableInputStream.create(body, this))
          .build();
    }

    /** The SDK repeats a request after an {@link IOException}, but not after malformed XML. */
    private byte[] readWholeBody(InputStream body) throws IOException {
      try (body) {
        byte[] content = body.readAllBytes();
        if (content.length < connection.getContentLengthLong()) {
          throw new IOException(
              "the response has %d of its %d bytes"
                  .formatted(content.length, connection.getContentLengthLong()));
        }
        return content;
      }
    }
  }
}
