package dev.ebb.connectors.http;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.sink.Sink;
import dev.ebb.api.sink.SinkBatch;
import dev.ebb.api.sink.SinkContext;
import dev.ebb.api.sink.SinkWriter;
import dev.ebb.cluster.security.Tls;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/**
 * Posts each record's value to a URL. A record's key and headers are percent-encoded, so they stay
 * text.
 */
final class HttpSink implements Sink {
  private static final String DEFAULT_TIMEOUT_MS = "30000";

  private final SinkContext context;
  private final HttpRequest template;
  private final Duration timeout;
  private final HttpClient client;

  HttpSink(SinkContext context) {
    this.context = context;
    String timeoutMs =
        context
            .properties()
            .getOrDefault(HttpSinkFactory.TIMEOUT_PROPERTY, DEFAULT_TIMEOUT_MS)
            .strip();
    if (!timeoutMs.matches("[1-9]\\d{0,8}")) {
      throw new IllegalArgumentException(
          HttpSinkFactory.TIMEOUT_PROPERTY
              + " must be a positive number, but is '"
              + timeoutMs
              + "'");
    }
    timeout = Duration.ofMillis(Long.parseLong(timeoutMs));
    template = createTemplate(context);
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    Optional.ofNullable(context.properties().get(HttpSinkFactory.AUTHORITY_PROPERTY))
        .ifPresent(file -> builder.sslContext(loadAuthorities(Path.of(file))));
    client = builder.build();
  }

  @Override
  public SinkWriter openWriter(String writerId) {
    return new HttpSinkWriter(client, timeout, this::createRequest);
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private HttpRequest createRequest(SinkBatch batch, int index) {
    Message message = batch.messages().get(index);
    Bytes value = Objects.requireNonNullElse(message.value(), Bytes.EMPTY);
    HttpRequest.Builder request =
        HttpRequest.newBuilder(template, (_, _) -> true)
            .POST(
                HttpRequest.BodyPublishers.ofByteArray(
                    value.array(), value.offset(), value.length()))
            .setHeader(
                "Idempotency-Key",
                String.join(
                    ":",
                    context.clusterId(),
                    context.topic(),
                    batch.partition() + ":" + batch.getOffset(index)))
            .setHeader("Ebb-Timestamp", Long.toString(message.timestampMs()));
    if (message.key() != null) {
      request.setHeader("Ebb-Key", encodeBytes(message.key()));
    }
    for (Message.Header header : message.headers()) {
      request.header(
          "Ebb-Header",
          encodeBytes(Bytes.encodeUtf8(header.name()))
              + (header.value() == null ? "" : "=" + encodeBytes(header.value())));
    }
    return request.build();
  }

  private static String encodeBytes(Bytes bytes) {
    var text =
        new String(bytes.array(), bytes.offset(), bytes.length(), StandardCharsets.ISO_8859_1);
    return URLEncoder.encode(text, StandardCharsets.ISO_8859_1).replace("+", "%20");
  }

  /** The JDK's messages quote the URL or the header, either of which may be a credential. */
  private static HttpRequest createTemplate(SinkContext context) {
    String url = context.getRequired(HttpSinkFactory.URL_PROPERTY).strip();
    HttpRequest.Builder request;
    try {
      request =
          HttpRequest.newBuilder(URI.create(url)).setHeader("Content-Type", "application/json");
    } catch (IllegalArgumentException _) {
      throw new IllegalArgumentException("the endpoint must be an http or https URL");
    }
    if (URI.create(url).getUserInfo() != null) {
      throw new IllegalArgumentException(
          "the endpoint must have no user name; set the property header.Authorization");
    }
    for (var property : context.properties().entrySet()) {
      if (property.getKey().startsWith(HttpSinkFactory.HEADER_PREFIX)) {
        // The JDK accepts Latin-1, and sends a question mark for it.
        if (!StandardCharsets.US_ASCII.newEncoder().canEncode(property.getValue())) {
          throw new IllegalArgumentException(
              "the value of the property '" + property.getKey() + "' must be ASCII");
        }
        try {
          request.setHeader(
              property.getKey().substring(HttpSinkFactory.HEADER_PREFIX.length()),
              property.getValue());
        } catch (IllegalArgumentException _) {
          throw new IllegalArgumentException(
              "the property '" + property.getKey() + "' is no header that a client can set");
        }
      }
    }
    return request.build();
  }

  private static SSLContext loadAuthorities(Path file) {
    try {
      return Tls.loadTrustingContext(file);
    } catch (SSLException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          HttpSinkFactory.AUTHORITY_PROPERTY + " has no PEM certificate", e);
    }
  }
}
