package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ebb.benchmarks.cluster.Credentials;
import dev.ebb.cli.credentials.UserCredentials;
import dev.ebb.cluster.security.Tls;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Keys are users' data, so the right to monitor a cluster shows none of them. */
class KeyRightsIT {
  private static final String SOURCE =
      """
      import dev.ebb.api.*;
      import dev.ebb.api.codec.*;

      public class Customers implements PipelineDefinition {
        public String getName() { return "customers"; }

        public void define(Pipeline pipeline, Parameters parameters) {
          pipeline.readFrom("names").map("parse", Format.TEXT::readValue, Codecs.STRING)
              .keyBy(name -> name, KeyType.STRING)
              .process("check", Customers::checkName, Codecs.STRING)
              .sinkTo("results", Format.TEXT::toMessage);
        }

        static void checkName(String name, KeyedContext<String, String> context) {
          if (name.endsWith("rejected")) throw new IllegalArgumentException(name);
          if (name.endsWith("fatal")) throw new UnsatisfiedLinkError(name);
        }
      }
      """;

  @TempDir private Path directory;
  private EbbProcesses ebb;
  private URI url;

  @AfterEach
  void stopProcesses() {
    ebb.stopProcesses();
  }

  @Test
  void showsHotRejectedAndFatalKeysOnlyWithTheRightToConsume() throws Exception {
    ebb = new EbbProcesses(directory);
    ebb.runEbb("credentials", "create", "credentials", "--hosts=127.0.0.1");
    ebb.runEbb("credentials", "add-user", "credentials", "analyst", "consume,monitor");
    PipelineJars.buildJar(directory.resolve("customers"), "Customers", SOURCE);
    ebb.startCluster(
        0, "--pipeline=customers", "--jar=customers.jar", "--credentials=credentials/node");
    url = URI.create(ebb.getUrlOption().replace("--url=http:", "https:"));
    Map<String, Object> settings =
        new Credentials(getUserDirectory("producer")).readKafkaSettings();
    settings.put("bootstrap.servers", ebb.getBootstrapAddress());
    var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    try {
      producer.send(new ProducerRecord<>("names", "secret-rejected")).get();
      await()
          .atMost(EbbProcesses.TIMEOUT)
          .until(
              () -> {
                for (int count = 0; count < 10; count++) {
                  var _ = producer.send(new ProducerRecord<>("names", "secret-hot"));
                }
                return containsAll(readMonitorsViews(), "\"key\":null", "IllegalArgumentException")
                    && fetchText("analyst", "/overview").contains("secret-hot");
              });
      assertThat(runCommand("monitor", "status"))
          .contains("IllegalArgumentException")
          .doesNotContain("secret-");
      assertThat(runCommand("analyst", "status")).contains("secret-rejected");

      var _ = producer.send(new ProducerRecord<>("names", "secret-fatal"));
      await()
          .atMost(EbbProcesses.TIMEOUT)
          .until(
              () ->
                  containsAll(readMonitorsViews(), "\"stopped\":1", "stage 'check'")
                      && fetchText("monitor", getHistoryPath()).contains("stage 'check'")
                      && fetchText("analyst", "/status").contains("secret-fatal"));
      assertThat(runCommand("monitor", "status") + runCommand("monitor", "history"))
          .doesNotContain("secret-");
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  /** Its AssertionError ends a wait, so that no leak can pass. */
  private String readMonitorsViews() throws Exception {
    var text = new StringBuilder();
    for (String path :
        new String[] {
          "/status", "/overview", "/metrics", "/dead-letter-examples", getHistoryPath()
        }) {
      text.append(fetchText("monitor", path));
    }
    assertThat(text).doesNotContain("secret-");
    return text.toString();
  }

  private static boolean containsAll(String text, String first, String second) {
    return text.contains(first) && text.contains(second);
  }

  private static String getHistoryPath() {
    long nowMs = System.currentTimeMillis();
    return "/history?start_ms=%d&end_ms=%d".formatted(nowMs - 3_600_000, nowMs + 60_000);
  }

  private Path getUserDirectory(String user) {
    return directory.resolve("credentials").resolve(user);
  }

  private String runCommand(String user, String command) throws Exception {
    return ebb.runEbb(command, "--url=" + url, "--credentials=" + getUserDirectory(user));
  }

  private String fetchText(String user, String path) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(url.resolve(path))
            .header(
                "Authorization",
                UserCredentials.load(getUserDirectory(user)).getAuthorizationHeader())
            .build();
    try (HttpClient client =
        HttpClient.newBuilder().sslContext(Tls.loadClientContext(getUserDirectory(user))).build()) {
      return client.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }
}
