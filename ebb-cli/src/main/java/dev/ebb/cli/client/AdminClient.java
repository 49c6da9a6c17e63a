package dev.ebb.cli.client;

import dev.ebb.admin.UploadRoutes;
import dev.ebb.admin.http.Json;
import dev.ebb.cli.credentials.UserCredentials;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.planner.CapacityEstimate;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Calls the admin API at one URL. */
public final class AdminClient implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(5);
  private static final int MAX_PORT = 65_535;

  private record JsonResponse(String text, JsonNode tree) {}

  private final URI url;
  private final @Nullable UserCredentials credentials;
  private final HttpClient client;
  private Duration requestTimeout = TIMEOUT;

  public AdminClient(URI url, @Nullable UserCredentials credentials) {
    if (!List.of("http", "https").contains(String.valueOf(url.getScheme()))
        || url.getHost() == null
        || url.getPort() > MAX_PORT) {
      throw new ConfigurationException("--url " + url + " is not of the form http://host:port");
    }
    this.url = url;
    this.credentials = credentials;
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    if (credentials != null && credentials.getTlsContext().isPresent()) {
      if (!url.getScheme().equals("https")) {
        throw new ConfigurationException(
            "--url " + url + " must be https, since --credentials are for TLS");
      }
      builder.sslContext(credentials.getTlsContext().get());
    }
    client = builder.build();
  }

  /** Lets each request take longer by {@code extension}. Call it before the first. */
  public void extendTimeout(Duration extension) {
    requestTimeout = TIMEOUT.plus(extension);
  }

  public ClusterStatus getStatus() throws IOException, InterruptedException {
    JsonNode body = send(HttpRequest.newBuilder(url.resolve("/status")));
    return Json.MAPPER.treeToValue(body, ClusterStatus.class);
  }

  public CapacityEstimate estimateCapacity(long rate) throws IOException, InterruptedException {
    JsonNode body = send(HttpRequest.newBuilder(url.resolve("/capacity/" + rate)));
    return Json.MAPPER.treeToValue(body, CapacityEstimate.class);
  }

  public void drainNode(int nodeId, boolean isCancelled) throws IOException, InterruptedException {
    post("/drain", Map.of("node", nodeId, "cancel", isCancelled));
  }

  public Deployment getDeployment() throws IOException, InterruptedException {
    return Deployment.CODEC.fromByteArray(getJson("/deployment").path("encoded").binaryValue());
  }

  /** Puts {@code content} into the cluster's object store, under its hash. */
  public void uploadContent(byte[] content) throws IOException, InterruptedException {
    if (content.length > UploadRoutes.MAX_PART_COUNT * UploadRoutes.PART_BYTES) {
      throw new ConfigurationException(
          "a jar or file of %d bytes exceeds the limit of %d MiB"
              .formatted(content.length, UploadRoutes.MAX_PART_COUNT));
    }
    var partIds = new StringJoiner("\n");
    for (int start = 0; start < content.length; start += UploadRoutes.PART_BYTES) {
      byte[] part =
          Arrays.copyOfRange(
              content, start, Math.min(start + UploadRoutes.PART_BYTES, content.length));
      partIds.add(
          postBytes("/deployment/parts", UploadRoutes.CONTENT_TYPE, part).path("id").asString());
    }
    send(
        HttpRequest.newBuilder(url.resolve("/deployment/content"))
            .header("Content-Type", UploadRoutes.CONTENT_TYPE)
            .POST(BodyPublishers.ofString(partIds.toString())),
        JOIN_TIMEOUT);
  }

  /** Returns the content that has {@code hash}, such as an earlier version's jar. */
  public byte[] downloadContent(String hash) throws IOException {
    var content = new ByteArrayOutputStream();
    try {
      JsonNode response;
      do {
        String path = "/deployment/content/" + hash + "/" + content.size();
        response = send(HttpRequest.newBuilder(url.resolve(path)), JOIN_TIMEOUT);
        content.writeBytes(response.path("part").binaryValue());
      } while (content.size() < response.path("size").intValue());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the download of " + hash + " was interrupted");
    }
    return content.toByteArray();
  }

  public void proposeDeployment(Deployment deployment, boolean mayChangeKeys)
      throws IOException, InterruptedException {
    postBytes(
        mayChangeKeys ? "/deployment/with-key-change" : "/deployment",
        UploadRoutes.CONTENT_TYPE,
        Deployment.CODEC.toByteArray(deployment));
  }

  /** Returns the response to a GET of {@code target}, which is a path and a query. */
  public JsonNode getJson(String target) throws IOException, InterruptedException {
    return send(HttpRequest.newBuilder(url.resolve(target)));
  }

  /** Returns the text of that response, in which each number has all of its digits. */
  public String getJsonText(String target) throws IOException, InterruptedException {
    return exchangeJson(HttpRequest.newBuilder(url.resolve(target)), requestTimeout).text;
  }

  /** Returns the response to a POST to {@code target}, which is a path and a query. */
  public JsonNode postBytes(String target, String contentType, byte[] body)
      throws IOException, InterruptedException {
    return send(
        HttpRequest.newBuilder(url.resolve(target))
            .header("Content-Type", contentType)
            .POST(BodyPublishers.ofByteArray(body)));
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private void post(String path, Map<String, Object> body)
      throws IOException, InterruptedException {
    postBytes(path, Json.CONTENT_TYPE, Json.MAPPER.writeValueAsBytes(body));
  }

  private JsonNode send(HttpRequest.Builder request) throws IOException, InterruptedException {
    return send(request, requestTimeout);
  }

  private JsonNode send(HttpRequest.Builder request, Duration timeout)
      throws IOException, InterruptedException {
    return exchangeJson(request, timeout).tree;
  }

  private JsonResponse exchangeJson(HttpRequest.Builder request, Duration timeout)
      throws IOException, InterruptedException {
    if (credentials != null) {
      request.header("Authorization", credentials.getAuthorizationHeader());
    }
    HttpResponse<String> response;
    JsonNode body;
    try {
      response = client.send(request.timeout(timeout).build(), BodyHandlers.ofString());
      body = Json.MAPPER.readTree(response.body());
    } catch (IOException | JacksonException failure) {
      String cause =
          failure instanceof SSLException
              ? failure.getMessage()
              : failure.getClass().getSimpleName();
      throw new IOException("no Ebb cluster answers at " + url + " (" + cause + ")", failure);
    }
    if (response.statusCode() != HttpURLConnection.HTTP_OK) {
      throw new HttpStatusException(
          response.statusCode(),
          body.path("error").asString("HTTP status " + response.statusCode()));
    }
    return new JsonResponse(response.body(), body);
  }
}
