package dev.ebb.state.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The SDK reads these system properties in place of the variables that EKS sets. */
class PodRoleTest {
  private final Properties originalProperties = (Properties) System.getProperties().clone();
  private final List<String> requests = new CopyOnWriteArrayList<>();
  private HttpServer server;
  private URI serverUrl;
  private Path tokenFile;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    tokenFile = Files.writeString(directory.resolve("token"), "pod-token");
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.start();
    serverUrl = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/");
  }

  @AfterEach
  void stopServer() {
    System.setProperties(originalProperties);
    server.stop(0);
  }

  @Test
  void assumesTheRoleOfAServiceAccount() {
    System.setProperty("aws.roleArn", "arn:aws:iam::123456789012:role/ebb");
    System.setProperty("aws.webIdentityTokenFile", tokenFile.toString());
    setResponse(
        """
        <AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
        <AccessKeyId>key</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
        <SessionToken>session</SessionToken><Expiration>2200-01-01T00:00:00Z</Expiration>
        </Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>
        """);

    assertThat(resolveAccessKey()).isEqualTo("key");
    assertThat(requests).singleElement().asString().contains("WebIdentityToken=pod-token");
  }

  @Test
  void readsTheCredentialsOfAPodIdentityAgent() {
    System.setProperty("aws.containerCredentialsFullUri", serverUrl.toString());
    System.setProperty("aws.containerAuthorizationTokenFile", tokenFile.toString());
    setResponse(
        """
        {"AccessKeyId": "key", "SecretAccessKey": "secret", "Token": "session",
         "Expiration": "2200-01-01T00:00:00Z"}
        """);

    assertThat(resolveAccessKey()).isEqualTo("key");
    assertThat(requests).singleElement().asString().startsWith("pod-token");
  }

  private String resolveAccessKey() {
    return PodRole.createCredentials("eu-central-1", serverUrl).resolveCredentials().accessKeyId();
  }

  private void setResponse(String body) {
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            requests.add(
                exchange.getRequestHeaders().getFirst("Authorization")
                    + " "
                    + new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
            exchange.sendResponseHeaders(200, body.length());
            exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
          }
        });
  }
}
