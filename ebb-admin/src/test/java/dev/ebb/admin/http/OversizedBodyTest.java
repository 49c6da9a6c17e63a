package dev.ebb.admin.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Address;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class OversizedBodyTest {
  @Test
  void clientThatSendsItsWholeBodyFirstReceivesTheRefusal() throws Exception {
    var server =
        HttpServers.startServer(
            new Address("127.0.0.1", 0),
            exchange -> {
              try (exchange) {
                exchange.sendResponseHeaders(413, 1);
                exchange.getResponseBody().write('x');
              }
            },
            null);
    byte[] body = new byte[20 << 20];
    try (var socket = new Socket("127.0.0.1", server.getAddress().getPort())) {
      String head =
          "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + body.length + "\r\n\r\n";
      socket.getOutputStream().write(head.getBytes(StandardCharsets.US_ASCII));
      socket.getOutputStream().write(body);
      assertThat(socket.getInputStream().readNBytes(12))
          .asString(StandardCharsets.US_ASCII)
          .isEqualTo("HTTP/1.1 413");
    } finally {
      server.stop(0);
    }
  }
}
