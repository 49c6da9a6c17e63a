package dev.ebb.avro;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.avro.Schema;

/**
 * A registry for tests, on a free loopback port. It registers and returns schemas, and checks no
 * compatibility.
 */
public final class MockSchemaRegistry implements AutoCloseable {
  private static final Pattern SCHEMA_PATH = Pattern.compile("/schemas/ids/(\\d{1,10})");

  private final List<String> schemas = new ArrayList<>();
  private final HttpServer server;

  public MockSchemaRegistry() throws IOException {
    var address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    server = HttpServer.create(address, 0, "/", this::answerRequest);
    server.start();
  }

  public String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  /** Returns the id of {@code schema}. Ids start at 1. */
  public int addSchema(Schema schema) {
    return addText(schema.toString());
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private synchronized int addText(String schema) {
    if (!schemas.contains(schema)) {
      schemas.add(schema);
    }
    return schemas.indexOf(schema) + 1;
  }

  private synchronized void answerRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      Matcher path = SCHEMA_PATH.matcher(exchange.getRequestURI().getPath());
      long id = path.matches() ? Long.parseLong(path.group(1)) : 0;
      ObjectNode response = RegistryClient.MAPPER.createObjectNode();
      if (exchange.getRequestMethod().equals("POST")) {
        JsonNode request = RegistryClient.MAPPER.readTree(exchange.getRequestBody());
        response.put("id", addText(request.path("schema").asText()));
      } else if (id >= 1 && id <= schemas.size()) {
        response.put("schema", schemas.get((int) id - 1));
      } else {
        response
            .put("error_code", SchemaRegistry.SCHEMA_NOT_FOUND)
            .put("message", "Schema not found");
      }
      exchange.sendResponseHeaders(
          response.has("error_code") ? HttpURLConnection.HTTP_NOT_FOUND : HttpURLConnection.HTTP_OK,
          0);
      exchange.getResponseBody().write(RegistryClient.MAPPER.writeValueAsBytes(response));
    }
  }
}
