package dev.ebb.state.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;

/** Gives the store the responses that S3 documents, and that a healthy server never sends. */
class S3ResponsesTest {
  private static final String LISTING =
      "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>cluster/</Key></Contents>"
          + "<Contents><Key>cluster/object</Key></Contents></ListBucketResult>";
  private static final String SLOW_DOWN = "<Error><Code>SlowDown</Code></Error>";

  /** The connection closes {@code missingBytes} before the declared end of the body. */
  private record Response(int status, String body, int missingBytes) {
    Response(int status, String body) {
      this(status, body, 0);
    }
  }

  private final Queue<Response> nextResponses = new ConcurrentLinkedQueue<>();
  private volatile Response defaultResponse = new Response(200, LISTING);
  private volatile boolean hasCredentials = true;
  private volatile String chunkedRange = "";
  private HttpServer server;
  private S3ObjectStore store;

  @BeforeEach
  void openStore() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
            0,
            "/",
            this::sendResponse);
    server.start();
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    store =
        S3ObjectStore.open(
            URI.create("s3://bucket/cluster"), endpoint, "us-east-1", this::getCredentials);
  }

  @AfterEach
  void stopServer() {
    store.close();
    server.stop(0);
  }

  @Test
  void readsARangeWithoutContentLength() {
    chunkedRange = "bytes 2-4/10";
    defaultResponse = new Response(206, "cde");
    var target = ByteBuffer.allocate(3);

    assertThatCode(() -> store.read("object", target, 2)).doesNotThrowAnyException();

    assertThat(target.array()).asString(StandardCharsets.UTF_8).isEqualTo("cde");
    assertThatThrownBy(() -> store.read("object", target.clear(), 3))
        .isInstanceOf(IOException.class);
  }

  @Test
  void omitsTheDirectoryMarkersThatTheConsoleCreates() throws IOException {
    assertThat(store.listObjects("")).containsExactly("object");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "<html></html>",
        "<ListBucketResult><IsTr",
        "<Error><Code>AccessDenied</Code></Error>"
      })
  void takesNoInvalidListingWithStatus200ForAnEmptyOne(String body) {
    defaultResponse = new Response(200, body);
    assertThatThrownBy(() -> store.listObjects("")).isInstanceOf(IOException.class);
  }

  @Test
  void deletesAnAbsentObjectButNotFromAnAbsentBucket() throws IOException {
    defaultResponse = new Response(404, "<Error><Code>NoSuchKey</Code></Error>");
    store.delete("absent");
    defaultResponse = new Response(404, "<Error><Code>NoSuchBucket</Code></Error>");
    assertThatThrownBy(() -> store.delete("absent")).hasMessageContaining("does not exist");
  }

  @Test
  void retriesAfterATruncatedListingOrError() throws IOException {
    nextResponses.add(new Response(200, LISTING, 50));
    assertThat(store.listObjects("")).containsExactly("object");

    defaultResponse = new Response(404, "<Error><Code>NoSuchKey</Code></Error>");
    nextResponses.add(new Response(404, defaultResponse.body, 20));
    assertThat(store.findTagged("absent")).isEmpty();
  }

  @Test
  void retriesAfterSlowDown() throws IOException {
    nextResponses.addAll(
        List.of(new Response(503, SLOW_DOWN), new Response(503, SLOW_DOWN), new Response(200, "")));
    store.put("object", new byte[1]);
    assertThat(nextResponses).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"<Error><Code>InternalError</Code></Error>", "<html>Sign in</html>"})
  void failsWritesWithStatus200AndAnErrorBody(String body) {
    defaultResponse = new Response(200, body);
    assertThatThrownBy(() -> store.put("small", new byte[1])).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> store.put("large", new byte[2 << 20])).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> store.delete("small")).isInstanceOf(IOException.class);
  }

  @Test
  void backsOffUntilThrottlingEnds() throws IOException {
    var delays = new ArrayList<Duration>();
    defaultResponse = new Response(503, SLOW_DOWN);
    RetryingObjectStore.Sleeper sleeper =
        delay -> {
          delays.add(delay);
          defaultResponse = new Response(200, "");
        };

    new RetryingObjectStore(() -> store, sleeper).put("object", new byte[1]);

    assertThat(delays).hasSize(1);
  }

  @Test
  void takesOnlyAnOutageForTransient() {
    defaultResponse = new Response(403, "<Error><Code>AccessDenied</Code></Error>");
    assertThatThrownBy(() -> store.get("object")).isExactlyInstanceOf(IOException.class);

    server.stop(0);
    assertThatThrownBy(() -> store.get("object")).isInstanceOf(TransientStoreException.class);
  }

  @Test
  void reportsAFailedRenewalOfCredentialsLikeAnOutage() {
    hasCredentials = false;
    assertThatThrownBy(() -> store.put("object", new byte[1]))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("exit code 1");
    assertThatThrownBy(() -> store.read("object", ByteBuffer.allocate(1), 0))
        .isInstanceOf(IOException.class);
  }

  private AwsCredentials getCredentials() {
    if (!hasCredentials) {
      throw new IllegalStateException(new IllegalStateException("exit code 1"));
    }
    return AwsBasicCredentials.create("access", "secret");
  }

  private void sendResponse(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      Response response = Objects.requireNonNullElse(nextResponses.poll(), defaultResponse);
      byte[] body = response.body.getBytes(StandardCharsets.UTF_8);
      if (chunkedRange.isEmpty()) {
        exchange.sendResponseHeaders(response.status, body.length == 0 ? -1 : body.length);
      } else {
        exchange.getResponseHeaders().add("Content-Range", chunkedRange);
        exchange.sendResponseHeaders(response.status, 0);
      }
      exchange.getResponseBody().write(body, 0, body.length - response.missingBytes);
      exchange.getResponseBody().flush();
    }
  }
}
