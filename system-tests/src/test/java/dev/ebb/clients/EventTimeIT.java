package dev.ebb.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.awaitility.Awaitility.await;

import dev.ebb.process.EbbProcesses;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Checks which records a running cluster counts in windows, with a real broker and connector. */
@EnabledIfEnvironmentVariable(named = "EBB_CLIENTS", matches = ".+")
class EventTimeIT {
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();
  private static final long START_MS = System.currentTimeMillis() / 1000 * 1000 - HOUR_MS;

  @TempDir private static Path directory;
  private static EbbProcesses ebb;
  private static KafkaBroker broker;

  @BeforeAll
  static void startProcesses() throws Exception {
    broker = KafkaBroker.start(directory);
    ebb = new EbbProcesses(directory);
    ebb.startCluster(
        0,
        "--pipeline=windowing",
        "--shards=2",
        "--jar=" + ebb.writePipelineJar(WindowingPipeline.class));
  }

  @AfterAll
  static void stopProcesses() {
    broker.program().close();
    ebb.stopProcesses();
  }

  @Test
  void countsBacklogOfMorePartitionsThanShardsFromStartTime() throws Exception {
    int partitionCount = 12;
    // The broker allows a burst of 10 s at this rate. The topic has 5 MB, so its copy is throttled
    // for longer than the idle timeout. The topic's creation shows that the quota applies.
    limitFetchRate("throttled", /* bytesPerSecond= */ 400_000);
    createKafkaTopic("backlog", partitionCount);
    try (var producer = createProducer(broker.address())) {
      for (int partition = 0; partition < partitionCount; partition++) {
        producer.send(
            new ProducerRecord<>(
                "backlog", partition, START_MS - 1, null, Long.toString(START_MS)));
        sendTimes(producer, "backlog", partition, LongStream.rangeClosed(0, 20_000).toArray());
      }
    }
    Path config = Files.writeString(directory.resolve("kafka.properties"), "client.id=throttled");
    try (var _ =
        startConnector(
            "backlog",
            "--kafka-config=" + config,
            "--start-time=" + Instant.ofEpochMilli(START_MS))) {
      waitForStatus("windows wait for topic 'backlog-b', which has had no record");
      assertThat(readCount("backlog")).isZero();
      declareIdle("backlog-b");
      waitForCount("backlog", partitionCount * 20_000);
    }
  }

  @Test
  void waitsForStoppedConnectorUntilItIsRetired() throws Exception {
    createKafkaTopic("outage", 1);
    declareIdle("outage-b");
    try (var upstream = createProducer(broker.address());
        var direct = createProducer(ebb.getBootstrapAddress())) {
      sendTimes(upstream, "outage", 0, 0, 1000);
      try (var _ = startConnector("outage")) {
        waitForCount("outage", 1);
        sendTimes(direct, "outage-b", 0, 2000);
        waitForCount("outage", 2); // The source is idle now.
      }

      // The workers may or may not copy these before they learn of the stop.
      sendTimes(upstream, "outage", 0, 3000, 4000);
      sendTimes(direct, "outage-b", 0, 10_000);
      waitUntilSourceIsStopped();
      try (var _ = startConnector("outage")) {
        waitForCount("outage", 5);
      }

      waitUntilSourceIsStopped();
      assertThatStoppedSourceHoldsWindows(direct, 20_000, /* expectedCount= */ 5);
      ebb.runEbb("sources", "retire", "outage-a", "outage", ebb.getUrlOption());
      waitForCount("outage", 6);
    }
  }

  @Test
  void ignoresEventTimeYearsAheadAndCountsLateRecords() throws Exception {
    declareIdle("future-b");
    try (var producer = createProducer(ebb.getBootstrapAddress())) {
      sendTimes(producer, "future-a", 0, 0, 1000, Duration.ofDays(1000).toMillis());
      await().atMost(Program.TIMEOUT).until(() -> readCount("future") > 0);
      sendTimes(producer, "future-a", 0, 2000, 3000);
      waitForCount("future", 3);

      producer.send(new ProducerRecord<>("future-a", "malformed"));
      sendTimes(producer, "future-a", 0, 0);
    }
    waitForMetrics(
        "ebb_late_records_total{stage=\"count-future\"} 1",
        "ebb_output_records_total{topic=\"future-counts\"} 3",
        "ebb_pipeline_counter_total{name=\"parsed\",stage=\"parse-future-a\"} 6",
        "ebb_watermark_seconds{stage=\"count-future\"} " + (START_MS + 3000) / 1e3);
  }

