package dev.ebb.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.awaitility.Awaitility.await;

import dev.ebb.process.CountingPipeline;
import dev.ebb.process.EbbProcesses;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import javax.security.auth.spi.LoginModule;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Copies from and to a real broker with a password, while the workers change and fail. */
@EnabledIfEnvironmentVariable(named = "EBB_CLIENTS", matches = ".+")
class DetachedConnectorsIT {
  private static final int KEY_COUNT = 30;

  private final Map<String, Integer> sentCounts = new ConcurrentHashMap<>();
  private final Map<String, Integer> receivedCounts = new HashMap<>();
  private final ScheduledExecutorService sender = Executors.newSingleThreadScheduledExecutor();

  @TempDir private Path directory;
  private EbbProcesses ebb;
  private ClusterFaults faults;
  private KafkaBroker kafka;
  private KafkaConsumer<String, String> consumer;

  @AfterEach
  void stopPrograms() {
    sender.shutdownNow();
    consumer.close();
    ebb.stopProcesses();
    kafka.program().close();
  }

  @Test
  void copyEachRecordOnceAndInOrderThroughFaultsAndShowNoPassword() throws Exception {
    startClusters();
    try (var admin = Admin.create(Map.of("bootstrap.servers", kafka.address()));
        var producer = createProducer()) {
      admin
          .createTopics(
              List.of(new NewTopic("in", 6, (short) 1), new NewTopic("out", 1, (short) 1)))
          .all()
          .get();
      consumer.assign(List.of(new TopicPartition("out", 0)));
      String output = startConnectors();
      sender.scheduleWithFixedDelay(
          () -> sendLines(producer, "key-", key -> key % 6), 0, 20, TimeUnit.MILLISECONDS);
      waitForProgress();

      faults.runAll(this::waitForProgress);
      kafka.program().close();
      kafka = KafkaBroker.resume(kafka.address(), directory);
      waitForProgress();
      admin.createPartitions(Map.of("in", NewPartitions.increaseTo(7))).all().get();
      sender.submit(() -> sendLines(producer, "added-", _ -> 6)).get();
      sender.shutdown();
      assertThat(sender.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
      pollUntil(() -> assertThat(receivedCounts).isEqualTo(sentCounts));

      output += verifyRewindAndStop();
      verifyNoPassword(output);
    }
  }

  private void startClusters() throws Exception {
    kafka = KafkaBroker.start(directory);
    ebb = new EbbProcesses(directory);
    ebb.startCluster(
        0,
        "--pipeline=counting",
        "--jar=" + ebb.writePipelineJar(CountingPipeline.class),
        "--shards=4");
    faults = new ClusterFaults(ebb, CountingPipeline.class);
    consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                kafka.address(),
                "max.poll.records",
                100_000,
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "earliest"),
            new StringDeserializer(),
            new StringDeserializer());
  }

  /** The password reaches the broker only through a plugin, which no node has on its class path. */
  private String startConnectors() throws Exception {
    Files.writeString(
        directory.resolve("kafka.properties"),
        """
        security.protocol=SASL_PLAINTEXT
        sasl.mechanism=PLAIN
        sasl.jaas.config=%s required secret="%s";
        """
            .formatted(PluginLoginModule.class.getName(), KafkaBroker.PASSWORD));
    String options = " --detach --kafka-config kafka.properties --kafka " + kafka.getSaslAddress();
    String plugin = " --plugin " + ebb.writeJar(PluginLoginModule.class, LoginModule.class);
    String failure = runConnect(1, "source lines --kafka-topic in" + options);
    assertThat(failure).contains(PluginLoginModule.class.getName());
    return failure
        + runConnect(0, "source lines --kafka-topic in" + options + plugin)
        + runConnect(0, "sink counted --kafka-topic out" + options + plugin);
  }

  private String verifyRewindAndStop() throws Exception {
    String list = runConnect(0, "list");
    String source =
        list.lines()
            .filter(line -> line.contains("kafka-source"))
            .findAny()
            .orElseThrow()
            .split(" ")[0];
    var firstCounts = Map.copyOf(sentCounts);
    runConnect(0, "rewind " + source + " --to oldest");
    sentCounts.replaceAll((_, count) -> 2 * count);
    await()
        .atMost(Program.TIMEOUT)
        .pollInSameThread()
        .untilAsserted(
            () -> {
              consumer
                  .poll(Duration.ofMillis(100))
                  .forEach(record -> checkLine(record.value(), firstCounts));
              assertThat(receivedCounts).isEqualTo(sentCounts);
            });
    ebb.runEbb("backup", "backup", "--store=data-0/store", ebb.getUrlOption());
    assertThat(runConnect(0, "stop " + source)).contains("is stopped");
    return list;
  }

  private void verifyNoPassword(String commandOutput) throws Exception {
    String url = ebb.getUrlOption().replace("--url=", "");
    String metrics =
        await()
            .atMost(Program.TIMEOUT)
            .until(
                () -> contentOf(URI.create(url + "/metrics").toURL()),
                text ->
                    text.contains(
                        "ebb_connector_up{connector=\"counted-to-out\",topic=\"counted\"} 1"));
    assertThat(commandOutput + metrics + contentOf(URI.create(url + "/overview").toURL()))
        .doesNotContain(KafkaBroker.PASSWORD);
    ebb.stopProcesses();
    for (String name : List.of("backup", "data-0/store", "data-0/logs")) {
      try (Stream<Path> files = Files.walk(directory.resolve(name))) {
        assertThat(files.filter(Files::isRegularFile))
            .isNotEmpty()
            .noneMatch(
                file ->
                    contentOf(file.toFile(), StandardCharsets.ISO_8859_1)
                        .contains(KafkaBroker.PASSWORD));
      }
    }
  }

  private String runConnect(int expectedExitCode, String arguments) throws Exception {
    return ebb.runEbb(
        expectedExitCode, ("connect " + arguments + " " + ebb.getUrlOption()).split(" "));
  }

  private KafkaProducer<String, String> createProducer() {
    return new KafkaProducer<>(
        Map.of("bootstrap.servers", kafka.address(), "compression.type", "lz4"),
        new StringSerializer(),
        new StringSerializer());
  }

  private void sendLines(
      KafkaProducer<String, String> producer, String keyPrefix, IntUnaryOperator partitions) {
    for (int index = 0; index < KEY_COUNT; index++) {
      String key = keyPrefix + index;
      int number = sentCounts.merge(key, 1, Integer::sum) - 1;
      producer.send(
          new ProducerRecord<>("in", partitions.applyAsInt(index), key, key + " " + number));
    }
  }

  /** Waits until all that was sent so far has arrived, and more. */
  private void waitForProgress() {
    var expectedCounts = Map.copyOf(sentCounts);
    pollUntil(
        () -> {
          assertThat(receivedCounts).hasSize(KEY_COUNT);
          expectedCounts.forEach(
              (key, count) -> assertThat(receivedCounts.get(key)).isGreaterThan(count));
        });
  }

  private void pollUntil(Runnable assertion) {
    await()
        .atMost(Program.TIMEOUT)
        .pollInSameThread()
        .untilAsserted(
            () -> {
              consumer
                  .poll(Duration.ofMillis(100))
                  .forEach(record -> checkLine(record.value(), Map.of()));
              assertion.run();
            });
  }

  /**
   * A line has its key, the producer's number, and the number of the key's lines before it in each
   * chain.
   */
  private void checkLine(String line, Map<String, Integer> countsBeforeRewind) {
    String key = line.split(" ")[0];
    int index = receivedCounts.merge(key, 1, Integer::sum) - 1;
    String expected =
        "%s %d %d %d".formatted(key, index - countsBeforeRewind.getOrDefault(key, 0), index, index);
    if (!line.equals(expected)) {
      throw new IllegalStateException("expected '" + expected + "', but got '" + line + "'");
    }
  }
}
