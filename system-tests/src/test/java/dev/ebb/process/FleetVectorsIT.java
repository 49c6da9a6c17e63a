package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.benchmarks.cluster.CpuSet;
import dev.ebb.benchmarks.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Sends the fleet's test vectors through real processes, with the standard Kafka clients. */
class FleetVectorsIT {
  private static final Path HOME = Path.of(System.getProperty("ebb.home"));
  private static final Path VECTORS =
      HOME.resolve("examples/fleet/src/test/resources/fleet-vectors");
  private static final Duration OUTPUT_TIMEOUT = Duration.ofMinutes(2);

  /** Longer than the delay of a rollup row, so that a surplus record would arrive within it. */
  private static final Duration SURPLUS_WAIT = Duration.ofSeconds(2);

  private final Map<String, List<ConsumerRecord<String, String>>> received = new HashMap<>();

  @ParameterizedTest(name = "{0}, default partitioner: {1}")
  @CsvSource({
    "--workers=3, true",
    "--workers=1, false",
    "--workers=3 --no-chaining, false",
    "--workers=2 --partitions=3, true"
  })
  void givesExpectedOutput(
      String arguments, boolean usesDefaultPartitioner, @TempDir Path directory) throws Exception {
    List<String> input = Files.readAllLines(VECTORS.resolve("input.tsv"));
    var expectedRollups = Set.copyOf(readJsonLines("expected-rollups.jsonl"));
    runPipeline(
        arguments,
        directory,
        Files.readString(VECTORS.resolve("fences.geojson")),
        bootstrap -> {
          sendInput(bootstrap, input, usesDefaultPartitioner);
          receiveOutput(bootstrap, () -> expectedRollups.equals(Set.copyOf(findLastRollups())));
        });

    verifyAlerts();
    assertThat(findLastRollups()).containsExactlyInAnyOrderElementsOf(expectedRollups);
    assertThat(getReceived("rejects"))
        .allMatch(record -> record.headers().lastHeader("error") != null)
        .extracting(record -> record.key() + "\t" + record.value())
        .containsExactlyInAnyOrderElementsOf(
            Files.readAllLines(VECTORS.resolve("expected-rejects.tsv")));
    assertThat(getReceived("dead-letters")).isEmpty();
  }

  /** A truck crosses the antimeridian within a fence's two polygons, and enters a hole. */
  @Test
  void followsFenceWithHoleAcrossAntimeridian(@TempDir Path directory) throws Exception {
    String fences =
        """
        {"type":"FeatureCollection","features":[{"properties":{"id":"7","limit":"80"},
        "geometry":{"type":"MultiPolygon","coordinates":[
        [[[179,-1],[180,-1],[180,1],[179,1],[179,-1]]],
        [[[-180,-1],[-179,-1],[-179,1],[-180,1],[-180,-1]],
         [[-179.9998,-0.5],[-179.9998,0.5],[-179.5,0],[-179.9998,-0.5]]]]}}]}
        """;
    String position =
        "1\t{\"truck\":1,\"seq\":%d,\"ts\":0,\"lat\":0,\"lon\":%s,\"speed\":50,\"waypoint\":0}";
    List<String> input =
        List.of(
            position.formatted(0, "179.9999"),
            position.formatted(1, "-179.9999"),
            position.formatted(2, "-179.9997"));
    runPipeline(
        "--workers=1",
        directory,
        fences,
        bootstrap -> {
          sendInput(bootstrap, input, true);
          receiveOutput(
              bootstrap,
              () -> findLastRollups().stream().anyMatch(row -> row.get("alerts").asInt() == 2));
        });

    assertThat(getReceived("alerts"))
        .map(record -> JsonMapper.shared().readTree(record.value()))
        .map(
            alert ->
                alert.get("type").asString() + " " + alert.get("fence") + " at " + alert.get("seq"))
        .containsExactly("fence_enter 7 at 0", "fence_exit 7 at 2");
    assertThat(findLastRollups()).map(row -> row.get("meters").asInt()).containsExactly(2 * 22);
  }

