package dev.ebb.admin.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Address;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SilentConnectionsTest {
  @Test
  @ExpectedToFail(
      value = "The JDK's server refuses the newest connection, and cannot close a silent one",
      withExceptions = AssertionError.class)
  void answersEachClientAmongSilentConnections() throws IOException {
    var server =
        HttpServers.startServer(
            new Address("127.0.0.1", 0),
            exchange -> {
              try (exchange) {
                exchange.sendResponseHeaders(204, -1);
              }
            },
            null);
    int port = server.getAddress().getPort();
    var silent = new ArrayList<Socket>();
    try {
      // On a slow machine, the first connections may time out before the last ones open.
      for (int count = 1; count <= 2 * HttpServers.MAX_CONNECTIONS; count++) {
        silent.add(new Socket("127.0.0.1", port));
        if (count % 512 == 0) {
          assertThat(requestStatusLine(port)).isEqualTo("HTTP/1.1 204");
        }
      }
    } finally {
      for (Socket socket : silent) {
        socket.close();
      }
      server.stop(0);
    }
  }

  private static String requestStatusLine(int port) throws IOException {
    try (var socket = new Socket("127.0.0.1", port)) {
      socket
          .getOutputStream()
          .write("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
      return new String(socket.getInputStream().readNBytes(12), StandardCharsets.US_ASCII);
    } catch (SocketException reset) {
      return reset.toString();
    }
  }
}
