package dev.ebb.cli.provision;

import dev.ebb.admin.http.Json;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Calls the core API of one Kubernetes namespace, as a service account. */
final class KubernetesClient {
  private static final int TIMEOUT_MS = 10_000;

  private final String namespace;
  private final URI namespaceUrl;
  private final Path tokenFile;
  private final SSLSocketFactory socketFactory;

  /** An error response of the API server. */
  static final class ApiException extends IOException {
    final int statusCode;

    ApiException(int statusCode, String message) {
      super(message);
      this.statusCode = statusCode;
    }
  }

  /**
   * Creates a client without connecting.
   *
   * @param credentialsDirectory has the files {@code token}, {@code ca.crt} and {@code namespace}
   */
  KubernetesClient(URI serverUrl, Path credentialsDirectory)
      throws IOException, GeneralSecurityException {
    namespace = Files.readString(credentialsDirectory.resolve("namespace")).strip();
    namespaceUrl = serverUrl.resolve("/api/v1/namespaces/" + namespace + "/");
    tokenFile = credentialsDirectory.resolve("token");
    socketFactory = createSocketFactory(credentialsDirectory.resolve("ca.crt"));
  }

  JsonNode send(String method, String path, @Nullable JsonNode body) throws IOException {
    var connection = (HttpsURLConnection) namespaceUrl.resolve(path).toURL().openConnection();
    try {
      connection.setSSLSocketFactory(socketFactory);
      connection.setInstanceFollowRedirects(false);
      connection.setConnectTimeout(TIMEOUT_MS);
      connection.setReadTimeout(TIMEOUT_MS);
      connection.setRequestMethod(method);
      connection.setRequestProperty("Accept", Json.CONTENT_TYPE);
      // Read for each request, since the kubelet replaces the token before it expires.
      connection.setRequestProperty(
          "Authorization", "Bearer " + Files.readString(tokenFile).strip());
      if (body != null) {
        connection.setRequestProperty("Content-Type", Json.CONTENT_TYPE);
        connection.setDoOutput(true);
        Json.MAPPER.writeValue(connection.getOutputStream(), body);
      }
      return readResponse(connection, method + " " + path);
    } finally {
      connection.disconnect();
    }
  }

  String getNamespace() {
    return namespace;
  }

  private static JsonNode readResponse(HttpURLConnection connection, String requestLine)
      throws IOException {
    int statusCode = connection.getResponseCode();
    if (statusCode < HttpURLConnection.HTTP_MULT_CHOICE) {
      return Json.MAPPER.readTree(connection.getInputStream());
    }
    InputStream error = connection.getErrorStream();
    String details =
        error == null ? "" : new String(error.readNBytes(1024), StandardCharsets.UTF_8);
    throw new ApiException(
        statusCode,
        "Kubernetes answered %s with status %d: %s"
            .formatted(requestLine, statusCode, details.strip()));
  }

  private static SSLSocketFactory createSocketFactory(Path authorityFile)
      throws IOException, GeneralSecurityException {
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    try (InputStream input = Files.newInputStream(authorityFile)) {
      for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        authorities.setCertificateEntry("authority-" + authorities.size(), each);
      }
    }
    var trustManagers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trustManagers.init(authorities);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trustManagers.getTrustManagers(), null);
    return context.getSocketFactory();
  }
}