  @Test
  void closesWindowsWhileClockThatJumpedBackKeepsSending() throws Exception {
    declareIdle("past-b");
    var offsetMs = new AtomicLong();
    try (var producer = createProducer(ebb.getBootstrapAddress());
        var sender = Executors.newSingleThreadScheduledExecutor()) {
      sendTimes(producer, "past-a", 1, 0);
      sender.scheduleAtFixedRate(
          () -> {
            sendTimes(producer, "past-a", 0, offsetMs.addAndGet(100));
            sendTimes(producer, "past-a", 1, offsetMs.get() - HOUR_MS);
          },
          0,
          100,
          TimeUnit.MILLISECONDS);
      // A stall of the machine can make the partition idle once, which closes windows too.
      for (int round = 0; round < 8; round++) {
        long previousCount = readCount("past");
        await().atMost(Program.TIMEOUT).until(() -> readCount("past") > previousCount);
      }
    }
  }

  private static void waitForMetrics(String... expectedLines) {
    URI url = URI.create(ebb.getUrlOption().replace("--url=", "") + "/metrics");
    await()
        .atMost(Program.TIMEOUT)
        .untilAsserted(() -> assertThat(contentOf(url.toURL()).lines()).contains(expectedLines));
  }

  /** A running source would confirm {@code offsetMs} after one idle timeout and a heartbeat. */
  private static void assertThatStoppedSourceHoldsWindows(
      KafkaProducer<String, String> direct, long offsetMs, long expectedCount) {
    sendTimes(direct, "outage-b", 0, offsetMs);
    await()
        .during(WindowingPipeline.IDLE_TIMEOUT.multipliedBy(3))
        .atMost(Program.TIMEOUT)
        .failFast(() -> assertThat(readCount("outage")).isEqualTo(expectedCount))
        .until(() -> true);
    waitUntilSourceIsStopped();
  }

  /** The workers copy and confirm until they learn that the command has been killed. */
  private static void waitUntilSourceIsStopped() {
    waitForMetrics("ebb_source_up{source=\"outage\",topic=\"outage-a\"} 0");
    waitForStatus("source 'outage' of topic 'outage-a', which is stopped");
  }

  private static void declareIdle(String topic) throws Exception {
    ebb.runEbb("sources", "idle", topic, ebb.getUrlOption());
  }

  private static void waitForStatus(String expectedText) {
    await()
        .atMost(Program.TIMEOUT)
        .pollInterval(Duration.ofSeconds(1))
        .untilAsserted(
            () -> assertThat(ebb.runEbb("status", ebb.getUrlOption())).contains(expectedText));
  }

  private static void waitForCount(String name, long expectedCount) {
    await()
        .atMost(Program.TIMEOUT)
        .until(() -> readCount(name) >= expectedCount || !readTopic(name + "-late").isEmpty());
    assertThat(readTopic(name + "-late").size()).as("late records").isZero();
    assertThat(readCount(name)).isEqualTo(expectedCount);
  }

  private static long readCount(String name) {
    return readTopic(name + "-counts").stream().mapToLong(Long::parseLong).sum();
  }

  private static List<String> readTopic(String topic) {
    return ebb.readLines(topic, UUID.randomUUID().toString(), _ -> true);
  }

  private static void sendTimes(
      KafkaProducer<String, String> producer, String topic, int partition, long... offsetsMs) {
    for (long offsetMs : offsetsMs) {
      producer.send(
          new ProducerRecord<>(topic, partition, null, Long.toString(START_MS + offsetMs)));
    }
    producer.flush();
  }

  private static KafkaProducer<String, String> createProducer(String address) {
    return new KafkaProducer<>(
        Map.of("bootstrap.servers", address), new StringSerializer(), new StringSerializer());
  }

  private static void limitFetchRate(String clientId, double bytesPerSecond) throws Exception {
    try (var admin = Admin.create(Map.of("bootstrap.servers", broker.address()))) {
      var quota =
          new ClientQuotaAlteration(
              new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, clientId)),
              List.of(new ClientQuotaAlteration.Op("consumer_byte_rate", bytesPerSecond)));
      admin.alterClientQuotas(List.of(quota)).all().get();
    }
  }

  private static void createKafkaTopic(String name, int partitionCount) throws Exception {
    try (var admin = Admin.create(Map.of("bootstrap.servers", broker.address()))) {
      admin.createTopics(List.of(new NewTopic(name, partitionCount, (short) 1))).all().get();
      // The broker accepts any first sequence, so a batch that precedes the leader is overtaken.
      for (int partition = 0; partition < partitionCount; partition++) {
        admin
            .listOffsets(Map.of(new TopicPartition(name, partition), OffsetSpec.latest()))
            .all()
            .get();
      }
    }
  }

  private static Program startConnector(String name, String... options) {
    String arguments =
        "connect source %s-a --kafka-topic %s --kafka %s %s"
            .formatted(name, name, broker.address(), ebb.getUrlOption());
    return new Program(
        Client.append(
            List.of(Client.HOME.resolve("bin/ebb").toString()),
            (arguments + " " + String.join(" ", options)).strip()),
        directory);
  }
}
