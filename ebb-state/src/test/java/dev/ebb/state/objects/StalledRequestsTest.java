package dev.ebb.state.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StalledRequestsTest {
  private static final String PASSWORD = "password";

  @TempDir private Path directory;

  @Test
  void endsAnUploadOverTlsWithoutAnInterrupt() throws Exception {
    SSLContext context = createTlsContext();
    SSLSocketFactory defaultFactory = HttpsURLConnection.getDefaultSSLSocketFactory();
    HttpsURLConnection.setDefaultSSLSocketFactory(context.getSocketFactory());
    try (ServerSocket server =
        context
            .getServerSocketFactory()
            .createServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var accepted = CompletableFuture.supplyAsync(() -> acceptWithoutReading(server));
      HttpURLConnection connection =
          S3HttpClient.openConnection(
              URI.create("https://127.0.0.1:" + server.getLocalPort()).toURL(), Map.of());
      connection.setDoOutput(true);
      connection.setFixedLengthStreamingMode(Long.MAX_VALUE);
      OutputStream body = connection.getOutputStream();

      assertThatThrownBy(
              () ->
                  S3HttpClient.runWithTimeout(
                      connection,
                      Duration.ofSeconds(1),
                      () -> {
                        while (true) {
                          body.write(new byte[1 << 20]);
                        }
                      }))
          .isInstanceOf(IOException.class);

      // An interrupt would close the file that is being uploaded, for all its readers.
      assertThat(Thread.interrupted()).isFalse();
      accepted.join().close();
    } finally {
      HttpsURLConnection.setDefaultSSLSocketFactory(defaultFactory);
    }
  }

  @Test
  void runsTheCredentialsCommandAgainAfterItHangs() {
    var credentials =
        CredentialsCommand.createCredentials(
            """
            if mkdir '%s' 2>/dev/null; then sleep 120; fi
            echo '{"Version": 1, "AccessKeyId": "access", "SecretAccessKey": "secret"}'
            """
                .formatted(directory.resolve("first-run")),
            Duration.ofSeconds(3));

    assertThatThrownBy(credentials::resolveCredentials).isInstanceOf(IllegalStateException.class);
    assertThat(credentials.resolveCredentials().accessKeyId()).isEqualTo("access");
  }

  private static SSLSocket acceptWithoutReading(ServerSocket server) {
    try {
      var socket = (SSLSocket) server.accept();
      socket.startHandshake();
      return socket;
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private SSLContext createTlsContext() throws Exception {
    Path file = directory.resolve("keys.p12");
    var keytool =
        new ProcessBuilder(
            System.getProperty("java.home") + "/bin/keytool",
            "-genkeypair",
            "-keyalg",
            "EC",
            "-dname",
            "CN=test",
            "-ext",
            "san=ip:127.0.0.1",
            "-storepass",
            PASSWORD,
            "-keystore",
            file.toString());
    assertThat(keytool.start().waitFor()).isZero();
    KeyStore store = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
    var keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store, PASSWORD.toCharArray());
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return context;
  }
}
