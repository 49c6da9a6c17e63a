package dev.ebb.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ebb.process.CountingPipeline;
import dev.ebb.process.EbbProcesses;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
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

/** Connectors and readers that meet records which they cannot simply copy. */
@EnabledIfEnvironmentVariable(named = "EBB_CLIENTS", matches = ".+")
class ReaderErrorsIT {
  private static final String LAUNCHER = Client.HOME.resolve("bin/ebb").toString();

  @TempDir private static Path directory;
  private static EbbProcesses ebb;
  private static KafkaBroker kafka;
  private static Admin admin;

  @BeforeAll
  static void startClusters() throws Exception {
    ebb = new EbbProcesses(directory);
    kafka = KafkaBroker.start(directory);
    admin = Admin.create(Map.of("bootstrap.servers", kafka.address()));
    ebb.startCluster(
        0,
        "--pipeline=counting",
        "--jar=" + ebb.writePipelineJar(CountingPipeline.class),
        "--shards=2");
    sendLine(ebb.getBootstrapAddress(), "lines", 0, "first line");
    waitForOutput("first line");
  }

  @AfterAll
  static void stopClusters() {
    admin.close();
    kafka.program().close();
    ebb.stopProcesses();
  }

  @Test
  void sourceFailsAtTheDeletedRecordsOfAnAddedPartition() throws Exception {
    admin.createTopics(List.of(new NewTopic("in", 1, (short) 1))).all().get();
    String command =
        "connect source lines --kafka-topic in --kafka "
            + kafka.address()
            + " "
            + ebb.getUrlOption();
    sendLine(kafka.address(), "in", 0, "copied line");
    try (var _ = startEbb(command)) {
      waitForOutput("copied line");
    }
    admin.createPartitions(Map.of("in", NewPartitions.increaseTo(2))).all().get();
    sendLine(kafka.address(), "in", 1, "deleted line");
    sendLine(kafka.address(), "in", 1, "retained line");
    admin
        .deleteRecords(Map.of(new TopicPartition("in", 1), RecordsToDelete.beforeOffset(1)))
        .all()
        .get();

    try (var source = startEbb(command)) {
      assertThat(source.awaitExit(1).readErrors()).contains("--allow-loss");
    }
    try (var _ = startEbb(command + " --allow-loss")) {
      waitForOutput("retained line");
    }
  }

  @Test
  void sinkCopiesARecordWhoseTimestampKafkaRefuses() throws Exception {
    var topic =
        new NewTopic("out", 1, (short) 1)
            .configs(Map.of("message.timestamp.before.max.ms", "10000"));
    admin.createTopics(List.of(topic)).all().get();
    JsonNode first =
        postRead("counted", "{\"from_beginning\": true}")
            .path("records")
            .valueStream()
            .filter(record -> record.path("value").asString().startsWith("first line"))
            .findAny()
            .orElseThrow();
    long timestampMs = first.path("timestamp_ms").asLong();
    await().atMost(Program.TIMEOUT).until(() -> System.currentTimeMillis() > timestampMs + 10_000);
    var copies = new ArrayList<ConsumerRecord<String, String>>();

    try (var sink =
            startEbb(
                "connect sink counted --kafka-topic out --kafka %s --bootstrap %s"
                    .formatted(kafka.address(), ebb.getBootstrapAddress()));
        var consumer =
            new KafkaConsumer<>(
                Map.of(
                    "bootstrap.servers",
                    kafka.address(),
                    "isolation.level",
                    "read_committed",
                    "auto.offset.reset",
                    "earliest"),
                new StringDeserializer(),
                new StringDeserializer())) {
      consumer.assign(List.of(new TopicPartition("out", 0)));
      await()
          .atMost(Program.TIMEOUT)
          .pollInSameThread()
          .untilAsserted(
              () -> {
                consumer.poll(Duration.ofMillis(100)).forEach(copies::add);
                copies.removeIf(copy -> !copy.value().startsWith("first line"));
                assertThat(copies).as(sink::toString).hasSize(1);
              });
    }

    assertThat(copies.getFirst().headers().lastHeader("ebb-timestamp").value())
        .asString(StandardCharsets.UTF_8)
        .isEqualTo(Long.toString(timestampMs));
  }

  @Test
  void consumeFailsIfItsOutputIsFull() throws Exception {
    List<String> command =
        List.of(
            "sh",
            "-c",
            "\"$0\" consume counted --from-beginning --exit-at-end \"$1\" >/dev/full",
            LAUNCHER,
            ebb.getUrlOption());

    try (var consume = new Program(command, directory)) {
      assertThat(consume.awaitExit(1).readErrors()).contains("cannot write to standard output");
    }
  }

  /** A reader has fewer offsets than there are partitions once a deploy has added a chain. */
  @Test
  void readOfDeadLettersContinuesInAddedPartitions() throws Exception {
    JsonNode endOffsets = postRead("dead-letters", "{}").path("offsets");

    assertThat(postRead("dead-letters", "{\"offsets\": [0, 0]}").path("offsets"))
        .hasSizeGreaterThan(2)
        .isEqualTo(endOffsets);
  }

  private static JsonNode postRead(String topic, String body) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(ebb.getUrlOption().replace("--url=", "") + "/reads/" + topic))
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    try (var client = HttpClient.newHttpClient()) {
      return JsonMapper.shared()
          .readTree(client.send(request, HttpResponse.BodyHandlers.ofString()).body());
    }
  }

  private static void waitForOutput(String line) {
    await()
        .atMost(Program.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(ebb.readLines("counted", UUID.randomUUID().toString(), _ -> true))
                    .anyMatch(output -> output.startsWith(line)));
  }

  private static void sendLine(String address, String topic, int partition, String line)
      throws Exception {
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", address),
            new StringSerializer(),
            new StringSerializer())) {
      producer.send(new ProducerRecord<>(topic, partition, null, line)).get();
    }
  }

  private static Program startEbb(String arguments) {
    return new Program(Client.append(List.of(LAUNCHER), arguments), directory);
  }
}
