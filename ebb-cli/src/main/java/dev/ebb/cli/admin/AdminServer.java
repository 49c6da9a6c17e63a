package dev.ebb.cli.admin;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.ebb.cli.admin.AdminMessage.Reply;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.coordinator.OperatorRequest;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Locale;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Serves the admin API by relaying its requests to the leader. */
public final class AdminServer implements AutoCloseable {
  private static final int MAX_BODY_BYTES = 4096;

  private final Function<AdminMessage, Reply> leader;
  private final HttpServer server;
  private final URI url;

  /** Starts to serve at {@code address}, where port 0 chooses a free port. */
  public AdminServer(
      Address address, EventLoop loop, Network network, Collection<Address> coordinators) {
    leader = request -> LeaderRelay.send(loop, network, coordinators, request).join();
    server = HttpServers.startServer(address, this::handleExchange);
    url = URI.create("http://" + new Address(address.host(), server.getAddress().getPort()));
  }

  public URI getUrl() {
    return url;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      String route = exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath();
      Reply reply =
          switch (route) {
            case "GET /status" -> leader.apply(new AdminMessage.GetStatus());
            case "POST /scale" -> relayRequest(exchange, RequestParser::parseScale);
            case "POST /resume" -> relayRequest(exchange, RequestParser::parseResume);
            case "POST /accept-loss" -> relayRequest(exchange, RequestParser::parseAcceptLoss);
            default ->
                Reply.createError(
                    HttpURLConnection.HTTP_NOT_FOUND,
                    "the routes are GET /status, and POST /scale, /resume and /accept-loss");
          };
      byte[] body = (reply.json() + "\n").getBytes(StandardCharsets.UTF_8);
      exchange.getResponseHeaders().set("Content-Type", Json.CONTENT_TYPE);
      exchange.sendResponseHeaders(reply.statusCode(), body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private Reply relayRequest(HttpExchange exchange, Function<JsonNode, OperatorRequest> parser)
      throws IOException {
    // A web page of another origin cannot make a browser send this content type.
    String contentType = exchange.getRequestHeaders().getFirst("Content-Type");
    if (contentType == null
        || !contentType.toLowerCase(Locale.ROOT).startsWith(Json.CONTENT_TYPE)) {
      return Reply.createError(
          HttpURLConnection.HTTP_UNSUPPORTED_TYPE, "Content-Type must be " + Json.CONTENT_TYPE);
    }
    byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
    if (body.length > MAX_BODY_BYTES) {
      return Reply.createError(
          HttpURLConnection.HTTP_ENTITY_TOO_LARGE, "the body exceeds " + MAX_BODY_BYTES + " bytes");
    }
    OperatorRequest request;
    try {
      request = parser.apply(parseJson(body));
    } catch (IllegalArgumentException refusal) {
      return Reply.createError(
          HttpURLConnection.HTTP_BAD_REQUEST, String.valueOf(refusal.getMessage()));
    }
    return leader.apply(new AdminMessage.Submit(request));
  }

  /** Treats malformed JSON as an absent body, so that the error names the expected fields. */
  private static JsonNode parseJson(byte[] body) {
    try {
      return Json.MAPPER.readTree(body);
    } catch (JacksonException _) {
      return Json.MAPPER.missingNode();
    }
  }
}
