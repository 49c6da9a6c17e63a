package dev.ebb.avro;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Sends a registry's requests. */
record RegistryClient(URI url, @Nullable Path credentialsFile) {
  static final ObjectMapper MAPPER = new ObjectMapper();

  static final String SUBJECTS_PATH = "/subjects";

  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final String CONTENT_TYPE = "application/vnd.schemaregistry.v1+json";
  private static final int MAX_RESPONSE_BYTES = 16 << 20;

  /** A failed login, a timeout and a rate limit concern no particular request. */
  private static final Set<Integer> GENERAL_CLIENT_ERRORS = Set.of(401, 407, 408, 429);

  /** The registry has refused a request, and may refuse all others too. */
  static final class RefusalException extends IOException {
    private RefusalException(String message) {
      super(message);
    }
  }

  /** Posts {@code body} unless it is null. Returns a result, or one of the expected errors. */
  JsonNode sendRequest(String path, @Nullable JsonNode body, Set<Integer> expectedErrorCodes)
      throws IOException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url + path)).header("Accept", CONTENT_TYPE);
    if (credentialsFile != null) {
      request.header("Authorization", "Basic " + readCredentials(credentialsFile));
    }
    if (body != null) {
      request
          .header("Content-Type", CONTENT_TYPE)
          .POST(HttpRequest.BodyPublishers.ofString(body.toString()));
    }
    HttpResponse<String> response = waitForResponse(request.build());
    JsonNode content = parseContent(response.body());
    if (response.statusCode() == HttpURLConnection.HTTP_OK
        ? content.isObject() || (content.isArray() && path.equals(SUBJECTS_PATH))
        : expectedErrorCodes.contains(content.path("error_code").asInt())) {
      return content;
    }
    String message =
        "%s%s has answered with status %d: %s"
            .formatted(
                url,
                path,
                response.statusCode(),
                content.path("message").asText("no registry's response"));
    throw response.statusCode() / 100 == 4 && !GENERAL_CLIENT_ERRORS.contains(response.statusCode())
        ? new RefusalException(message)
        : new IOException(message);
  }

  private static HttpResponse<String> waitForResponse(HttpRequest request) throws IOException {
    CompletableFuture<HttpResponse<String>> response =
        SharedHttpClient.getClient()
            .sendAsync(
                request,
                HttpResponse.BodyHandlers.limiting(
                    HttpResponse.BodyHandlers.ofString(), MAX_RESPONSE_BYTES));
    try {
      return response.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException failure) {
      throw new IOException(
          request.uri()
              + " has not answered: "
              + Objects.requireNonNullElse(failure.getCause(), failure),
          failure);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } finally {
      response.cancel(
          /* mayInterruptIfRunning= */ true); // Closes the connection of an open request.
    }
  }

  private static JsonNode parseContent(String text) {
    try {
      return MAPPER.readTree(text);
    } catch (JacksonException _) {
      return MissingNode.getInstance();
    }
  }

  private static String readCredentials(Path file) throws IOException {
    try {
      String text = Files.readString(file).replace("\uFEFF", "").strip();
      return Base64.getEncoder().encodeToString(text.getBytes(StandardCharsets.UTF_8));
    } catch (IOException failure) {
      throw new IOException("cannot read the registry's credentials: " + failure, failure);
    }
  }
}
