package dev.ebb.admin.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.security.NodeCredentials;
import dev.ebb.cluster.security.Right;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class HttpServerTest {
  private static final String POST = "POST /echo HTTP/1.1\r\nContent-Type: text/plain\r\n";
  private static final String CLOSE = "Connection: close\r\n";

  private final CompletableFuture<Boolean> streamEnd = new CompletableFuture<>();

  @AutoClose
  private final HttpServer server =
      new HttpServer(new Address("127.0.0.1", 0), createRouter(), null);

  @Test
  void answersEachClientAmongSilentConnections() throws IOException {
    var silent = new ArrayList<Socket>();
    try {
      for (int count = 1; count <= 8192; count++) {
        silent.add(sendText(""));
        if (count % 512 == 0) {
          assertThat(exchangeText(POST + CLOSE + "\r\n")).startsWith("HTTP/1.1 200");
        }
      }
    } finally {
      for (Socket socket : silent) {
        socket.close();
      }
    }
  }

  @Test
  void refusesOversizedBodyOfClientThatSendsItWhole() throws IOException {
    String body = "x".repeat(20 << 20);
    assertThat(exchangeText(POST + CLOSE + "Content-Length: " + body.length() + "\r\n\r\n" + body))
        .startsWith("HTTP/1.1 413");
  }

  @Test
  void answersPipelinedRequestsInOrder() throws IOException {
    String chunked = POST + "Transfer-Encoding: chunked\r\n\r\n2\r\nfi\r\n3\r\nrst\r\n0\r\n\r\n";
    String unread = "POST /absent HTTP/1.1\r\nContent-Length: 4\r\n\r\nbody";
    assertThat(exchangeText(chunked + unread + POST + CLOSE + "Content-Length: 4\r\n\r\nlast"))
        .containsSubsequence("<first>", "HTTP/1.1 404", "<last>");
  }

  @Test
  void passesNoTruncatedBodyToHandler() throws IOException {
    try (Socket socket = sendText(POST + "Content-Length: 9\r\n\r\npart")) {
      socket.shutdownOutput();
      assertThat(socket.getInputStream().readAllBytes()).isEmpty();
    }
  }

  @Test
  void streamsWithoutChunksToOldClient() throws IOException {
    assertThat(exchangeText("GET /stream/2 HTTP/1.0\r\n\r\n")).endsWith("xxx\"]\n");
  }

  @Test
  void endsStreamWhenClientStopsReading() throws IOException {
    try (Socket _ = sendText("GET /stream/100000 HTTP/1.1\r\n\r\n")) {
      assertThat(streamEnd).succeedsWithin(Duration.ofSeconds(40));
    }
  }

  private Router createRouter() {
    var router = new Router(new AccessPolicy(NodeCredentials.NONE, List.of()));
    router.addRoutes(
        List.of(
            new Route("POST", "/echo", Right.PRODUCE, HttpServerTest::echoBody),
            new Route("GET", "/stream/*", Right.CONSUME, this::streamLines)));
    return router;
  }

  private static Response echoBody(Request request) throws IOException {
    var text = new String(request.readBody("text/plain", 100), StandardCharsets.UTF_8);
    return Response.create(200, "text/plain", "<" + text + ">");
  }

  private Response streamLines(Request request) {
    return Response.createStreamedJson(
        Collections.nCopies(Integer.parseInt(request.pathSuffix()), "x".repeat(1000)),
        () -> streamEnd.complete(true));
  }

  private String exchangeText(String request) throws IOException {
    try (Socket socket = sendText(request)) {
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII);
    }
  }

  private Socket sendText(String text) throws IOException {
    var socket = new Socket("127.0.0.1", server.getPort());
    socket.setSoTimeout(20_000);
    socket.getOutputStream().write(text.getBytes(StandardCharsets.US_ASCII));
    return socket;
  }
}
