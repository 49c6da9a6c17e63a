package dev.ebb.admin.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.security.NodeCredentials;
import dev.ebb.cluster.security.Right;
import dev.ebb.cluster.security.Secrets;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AccessPolicyTest {
  private static final String TOKEN = Secrets.createSecret();

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({
    "GET /monitor, Host: localhost:8080, 200",
    "GET /monitor, Host: [::1]:8080, 200",
    "GET /monitor, Host: EBB.example, 200",
    "GET /monitor, Host: other.example:8080, 403",
    "GET /monitor, Host: 127.0.0.1.other.example, 403",
    "GET /health, Accept: */*, 200",
    "POST /administer, Origin: http://other.example, 403",
    "POST /administer, Sec-Fetch-Site: cross-site, 403",
    "POST /administer, Host: localhost|Origin: http://localhost|Sec-Fetch-Site: same-origin, 200",
    "POST /administer, Host: localhost|Origin: http://other.example, 403",
    "POST /administer, Host: localhost|Origin: http://localhost:3000, 403",
    "POST /administer, Host: localhost|Origin: null, 403",
    "POST /administer, Host: localhost|Sec-Fetch-Site: cross-site|Sec-Fetch-Dest: document, 403",
    "GET /monitor, Host: localhost|Sec-Fetch-Site: same-site|Sec-Fetch-Dest: script, 403",
    "GET /monitor, Host: localhost|Sec-Fetch-Site: cross-site|Sec-Fetch-Dest: document, 200"
  })
  void checksHostAndOriginWithoutCredentials(String route, String headers, int expectedStatus)
      throws IOException {
    assertThat(sendRequest(NodeCredentials.NONE, route, headers)).isEqualTo(expectedStatus);
  }

  @ParameterizedTest
  @CsvSource({
    "GET /health, Host: localhost, 200",
    "GET /monitor, Host: localhost, 401",
    "GET /monitor, Accept: */*, 401",
    "POST /administer, Authorization: Bearer TOKEN, 403",
    "GET /monitor, Host: localhost|Authorization: Bearer xTOKEN, 401",
    "GET /monitor, Host: localhost|Authorization: Basic !, 401",
    "GET /monitor, Host: localhost|Authorization: bearer TOKEN, 200",
    "GET /monitor, Host: localhost|Authorization: Basic ADA, 200",
    "GET /monitor, Host: localhost|Authorization: Basic BOB, 401",
    "POST /administer, Host: localhost|Authorization: Bearer TOKEN, 403",
    "GET /monitor, Host: other.example|Authorization: Bearer TOKEN, 200",
    "GET /monitor, Host: other.example|Authorization: Basic ADA, 403",
    "GET /monitor, Host: localhost|Origin: http://other.example|Authorization: Basic ADA, 403"
  })
  void checksTokensAndRights(String route, String headers, int expectedStatus) throws IOException {
    Files.writeString(directory.resolve("secret"), Secrets.createSecret());
    Files.writeString(directory.resolve("users"), "ada monitor " + TOKEN);
    String filledHeaders =
        headers
            .replace("Basic ADA", formatBasic("ada"))
            .replace("Basic BOB", formatBasic("bob"))
            .replace("TOKEN", TOKEN);
    assertThat(sendRequest(NodeCredentials.load(directory), route, filledHeaders))
        .isEqualTo(expectedStatus);
  }

  private static String formatBasic(String name) {
    return "Basic "
        + Base64.getEncoder().encodeToString((name + ":" + TOKEN).getBytes(StandardCharsets.UTF_8));
  }

  /** Uses a socket, since the JDK's client does not let a caller set the Host header. */
  private static int sendRequest(NodeCredentials credentials, String route, String headers)
      throws IOException {
    var router = new Router(new AccessPolicy(credentials, List.of("ebb.example")));
    Route.Handler handler = _ -> Response.createJson("ok");
    router.addRoutes(
        List.of(
            new Route("GET", "/health", Right.NONE, handler),
            new Route("GET", "/monitor", Right.MONITOR, handler),
            new Route("POST", "/administer", Right.ADMINISTER, handler)));
    HttpServer server = new HttpServer(new Address("127.0.0.1", 0), router, null);
    try (var socket = new Socket("127.0.0.1", server.getPort())) {
      String request = route + " HTTP/1.1\r\n" + headers.replace("|", "\r\n") + "\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      var statusLine = new String(socket.getInputStream().readNBytes(12), StandardCharsets.UTF_8);
      return Integer.parseInt(statusLine.substring("HTTP/1.1 ".length()));
    } finally {
      server.close();
    }
  }
}
