package dev.ebb.connectors.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.sink.RejectedRecordException;
import dev.ebb.api.sink.Sink;
import dev.ebb.api.sink.SinkBatch;
import dev.ebb.api.sink.SinkContext;
import dev.ebb.api.sink.SinkWriter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpSinkTest {
  private static final Message MESSAGE = new Message(null, Bytes.encodeUtf8("{}"));

  private final List<Headers> requests = new CopyOnWriteArrayList<>();
  private final List<String> bodies = new CopyOnWriteArrayList<>();
  private final Map<String, String> properties = new HashMap<>();
  private final Map<String, String> responseHeaders = new ConcurrentHashMap<>();
  private volatile int statusCode = 204;
  private volatile boolean sendsEndlessBody;
  private HttpServer server;
  private Sink sink;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          requests.add(exchange.getRequestHeaders());
          bodies.add(new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
          responseHeaders.forEach(exchange.getResponseHeaders()::set);
          exchange.sendResponseHeaders(statusCode, sendsEndlessBody ? 0 : -1);
          if (sendsEndlessBody) {
            exchange.getResponseBody().flush();
          } else {
            exchange.close();
          }
        });
    server.start();
    properties.put("url", "http://127.0.0.1:" + server.getAddress().getPort() + "/hook");
  }

  @AfterEach
  void stopServer() throws IOException {
    server.stop(0);
    if (sink != null) {
      sink.close();
    }
  }

  @Test
  void postsTheValueAndKeepsTheKeyAndHeadersAsText() throws Exception {
    properties.put("header.Authorization", "Bearer token");
    var header =
        new Message.Header("a\r\nX-Injected: 1", Bytes.wrap(new byte[] {(byte) 0xff, '='}));
    writeMessage(
        openWriter(),
        new Message(
            Bytes.encodeUtf8("ä b\r\n"), Bytes.encodeUtf8("{\"x\": 1}"), List.of(header), 5));

    assertThat(bodies).containsExactly("{\"x\": 1}");
    Headers headers = requests.getFirst();
    assertThat(
            Stream.of(
                    "Idempotency-Key",
                    "Authorization",
                    "Ebb-Key",
                    "Ebb-Header",
                    "Ebb-Timestamp",
                    "X-Injected")
                .map(headers::getFirst))
        .containsExactly(
            "cluster:out:3:17",
            "Bearer token",
            "%C3%A4%20b%0D%0A",
            "a%0D%0AX-Injected%3A%201=%FF%3D",
            "5",
            null);
  }

  @ParameterizedTest
  @CsvSource({
    "400, true",
    "413, true",
    "422, true",
    "302, false",
    "401, false",
    "404, false",
    "409, false",
    "429, false",
    "500, false"
  })
  void blamesTheRecordOnlyForAStatusThatConcernsIt(int code, boolean isRejection) throws Exception {
    statusCode = code;
    responseHeaders.put("Location", "/elsewhere");
    SinkWriter writer = openWriter();

    assertThatThrownBy(() -> writeMessage(writer, MESSAGE))
        .isInstanceOf(isRejection ? RejectedRecordException.class : IOException.class)
        .hasMessageContaining("status " + code);
    assertThat(requests).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"600 | 1", "Fri, 31 Dec 2100 23:59:59 GMT | 1", "0 | 2", "soon | 2"})
  void sendsNothingBeforeRetryAfter(String retryAfter, int expectedRequestCount) throws Exception {
    statusCode = 429;
    responseHeaders.put("Retry-After", retryAfter);
    SinkWriter writer = openWriter();

    assertThatThrownBy(() -> writeMessage(writer, MESSAGE)).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> writeMessage(writer, MESSAGE)).isInstanceOf(IOException.class);
    assertThat(requests).hasSize(expectedRequestCount);
  }

  @Test
  void deliversARecordWhoseStatus204HasAContentLength() throws Exception {
    responseHeaders.put("Content-Length", "2");

    writeMessage(openWriter(), MESSAGE);

    assertThat(requests).hasSize(1);
  }

  @Test
  void givesUpOnAResponseThatNeverEnds() throws Exception {
    properties.put("timeout.ms", "200");
    statusCode = 200;
    sendsEndlessBody = true;
    SinkWriter writer = openWriter();

    assertThatThrownBy(() -> writeMessage(writer, MESSAGE)).hasMessageContaining("within 200 ms");
  }

  @ParameterizedTest
  @CsvSource({
    "url, ftp://secret",
    "url, http://user:secret@127.0.0.1",
    "url, http://127.0.0.1/a secret",
    "header.Host, secret",
    "header.X-Site, Zürich secret",
    "secret, x",
    "timeout.ms, 0"
  })
  void refusesInvalidPropertiesWithoutQuotingCredentials(String name, String value) {
    properties.put(name, value);

    assertThatThrownBy(this::openWriter)
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageNotContaining("secret");
  }

  private SinkWriter openWriter() throws Exception {
    sink =
        new HttpSinkFactory()
            .createSink(new SinkContext("cluster", "out", "http:hook", properties));
    return sink.openWriter("writer");
  }

  private static void writeMessage(SinkWriter writer, Message message) throws Exception {
    writer.writeBatches(List.of(new SinkBatch(3, 10, 18, List.of(message))));
  }
}
