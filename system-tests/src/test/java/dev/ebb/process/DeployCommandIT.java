package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code ebb deploy} through a proxy that answers as a cluster does during a failover. */
class DeployCommandIT {
  private static final String SOURCE =
      """
      import dev.ebb.api.*;

      public class Failing implements PipelineDefinition {
        public String getName() { return "failing"; }

        public void define(Pipeline pipeline, Parameters parameters) {
          pipeline.readFrom("in").sinkTo("out", _ -> { throw new IllegalStateException(); });
        }
      }
      """;

  private final AtomicBoolean isProposed = new AtomicBoolean();

  @Test
  void outlastsElectionAndCountsNoEarlierDeadLetters(@TempDir Path directory) throws Exception {
    PipelineJars.buildJar(directory.resolve("failing"), "Failing", SOURCE);
    Files.write(directory.resolve("in.txt"), List.of("1", "2"));
    var ebb = new EbbProcesses(directory);
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      ebb.startCluster(0, "--pipeline=failing", "--jar=failing.jar", "--shards=1");
      ebb.runEbb("produce", "in", "in.txt", ebb.getUrlOption());
      await("dead letters")
          .atMost(EbbProcesses.TIMEOUT)
          .until(() -> ebb.runEbb("status", ebb.getUrlOption()).contains("2 records written"));
      URI target = URI.create(ebb.getUrlOption().substring("--url=".length()));
      proxy.createContext("/", exchange -> forwardRequest(exchange, client, target));
      proxy.start();

      assertThat(
              ebb.runEbb(
                  "deploy",
                  "--pipeline=failing",
                  "--jar=failing.jar",
                  "--url=http://127.0.0.1:" + proxy.getAddress().getPort()))
          .contains("all tasks run version 2")
          .doesNotContain("failed during the deploy");
    } finally {
      proxy.stop(0);
      ebb.stopProcesses();
    }
  }

  private void forwardRequest(HttpExchange exchange, HttpClient client, URI target)
      throws IOException {
    String request = exchange.getRequestMethod() + " " + exchange.getRequestURI();
    HttpRequest.Builder forwarded =
        HttpRequest.newBuilder(target.resolve(exchange.getRequestURI()))
            .method(
                exchange.getRequestMethod(),
                HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
    exchange
        .getRequestHeaders()
        .getOrDefault("Content-Type", List.of())
        .forEach(type -> forwarded.header("Content-Type", type));
    HttpResponse<byte[]> response =
        client.sendAsync(forwarded.build(), HttpResponse.BodyHandlers.ofByteArray()).join();
    byte[] body = response.body();
    boolean isProposal = request.equals("POST /deployment");
    int status = isProposal && !isProposed.getAndSet(true) ? 503 : response.statusCode();
    if (request.equals("GET /status") && !isProposed.get()) {
      body =
          new String(body, StandardCharsets.UTF_8)
              .replaceAll("\"dead_letters\" ?: ?\\d+", "\"dead_letters\":0")
              .replaceAll("\"recovering\" ?: ?0", "\"recovering\":1")
              .replaceAll("\"running\" ?: ?1", "\"running\":0")
              .getBytes(StandardCharsets.UTF_8);
    }
    try (exchange) {
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
