package dev.ebb.admin.http;

import dev.ebb.api.codec.Bytes;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamWriteFeature;

/** A response with a UTF-8 body. */
public record Response(int statusCode, Map<String, String> headers, Body body) {
  /** A response's content, which is written at most once, and then closed. */
  public interface Body extends AutoCloseable {
    OptionalLong getLength();

    void writeTo(OutputStream output) throws IOException;

    @Override
    default void close() {}
  }

  private record TextBody(Bytes text) implements Body {
    @Override
    public OptionalLong getLength() {
      return OptionalLong.of(text.length());
    }

    @Override
    public void writeTo(OutputStream output) throws IOException {
      output.write(text.array(), text.offset(), text.length());
    }
  }

  private record StreamedJsonBody(Object value) implements Body {
    @Override
    public OptionalLong getLength() {
      return OptionalLong.empty();
    }

    @Override
    public void writeTo(OutputStream output) throws IOException {
      var writer = new OutputStreamWriter(output, StandardCharsets.UTF_8);
      try {
        Json.MAPPER
            .writer()
            .without(StreamWriteFeature.AUTO_CLOSE_TARGET)
            .writeValue(writer, value);
      } catch (JacksonException e) {
        throw new IOException(e);
      }
      writer.append('\n').flush();
    }
  }

  private record ObservedBody(Body content, Runnable onEnd) implements Body {
    @Override
    public OptionalLong getLength() {
      return content.getLength();
    }

    @Override
    public void writeTo(OutputStream output) throws IOException {
      content.writeTo(output);
    }

    @Override
    public void close() {
      content.close();
      onEnd.run();
    }
  }

  public static Response create(int statusCode, String contentType, String text) {
    return new Response(
        statusCode,
        Map.of("Content-Type", contentType),
        new TextBody(Bytes.wrap(text.getBytes(StandardCharsets.UTF_8))));
  }

  /**
   * Like {@link #createJson}, without holding the text in memory. {@code onEnd} runs once it is
   * sent, or has failed.
   */
  public static Response createStreamedJson(Object value, Runnable onEnd) {
    return new Response(
            HttpURLConnection.HTTP_OK,
            Map.of("Content-Type", Json.CONTENT_TYPE),
            new StreamedJsonBody(value))
        .withEndAction(onEnd);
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

  /** {@code onEnd} runs once the response is sent, or has failed. */
  public Response withEndAction(Runnable onEnd) {
    return new Response(statusCode, headers, new ObservedBody(body, onEnd));
  }

  private static String formatJson(Object value) {
    return Json.MAPPER.writeValueAsString(value) + "\n";
  }
}