  /** Starts a cluster, passes its bootstrap address to {@code client}, and stops it. */
  private static void runPipeline(
      String arguments, Path directory, String fences, ThrowingConsumer<String> client)
      throws Exception {
    var config =
        new LocalCluster.Config(
            HOME.resolve("bin/ebb"),
            CpuSet.readAllowed(),
            List.of(arguments.split(" ")),
            directory,
            false);
    try (var cluster = new LocalCluster(config)) {
      Files.writeString(cluster.getFencesFile(), fences);
      cluster.start();
      client.accept(cluster.getBootstrapAddress());
    }
  }

  private static void sendInput(
      String bootstrap, List<String> lines, boolean usesDefaultPartitioner) throws Exception {
    var acknowledgements = new ArrayList<Future<RecordMetadata>>();
    try (var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", bootstrap, "compression.type", "zstd"),
            new StringSerializer(),
            new StringSerializer())) {
      int partitionCount = producer.partitionsFor("telemetry").size();
      for (String line : lines) {
        String[] fields = line.split("\t", 2);
        Integer partition =
            usesDefaultPartitioner ? null : Math.floorMod(fields[0].hashCode(), partitionCount);
        acknowledgements.add(
            producer.send(new ProducerRecord<>("telemetry", partition, fields[0], fields[1])));
      }
    }
    for (Future<RecordMetadata> acknowledgement : acknowledgements) {
      acknowledgement.get();
    }
  }

  private void receiveOutput(String bootstrap, BooleanSupplier isComplete) {
    try (var consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", bootstrap, "auto.offset.reset", "earliest"),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(
          List.of("alerts", "rollups", "rejects", "dead-letters").stream()
              .flatMap(topic -> consumer.partitionsFor(topic).stream())
              .map(info -> new TopicPartition(info.topic(), info.partition()))
              .toList());
      pollUntil(consumer, OUTPUT_TIMEOUT, isComplete);
      pollUntil(consumer, SURPLUS_WAIT, () -> false);
    }
  }

  private void pollUntil(
      KafkaConsumer<String, String> consumer, Duration timeout, BooleanSupplier condition) {
    Instant deadline = Instant.now().plus(timeout);
    while (!condition.getAsBoolean() && Instant.now().isBefore(deadline)) {
      consumer
          .poll(Duration.ofMillis(100))
          .forEach(record -> getReceived(record.topic()).add(record));
    }
  }

  private void verifyAlerts() throws IOException {
    var alerts = new ArrayList<JsonNode>();
    var countsByDepot = new HashMap<String, Long>();
    for (ConsumerRecord<String, String> record : getReceived("alerts")) {
      var alert = (ObjectNode) JsonMapper.shared().readTree(record.value());
      assertThat(record.key()).isEqualTo(alert.get("depot").asString());
      assertThat(alert.remove("number").asLong())
          .isEqualTo(countsByDepot.merge(record.key(), 1L, Long::sum));
      alerts.add(alert);
    }
    List<JsonNode> expected = readJsonLines("expected-alerts.jsonl");
    assertThat(alerts).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(groupOrderedAlerts(alerts)).isEqualTo(groupOrderedAlerts(expected));
  }

  private static Map<List<JsonNode>, List<JsonNode>> groupOrderedAlerts(List<JsonNode> alerts) {
    return alerts.stream()
        .filter(alert -> !alert.get("type").asString().equals("low_score"))
        .collect(Collectors.groupingBy(alert -> List.of(alert.get("depot"), alert.get("truck"))));
  }

  private Collection<JsonNode> findLastRollups() {
    var rows = new HashMap<List<JsonNode>, JsonNode>();
    for (ConsumerRecord<String, String> record : getReceived("rollups")) {
      JsonNode row = JsonMapper.shared().readTree(record.value());
      assertThat(record.key()).isEqualTo(row.get("region").asString());
      rows.put(List.of(row.get("region"), row.get("minute")), row);
    }
    return rows.values();
  }

  private List<ConsumerRecord<String, String>> getReceived(String topic) {
    return received.computeIfAbsent(topic, _ -> new ArrayList<>());
  }

  private static List<JsonNode> readJsonLines(String name) throws IOException {
    return Files.readAllLines(VECTORS.resolve(name)).stream()
        .map(JsonMapper.shared()::readTree)
        .toList();
  }
}
