package dev.ebb.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.admin.AdminMessage;
import dev.ebb.admin.AdminServer;
import dev.ebb.admin.UploadRoutes;
import dev.ebb.admin.http.AccessPolicy;
import dev.ebb.admin.http.Router;
import dev.ebb.cli.client.AdminClient;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.CoordinatorList;
import dev.ebb.cluster.security.NodeCredentials;
import dev.ebb.cluster.security.Secrets;
import dev.ebb.cluster.system.NettyEventLoop;
import dev.ebb.cluster.system.NettyNetwork;
import dev.ebb.state.objects.DirectoryObjectStore;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.SocketException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdminServerTest {
  private static final Address ANY_PORT = new Address("127.0.0.1", 0);
  private static final AccessPolicy POLICY = new AccessPolicy(NodeCredentials.NONE, List.of());

  private final NettyEventLoop loop = new NettyEventLoop("test", Throwable::printStackTrace);
  private NettyNetwork leader;
  private AdminServer server;

  @BeforeEach
  void startServer(@TempDir Path storeDirectory) throws IOException {
    var unresponsive = new NettyNetwork(loop, ANY_PORT, ANY_PORT.host(), NodeCredentials.NONE);
    unresponsive.listen(AdminMessage.PROTOCOL, loop, (_, _) -> {});
    leader = new NettyNetwork(loop, ANY_PORT, ANY_PORT.host(), NodeCredentials.NONE);
    leader.listen(
        AdminMessage.PROTOCOL,
        loop,
        (connection, request) -> connection.send(AdminMessage.Reply.createSuccess(request)));
    var coordinators =
        new CoordinatorList(
            Map.of(new NodeId(1), unresponsive.getAddress(), new NodeId(2), leader.getAddress()));
    server = new AdminServer(ANY_PORT, loop, leader, coordinators, POLICY);
    var store = new DirectoryObjectStore(storeDirectory);
    store.initialize();
    server.addRoutes(UploadRoutes.createRoutes(store));
  }

  @AfterEach
  void stopServer() {
    server.close();
    loop.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /scale       | application/json | {"workers": 5}      | 200 | {"worker_count":5}
          /scale       | application/json | {"workers": "auto"} | 200 | {"worker_count":null}
          /scale       | application/json | {"workers": 0}      | 400 | N >= 1
          /scale       | application/json | {"workers":         | 400 | N >= 1
          /scale       | text/plain       | {"workers": 5}      | 415 | Content-Type
          /resume      | application/json | {"task": "t"}       | 200 | "task":"t","waiver":"NONE"
          /resume      | application/json | {"task": "t", "accept": "loss"} | 200 | "waiver":"LOSS"
          /resume      | application/json | {"task": "t", "accept": "all"}  | 400 | but is
          /accept-loss | application/json | {"log": "l"}        | 200 | {"log":"l"}
          /accept-loss | application/json | {"log": 2}          | 400 | must have a string
          /deployment         | text/plain               | x    | 415 | Content-Type
          /deployment         | application/octet-stream | x    | 400 | not a deployment
          /deployment/parts   | multipart/form-data      | x    | 415 | Content-Type
          /deployment/content | text/plain               | x    | 415 | Content-Type
          /deployment/content | application/octet-stream | ../x | 400 | id of a part
          """)
  void relaysOnlyValidRequestsToTheLeader(
      String path, String contentType, String body, int expectedCode, String expectedText)
      throws Exception {
    var request =
        HttpRequest.newBuilder(server.getUrl().resolve(path))
            .header("Content-Type", contentType)
            .POST(BodyPublishers.ofString(body));
    try (var client = HttpClient.newHttpClient()) {
      HttpResponse<String> response = client.send(request.build(), BodyHandlers.ofString());
      assertThat(response.statusCode()).isEqualTo(expectedCode);
      assertThat(response.body()).contains(expectedText);
    }
  }

  @Test
  void reportsWhyThereIsNoLeader() throws IOException {
    var follower = new NettyNetwork(loop, ANY_PORT, ANY_PORT.host(), NodeCredentials.NONE);
    follower.listen(
        AdminMessage.PROTOCOL,
        loop,
        (connection, _) -> {
          connection.send(new AdminMessage.Waiting(List.of("node-2 does not vote")));
          connection.close();
        });
    server.close();
    try (var leaderless =
            new AdminServer(
                ANY_PORT,
                loop,
                leader,
                new CoordinatorList(Map.of(new NodeId(1), follower.getAddress())),
                POLICY);
        var client = new AdminClient(leaderless.getUrl(), null)) {
      assertThatThrownBy(client::getStatus)
          .hasMessage("the coordinators have no leader; node-2 does not vote");
    }
  }

  @Test
  void refusesMalformedAndOversizedRequestsWhileOthersAreIncomplete() throws IOException {
    var incomplete = new ArrayList<Socket>();
    for (int count = 0; count < Router.MAX_AUTHORIZED_REQUESTS / 2; count++) {
      incomplete.add(sendRaw("GET /sta"));
    }
    String post = "POST /scale HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: ";

    assertThat(readStatusLine(sendRaw("\0\1\r\n\r\n"))).contains("400");
    assertThat(readStatusLine(sendRaw(post + "-5\r\n\r\n"))).contains("400");
    assertThat(readStatusLine(sendRaw(post + "4000\r\n\r\n" + "[".repeat(4000)))).contains("400");
    assertThat(readStatusLine(sendRaw(post + "5000\r\n\r\n" + " ".repeat(5000)))).contains("413");
    assertThat(
            readStatusLine(sendRaw("GET / HTTP/1.1\r\nName: " + "x".repeat(20_000) + "\r\n\r\n")))
        .satisfiesAnyOf(
            line -> assertThat(line).contains("400"), line -> assertThat(line).isNull());
    assertThat(readStatusLine(sendRaw("GET /status HTTP/1.1\r\n\r\n"))).contains("200");
    for (Socket socket : incomplete) {
      assertThat(readStatusLine(socket)).isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "GET /sta", "POST /absent HTTP/1.1\r\nContent-Length: 9\r\n\r\n"})
  void servesARequestWhileManyUnauthorizedConnectionsAreOpen(String prefix) throws IOException {
    var sockets = new ArrayList<Socket>();
    try {
      for (int count = 0; count < 3 * Router.MAX_AUTHORIZED_REQUESTS; count++) {
        sockets.add(sendRaw(prefix));
      }

      assertThat(readStatusLine(sendRaw("GET /status HTTP/1.1\r\n\r\n"))).contains("200");
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"administer, 200", "monitor, 200", "consume, 403"})
  void showsTheStatusToAdministratorsAndMonitors(
      String right, String expectedCode, @TempDir Path directory) throws IOException {
    String token = Secrets.createSecret();
    Files.writeString(directory.resolve("secret"), Secrets.createSecret());
    Files.writeString(directory.resolve("users"), "ada " + right + " " + token);
    var policy = new AccessPolicy(NodeCredentials.load(directory), List.of());
    server.close();
    server =
        new AdminServer(
            ANY_PORT,
            loop,
            leader,
            new CoordinatorList(Map.of(new NodeId(1), leader.getAddress())),
            policy);

    String request = "GET /status HTTP/1.1\r\nAuthorization: Bearer " + token + "\r\n\r\n";
    assertThat(readStatusLine(sendRaw(request))).contains(expectedCode);
  }

  @Test
  void reportsThatThereIsNoLeader() {
    leader.close();
    try (var leaderless =
            new AdminServer(
                ANY_PORT,
                loop,
                leader,
                new CoordinatorList(Map.of(new NodeId(1), leader.getAddress())),
                POLICY);
        var client = new AdminClient(leaderless.getUrl(), null)) {
      assertThatThrownBy(client::getStatus).hasMessage("the coordinators have no leader");
    }
  }

  private Socket sendRaw(String request) throws IOException {
    var socket = new Socket(server.getUrl().getHost(), server.getUrl().getPort());
    socket.setSoTimeout(30_000);
    socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
    return socket;
  }

  /** Returns null if the server closes the connection instead. */
  private static String readStatusLine(Socket socket) throws IOException {
    try (socket) {
      return new BufferedReader(
              new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII))
          .readLine();
    } catch (SocketException _) {
      return null;
    }
  }
}
