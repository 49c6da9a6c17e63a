package dev.ebb.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ebb.benchmarks.cluster.LocalCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Producers that cannot follow a redirect. The fleet pipeline copies their records to "rejects".
 */
@EnabledIfEnvironmentVariable(named = "EBB_CLIENTS", matches = ".+")
class ProducersIT {
  private static final int KEY_COUNT = 10;

  @TempDir private static Path directory;
  private static LocalCluster cluster;

  private final List<String> sentValues = new ArrayList<>();

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = Client.startCluster(directory, "--workers=5");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void kafkaJsAndProducersWithoutAcknowledgementsLoseNothingWhileScaling() throws Exception {
    try (Program kafkaJs = startKafkaJs();
        KafkaProducer<String, String> java = createProducerWithoutAcknowledgements()) {
      try (var feeder = Executors.newSingleThreadScheduledExecutor()) {
        feeder.scheduleWithFixedDelay(
            () -> {
              kafkaJs.writeLine(
                  IntStream.range(0, KEY_COUNT)
                      .mapToObj(key -> key + "\t" + createValue("scaling-kafkajs"))
                      .collect(Collectors.joining("\t")));
              for (int key = 0; key < KEY_COUNT; key++) {
                java.send(new ProducerRecord<>("telemetry", "" + key, createValue("scaling-java")));
              }
            },
            0,
            100,
            TimeUnit.MILLISECONDS);
        await().atMost(Program.TIMEOUT).until(() -> !kafkaJs.readLines().isEmpty());
        for (int workerCount : new int[] {3, 5, 3}) {
          scaleTo(workerCount);
        }
      }
      kafkaJs.awaitExit(0);
    }
    verifyStored("scaling");
  }

  @Test
  void rejectsKeylessKafkaJsRecordsUnlessTheTopicIsAtLeastOnce() throws Exception {
    try (Program kafkaJs = startKafkaJs()) {
      kafkaJs.writeLine("a\tkeyless-sibling-a\tb\tkeyless-sibling-b\t\tkeyless-rejected");
      assertThat(kafkaJs.awaitExit(1).readErrors()).contains("POLICY_VIOLATION");
    }
    runEbb("topics telemetry --at-least-once");
    // The workers apply a setting after the command has ended. A rejected send stores nothing.
    String value = createValue("keyless");
    await().atMost(Program.TIMEOUT).until(() -> isKeylessRecordAccepted(value));
    runEbb("topics telemetry --no-at-least-once");
    await().atMost(Program.TIMEOUT).until(() -> !isKeylessRecordAccepted("probe"));
    verifyStored("keyless");
  }

  @Test
  void failsTheSendOfAKafkaJsProducerThatHasOverwrittenItsLeaderId() throws Exception {
    String arguments =
        "%s telemetry rejects %s race-omitted"
            .formatted(cluster.getBootstrapAddress(), createValue("race"));
    try (var kafkaJs =
        new Program(
            Client.append(Client.createNodeCommand("kafkajs-seed-race.js"), arguments),
            directory)) {
      assertThat(kafkaJs.awaitExit(0).readLines())
          .containsExactly(
              "first acknowledged", "empty acknowledged acknowledged", "second UNKNOWN");
    }
    verifyStored("race-");
  }

  @Test
  void countsDiscardedRecordsWithoutAcknowledgements() {
    try (KafkaProducer<String, String> java = createProducerWithoutAcknowledgements()) {
      java.send(new ProducerRecord<>("telemetry", "x".repeat(5 << 20)));
    }
    await()
        .atMost(Program.TIMEOUT)
        .until(() -> getStatus().path("discarded_records").asLong(0) == 1);
  }

