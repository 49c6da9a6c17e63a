package dev.ebb.admin.http;

import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.SocketAddress;
import java.net.URI;
import java.time.Duration;

/**
 * An HTTP request.
 *
 * @param pathSuffix the decoded part of the path that matched the route's {@code *}
 */
public record Request(
    String method,
    URI uri,
    HttpHeaders headers,
    SocketAddress localAddress,
    SocketAddress remoteAddress,
    InputStream body,
    Client client,
    boolean isFirstOnConnection,
    String pathSuffix) {
  /** The other end of the connection. */
  public interface Client {
    /** Returns whether it has closed the connection within {@code timeout}. */
    boolean awaitDisconnect(Duration timeout) throws IOException;
  }

  /** Returns the first value of a header, or an empty string. */
  public String getHeader(String name) {
    return headers.get(name, "");
  }

  Request withPathSuffix(String suffix) {
    return new Request(
        method,
        uri,
        headers,
        localAddress,
        remoteAddress,
        body,
        client,
        isFirstOnConnection,
        suffix);
  }

  public boolean hasContentType(String mediaType) {
    return getHeader("Content-Type").split(";", -1)[0].strip().equalsIgnoreCase(mediaType);
  }

  /** Returns the body, or refuses the request if its type is another or it is too large. */
  public byte[] readBody(String expectedContentType, int maxBytes) throws IOException {
    if (!hasContentType(expectedContentType)) {
      throw new HttpException(
          HttpURLConnection.HTTP_UNSUPPORTED_TYPE, "Content-Type must be " + expectedContentType);
    }
    byte[] bytes = body.readNBytes(maxBytes + 1);
    if (bytes.length > maxBytes) {
      throw new HttpException(
          HttpURLConnection.HTTP_ENTITY_TOO_LARGE, "the body exceeds " + maxBytes + " bytes");
    }
    return bytes;
  }
}
