package dev.ebb.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.system.NettyEventLoop;
import dev.ebb.cluster.system.NettyNetwork;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdminServerTest {
  private static final Address ANY_PORT = new Address("127.0.0.1", 0);

  private final NettyEventLoop loop = new NettyEventLoop("test", Throwable::printStackTrace);
  private NettyNetwork leader;
  private AdminServer server;

  @BeforeEach
  void startServer() throws IOException {
    var unresponsive = new NettyNetwork(loop, ANY_PORT, ANY_PORT.host());
    unresponsive.listen(AdminMessage.PROTOCOL, loop, (_, _) -> {});
    leader = new NettyNetwork(loop, ANY_PORT, ANY_PORT.host());
    leader.listen(
        AdminMessage.PROTOCOL,
        loop,
        (connection, request) -> connection.send(AdminMessage.Reply.createSuccess(request)));
    var coordinators = List.of(unresponsive.getAddress(), leader.getAddress());
    server = new AdminServer(ANY_PORT, loop, leader, coordinators);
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
    var follower = new NettyNetwork(loop, ANY_PORT, ANY_PORT.host());
    follower.listen(
        AdminMessage.PROTOCOL,
        loop,
        (connection, _) -> {
          connection.send(new AdminMessage.Waiting(List.of("node-2 does not vote")));
          connection.close();
        });
    try (var leaderless = new AdminServer(ANY_PORT, loop, leader, List.of(follower.getAddress()));
        var client = new AdminClient(leaderless.getUrl())) {
      assertThatThrownBy(client::getStatus)
          .hasMessage("the coordinators have no leader; node-2 does not vote");
    }
  }

  @Test
  void reportsThatThereIsNoLeader() {
    leader.close();
    try (var leaderless = new AdminServer(ANY_PORT, loop, leader, List.of(leader.getAddress()));
        var client = new AdminClient(leaderless.getUrl())) {
      assertThatThrownBy(client::getStatus).hasMessage("the coordinators have no leader");
    }
  }
}