  @Test
  void idleProducerContinuesAfterManyShortLivedOnes() throws Exception {
    try (Program kafkaJs = startKafkaJs();
        HttpClient http = HttpClient.newHttpClient()) {
      kafkaJs.writeLine("key\t" + createValue("idle"));
      await().atMost(Program.TIMEOUT).until(() -> !kafkaJs.readLines().isEmpty());
      String retriedTarget = createHttpProducer(http);
      String retriedValue = "{\"key\":\"key\",\"idle\":1}";
      sentValues.add(retriedValue);
      post(http, retriedTarget, retriedValue);

      Callable<String> shortLivedProducer =
          () -> post(http, createHttpProducer(http), "{\"key\":\"key\"}");
      try (var executor = Executors.newFixedThreadPool(64)) {
        for (Future<String> response :
            executor.invokeAll(Collections.nCopies(10_100, shortLivedProducer))) {
          response.get();
        }
      }

      post(http, retriedTarget, retriedValue);
      kafkaJs.writeLine("key\t" + createValue("idle"));
      kafkaJs.awaitExit(0);
    }
    verifyStored("idle");
  }

  /** Returns the target of the producer's first request. */
  private static String createHttpProducer(HttpClient http) {
    String producer =
        JsonMapper.shared().readTree(post(http, "/producers", "")).path("producer").asString();
    return "/topics/telemetry?key=key&sequence=0&producer=" + producer;
  }

  private static String post(HttpClient http, String target, String body) {
    HttpResponse<String> response = Client.post(http, cluster.getAdminUri().resolve(target), body);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return response.body();
  }

  private String createValue(String prefix) {
    sentValues.add(prefix + "-" + sentValues.size());
    return sentValues.getLast();
  }

  private void verifyStored(String marker) {
    Map<String, Object> settings =
        Map.of("bootstrap.servers", cluster.getBootstrapAddress(), "auto.offset.reset", "earliest");
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(
          consumer.partitionsFor("rejects").stream()
              .map(info -> new TopicPartition(info.topic(), info.partition()))
              .toList());
      var values = new ArrayList<String>();
      await()
          .atMost(Program.TIMEOUT)
          .pollInSameThread()
          .untilAsserted(
              () -> {
                consumer.poll(Duration.ofSeconds(1)).forEach(record -> values.add(record.value()));
                values.removeIf(value -> !value.contains(marker));
                assertThat(values.size()).isGreaterThanOrEqualTo(sentValues.size());
              });
      assertThat(values).containsExactlyInAnyOrderElementsOf(sentValues);
    }
  }

  private static Program startKafkaJs() {
    return new Program(
        Client.append(
            Client.createKafkaJsCommand(),
            "produce " + cluster.getBootstrapAddress() + " telemetry"),
        directory);
  }

  private static KafkaProducer<String, String> createProducerWithoutAcknowledgements() {
    return new KafkaProducer<>(
        Map.of(
            "bootstrap.servers",
            cluster.getBootstrapAddress(),
            "acks",
            "0",
            "max.request.size",
            8 << 20),
        new StringSerializer(),
        new StringSerializer());
  }

  private static void runEbb(String arguments) throws InterruptedException {
    List<String> command =
        Client.append(
            List.of(Client.HOME.resolve("bin/ebb").toString()),
            arguments + " --url=" + cluster.getAdminUri());
    try (var ebb = new Program(command, directory)) {
      ebb.awaitExit(0);
    }
  }

  private static boolean isKeylessRecordAccepted(String value) throws Exception {
    try (Program kafkaJs = startKafkaJs()) {
      kafkaJs.writeLine("\t" + value);
      if (kafkaJs.awaitExitCode() == 0) {
        return true;
      }
      assertThat(kafkaJs.readErrors()).contains("POLICY_VIOLATION");
      return false;
    }
  }

  private static void scaleTo(int workerCount) throws InterruptedException {
    runEbb("scale " + workerCount);
    await()
        .atMost(Program.TIMEOUT)
        .until(
            () ->
                getStatus()
                        .path("nodes")
                        .valueStream()
                        .filter(node -> node.path("tasks").asInt(0) > 0)
                        .count()
                    == workerCount);
  }

  private static JsonNode getStatus() throws IOException, InterruptedException {
    return Client.getStatus(cluster);
  }
}
