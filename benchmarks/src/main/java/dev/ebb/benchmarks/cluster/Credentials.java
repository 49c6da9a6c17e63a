package dev.ebb.benchmarks.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * A user's credentials for a secured cluster.
 *
 * @param directory a user's directory of {@code ebb credentials create}, or null for no credentials
 */
public record Credentials(@Nullable Path directory) {
  public static final Credentials NONE = new Credentials(null);

  public Map<String, Object> readKafkaSettings() {
    var settings = new HashMap<String, Object>();
    if (directory != null) {
      var properties = new Properties();
      try (Reader reader = Files.newBufferedReader(directory.resolve("java.properties"))) {
        properties.load(reader);
      } catch (IOException failure) {
        throw new UncheckedIOException("cannot read --credentials " + directory, failure);
      }
      properties.forEach((key, value) -> settings.put(key.toString(), value));
    }
    return settings;
  }

  String getUrlScheme() {
    return findAuthorityFile().isPresent() ? "https" : "http";
  }

  HttpRequest.Builder createRequest(URI uri) throws IOException {
    HttpRequest.Builder request = HttpRequest.newBuilder(uri);
    return directory == null
        ? request
        : request.header(
            "Authorization", "Bearer " + Files.readString(directory.resolve("token")).strip());
  }

  HttpClient createHttpClient() throws IOException {
    HttpClient.Builder client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    Optional<Path> authorityFile = findAuthorityFile();
    return (authorityFile.isPresent()
            ? client.sslContext(loadTlsContext(authorityFile.get()))
            : client)
        .build();
  }

  private Optional<Path> findAuthorityFile() {
    return Optional.ofNullable(directory).map(path -> path.resolve("ca.crt")).filter(Files::exists);
  }

  private static SSLContext loadTlsContext(Path authorityFile) throws IOException {
    try (InputStream input = Files.newInputStream(authorityFile)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (var certificate : CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        store.setCertificateEntry("authority-" + store.size(), certificate);
      }
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException failure) {
      throw new IOException(authorityFile + " is not a PEM certificate", failure);
    }
  }
}
