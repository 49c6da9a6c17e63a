package dev.ebb.clients;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;

/** An HTTP server that fails on demand. Unlike the JDK's, it notices when a client gives up. */
final class FaultyHttpPeer implements AutoCloseable {
  /** A request with this text always fails. */
  static final String INVALID_TEXT = "666";

  enum Fault {
    NONE,
    ERROR_FOR_ALL,
    NO_ANSWER
  }

  final AtomicInteger unansweredCount = new AtomicInteger();
  final AtomicInteger maxWaitingCount = new AtomicInteger();

  private final Set<Socket> waitingSockets = ConcurrentHashMap.newKeySet();
  private final ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final int statusForOne;
  private final int statusForAll;
  private final UnaryOperator<String> handler;
  private volatile Fault fault = Fault.NONE;

  /** {@code handler} maps a request's body, or else its path, to the response's body. */
  FaultyHttpPeer(int statusForOne, int statusForAll, UnaryOperator<String> handler)
      throws IOException {
    this.statusForOne = statusForOne;
    this.statusForAll = statusForAll;
    this.handler = handler;
    Thread.ofVirtual().start(this::acceptConnections);
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getLocalPort();
  }

  void setFault(Fault next) throws IOException {
    fault = next;
    for (Socket socket : waitingSockets) {
      socket.close();
    }
  }

  @Override
  public void close() throws IOException {
    server.close();
    setFault(Fault.NONE);
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = server.accept();
        Thread.ofVirtual().start(() -> answerRequest(socket));
      }
    } catch (IOException _) {
      // The server is closed.
    }
  }

  private void answerRequest(Socket socket) {
    try (socket) {
      var input =
          new BufferedReader(
              new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII));
      String request = readRequest(input);
      Fault current = fault;
      if (current == Fault.NO_ANSWER) {
        waitingSockets.add(socket);
        maxWaitingCount.accumulateAndGet(waitingSockets.size(), Math::max);
        unansweredCount.incrementAndGet();
        // A repair may have missed this socket.
        var _ = fault == current && input.read() < 0;
        return;
      }
      int ownStatus = request.contains(INVALID_TEXT) ? statusForOne : 200;
      int status = current == Fault.ERROR_FOR_ALL ? statusForAll : ownStatus;
      String body = status == 200 ? handler.apply(request) : "";
      socket
          .getOutputStream()
          .write(
              "HTTP/1.1 %d Test\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
                  .formatted(status, body.length(), body)
                  .getBytes(StandardCharsets.US_ASCII));
    } catch (IOException _) {
      // Either side has closed the connection.
    } finally {
      waitingSockets.remove(socket);
    }
  }

  private static String readRequest(BufferedReader input) throws IOException {
    String requestLine = input.readLine();
    int length = 0;
    for (String line = requestLine; !"".equals(line); line = input.readLine()) {
      if (line == null) {
        throw new IOException("the request is incomplete");
      }
      length = line.matches("(?i)content-length: \\d+") ? parseLength(line) : length;
    }
    var body = new StringBuilder();
    while (body.length() < length) {
      body.append((char) input.read());
    }
    return length > 0 ? body.toString() : requestLine.split(" ", 3)[1];
  }

  private static int parseLength(String header) {
    return Integer.parseInt(header.replaceAll("\\D", ""));
  }
}
