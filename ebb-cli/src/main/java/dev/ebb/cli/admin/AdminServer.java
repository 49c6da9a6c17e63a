package dev.ebb.cli.admin;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.ebb.cli.admin.AdminMessage.Reply;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Locale;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Serves {@code GET /status} and {@code POST /scale} by relaying them to the leader. */
public final class AdminServer implements AutoCloseable {
  private static final int MAX_BODY_BYTES = 4096;
  private static final Reply INVALID_SCALE_BODY =
      Reply.createError(
          HttpURLConnection.HTTP_BAD_REQUEST,
          "the body must be {\"workers\": N} with N >= 1, or {\"workers\": \"auto\"}");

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
            case "POST /scale" -> handleScale(exchange);
            default ->
                Reply.createError(
                    HttpURLConnection.HTTP_NOT_FOUND, "the routes are GET /status and POST /scale");
          };
      byte[] body = (reply.json() + "\n").getBytes(StandardCharsets.UTF_8);
      exchange.getResponseHeaders().set("Content-Type", Json.CONTENT_TYPE);
      exchange.sendResponseHeaders(reply.statusCode(), body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private Reply handleScale(HttpExchange exchange) throws IOException {
    // A web page of another origin cannot make a browser send this content type.
    String contentType = exchange.getRequestHeaders().getFirst("Content-Type");
    if (contentType == null
        || !contentType.toLowerCase(Locale.ROOT).startsWith(Json.CONTENT_TYPE)) {
      return Reply.createError(
          HttpURLConnection.HTTP_UNSUPPORTED_TYPE, "Content-Type must be " + Json.CONTENT_TYPE);
    }
    JsonNode workers;
    try {
      workers =
          Json.MAPPER
              .readTree(exchange.getRequestBody().readNBytes(MAX_BODY_BYTES))
              .path("workers");
    } catch (JacksonException _) {
      return INVALID_SCALE_BODY;
    }
    if (workers.isInt() && workers.intValue() >= 1) {
      return leader.apply(new AdminMessage.Scale(workers.intValue()));
    }
    return workers.isString() && workers.stringValue().equals("auto")
        ? leader.apply(new AdminMessage.Scale(null))
        : INVALID_SCALE_BODY;
  }
}
