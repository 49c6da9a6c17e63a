package dev.ebb.admin.http;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamWriteFeature;

/** A response with a UTF-8 body. */
public record Response(int statusCode, Map<String, String> headers, Body body) {
  /** A streamed response holds memory that other requests wait for. */
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);

  /** Sends the status line, the headers and the content. It is called once. */
  @FunctionalInterface
  public interface Body {
    void sendTo(HttpExchange exchange, int statusCode) throws IOException;
  }

  public static Response create(int statusCode, String contentType, String text) {
    return new Response(
        statusCode,
        Map.of("Content-Type", contentType),
        (exchange, status) -> {
          byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
          exchange.sendResponseHeaders(status, bytes.length == 0 ? -1 : bytes.length);
          exchange.getResponseBody().write(bytes);
        });
  }

  /**
   * Like {@link #createJson}, without holding the text in memory. {@code onEnd} runs once it is
   * sent, or has failed.
   */
  public static Response createStreamedJson(Object value, Runnable onEnd) {
    return new Response(
        HttpURLConnection.HTTP_OK,
        Map.of("Content-Type", Json.CONTENT_TYPE),
        (exchange, status) -> {
          try {
            exchange.sendResponseHeaders(status, 0);
            var output =
                new OutputStreamWriter(
                    new TimedOutputStream(exchange.getResponseBody(), WRITE_TIMEOUT),
                    StandardCharsets.UTF_8);
            Json.MAPPER
                .writer()
                .without(StreamWriteFeature.AUTO_CLOSE_TARGET)
                .writeValue(output, value);
            output.append('\n').flush();
          } catch (JacksonException e) {
            throw new IOException(e);
          } finally {
            onEnd.run();
          }
        });
  }

  /** Returns status 200 with {@code value} as JSON. */
  public static Response createJson(Object value) {
    return create(HttpURLConnection.HTTP_OK, Json.CONTENT_TYPE, formatJson(value));
  }

  public static Response createError(int statusCode, String message) {
    return create(statusCode, Json.CONTENT_TYPE, formatJson(Map.of("error", message)));
  }

  public Response withHeader(String name, String value) {
    var extendedHeaders = new HashMap<>(headers);
    extendedHeaders.put(name, value);
    return new Response(statusCode, extendedHeaders, body);
  }

  void sendTo(HttpExchange exchange) throws IOException {
    headers.forEach(exchange.getResponseHeaders()::set);
    exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
    exchange.getResponseHeaders().set("X-Frame-Options", "DENY");
    body.sendTo(exchange, statusCode);
  }

  private static String formatJson(Object value) {
    return Json.MAPPER.writeValueAsString(value) + "\n";
  }
}
