package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The dashboard's data on a pipeline whose slow method and rejections are known. */
class CausesIT {
  private static final String SOURCE =
      """
      import dev.ebb.api.*;
      import dev.ebb.api.codec.*;

      public class Checks implements PipelineDefinition {
        public String getName() { return "checks"; }

        public void define(Pipeline pipeline, Parameters parameters) {
          pipeline.readFrom("lines").map("check", Checks::parseSlowly, Codecs.STRING)
              .sinkTo("rejected", line -> Format.TEXT.toMessage(line).withHeader("error", "no price in " + line));
        }

        static String parseSlowly(Message message) {
          java.util.concurrent.locks.LockSupport.parkNanos(20_000_000);
          return Format.TEXT.readValue(message);
        }
      }
      """;

  @TempDir private static Path directory;
  private static EbbProcesses ebb;
  private static KafkaProducer<String, String> producer;

  @BeforeAll
  static void startCluster() throws Exception {
    ebb = new EbbProcesses(directory);
    PipelineJars.buildJar(directory.resolve("checks"), "Checks", SOURCE);
    ebb.startCluster(0, "--pipeline=checks", "--jar=checks.jar", "--shards=2");
    producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", ebb.getBootstrapAddress()),
            new StringSerializer(),
            new StringSerializer());
  }

  @AfterAll
  static void stopCluster() {
    producer.close();
    ebb.stopProcesses();
  }

  @Test
  void namesThePipelinesMethodInAProfile() throws Exception {
    // Before the first record, the busiest worker need not be the one that will get it.
    PartitionInfo partition = producer.partitionsFor("lines").getFirst();
    String nodeOption = "--node=" + partition.leader().id();
    var profile =
        new FutureTask<>(
            () -> ebb.runEbb("profile", nodeOption, "--duration=2s", ebb.getUrlOption()));
    Thread.ofPlatform().start(profile);
    while (!profile.isDone()) {
      producer.send(new ProducerRecord<>("lines", partition.partition(), null, "row 1")).get();
    }

    assertThat(profile.get()).containsPattern("(?m)^ ?(100|9\\d)\\.\\d% .* Checks.parseSlowly$");
  }

  @Test
  void showsTheErrorHeaderOfAnOutputsLastRecord() throws Exception {
    producer.send(new ProducerRecord<>("lines", "row 2")).get();
    URI url = URI.create(ebb.getUrlOption().replace("--url=", "")).resolve("/output-errors");

    await()
        .atMost(EbbProcesses.TIMEOUT)
        .untilAsserted(
            () -> {
              try (var body = url.toURL().openStream()) {
                assertThat(new String(body.readAllBytes(), StandardCharsets.UTF_8))
                    .contains("\"topic\":\"rejected\"", "\"error\":\"no price in row 2\"");
              }
            });
  }
}
