package dev.ebb.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.ebb.api.Message;
import dev.ebb.api.sink.Sink;
import dev.ebb.api.sink.SinkBatch;
import dev.ebb.api.sink.SinkContext;
import dev.ebb.api.sink.SinkWriter;
import dev.ebb.benchmarks.cluster.CpuSet;
import dev.ebb.benchmarks.cluster.FreePorts;
import dev.ebb.benchmarks.cluster.LocalCluster;
import dev.ebb.connectors.kafka.KafkaSinkFactory;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Copies records from a real broker through Ebb and back, while the connectors are killed. */
@EnabledIfEnvironmentVariable(named = "EBB_CLIENTS", matches = ".+")
class KafkaConnectorsIT {
  private static final int PARTITION_COUNT = 3;

  private final List<Program> programs = new ArrayList<>();
  private final Map<String, List<String>> sentByKey = new HashMap<>();
  private final Map<String, List<String>> receivedByKey = new HashMap<>();
  @TempDir private Path directory;
  private String broker;
  private Program restoredCluster;

  @AfterEach
  void stopPrograms() {
    programs.forEach(Program::close);
  }

  @Test
  void copiesEachCommittedRecordOnceAndInOrder() throws Exception {
    var config =
        new LocalCluster.Config(
            Client.HOME.resolve("bin/ebb"),
            CpuSet.readAllowed(),
            List.of("--workers=1"),
            directory,
            false);
    KafkaBroker kafka = KafkaBroker.start(directory);
    programs.add(kafka.program());
    broker = kafka.address();
    try (var cluster = new LocalCluster(config);
        var admin = Admin.create(Map.of("bootstrap.servers", broker));
        var producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", broker, "transactional.id", "test"),
                new StringSerializer(),
                new StringSerializer());
        var consumer =
            new KafkaConsumer<>(
                Map.of(
                    "bootstrap.servers",
                    broker,
                    "isolation.level",
                    "read_committed",
                    "auto.offset.reset",
                    "earliest"),
                new StringDeserializer(),
                new StringDeserializer())) {
      Files.writeString(
          cluster.getFencesFile(), "{\"type\":\"FeatureCollection\",\"features\":[]}");
      cluster.start();
      admin
          .createTopics(
              List.of(
                  new NewTopic("in", PARTITION_COUNT, (short) 1),
                  new NewTopic("out", PARTITION_COUNT, (short) 1)))
          .all()
          .get();
      consumer.assign(
          IntStream.range(0, PARTITION_COUNT)
              .mapToObj(index -> new TopicPartition("out", index))
              .toList());
      producer.initTransactions();
      verifyStartFencesWritersThatNoGroupNames(admin);

      String source =
          "source telemetry --kafka-topic in --kafka-group monitored --url "
              + cluster.getAdminUri();
      String sink = "sink rejects --kafka-topic out --bootstrap " + cluster.getBootstrapAddress();
      // Two sources compete throughout, and each round but the last ends by killing all connectors.
      for (int round = 0; round < 3; round++) {
        programs.stream().skip(1).forEach(Program::close);
        List.of(source, source, sink).forEach(this::startConnector);
        int expectedCount = countRecords(sentByKey) + 2000;
        pollUntil(
            consumer,
            () -> {
              sendTransaction(producer, admin);
              return countRecords(receivedByKey) >= expectedCount;
            });
      }
      verifyRejectionAndSkip(producer, admin, cluster);
      pollUntil(consumer, () -> countRecords(receivedByKey) >= countRecords(sentByKey));
      waitUntilSinkHasCommitted(cluster, "out");
      deleteCopiedRecords(admin);
      verifyRefusalAfterAnotherClustersSink(producer, admin, cluster);
      startConnector(source + " --start-time 2020-01-01T00:00:00Z");
      assertThat(programs.getLast().awaitExit(2).readErrors()).contains("--start-time");
      programs.stream().skip(1).forEach(Program::close);
      int port = startRestoredCluster(cluster);
      sendTransaction(producer, admin);
      startConnector("source telemetry --kafka-topic in --url http://127.0.0.1:" + (port + 1));
      startConnector("sink rejects --kafka-topic out --bootstrap 127.0.0.1:" + port);
      pollUntil(consumer, () -> countRecords(receivedByKey) >= countRecords(sentByKey));
      restoredCluster.stop();
    }
    assertThat(receivedByKey).isEqualTo(sentByKey);
  }

  private void verifyStartFencesWritersThatNoGroupNames(Admin admin) throws Exception {
    admin.createTopics(List.of(new NewTopic("fenced", 1, (short) 1))).all().get();
    var properties = Map.of("bootstrap.servers", broker, "transaction.timeout.ms", "45000");
    var context = new SinkContext("recovered", "out", "fenced", properties);
    List<SinkBatch> batches = List.of(new SinkBatch(0, 0, 1, List.of(new Message(null, null))));
    try (Sink sink = new KafkaSinkFactory().createSink(context)) {
      await().atMost(Program.TIMEOUT).ignoreExceptions().untilAsserted(sink::prepareTarget);
      try (SinkWriter writer = sink.openWriter("forgotten")) {
        sink.prepareTarget();

        assertThatThrownBy(() -> writer.writeBatches(batches)).isInstanceOf(IOException.class);
      }
    }
    // A broker refuses a timeout above its maximum, which only the configured one is known to obey.
    List<String> fencedIds =
        admin.listTransactions().all().get().stream()
            .map(TransactionListing::transactionalId)
            .filter(id -> id.endsWith(":forgotten"))
            .toList();
    assertThat(admin.describeTransactions(fencedIds).all().get().values())
        .extracting(TransactionDescription::transactionTimeoutMs)
        .containsExactly(45_000L);
  }

  /** Returns the Kafka port of a copy of {@code original} with another shard count. */
  private int startRestoredCluster(LocalCluster original) throws IOException, InterruptedException {
    Path backup = directory.resolve("backup");
    Path data = directory.resolve("restored");
    runEbb(
        "backup %s --store %s/data/store --url %s"
            .formatted(backup, original.getDirectory(), original.getAdminUri()));
    runEbb("restore %s --shards 3 --store %s/store".formatted(backup, data));
    int port = FreePorts.findRange(2);
    restoredCluster =
        startEbb(
            "local --workers 1 --data %s --port %d --http-port %d".formatted(data, port, port + 1));
    await().atMost(Program.TIMEOUT).until(() -> !restoredCluster.readLines().isEmpty());
    return port;
  }

  private void waitUntilSinkHasCommitted(LocalCluster cluster, String kafkaTopic) throws Exception {
    try (var admin = Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapAddress()))) {
      String group =
          "ebb-sink:" + admin.describeCluster().clusterId().get() + ":rejects:" + kafkaTopic;
      await()
          .atMost(Program.TIMEOUT)
          .until(
              () ->
                  admin
                          .listConsumerGroupOffsets(group)
                          .partitionsToOffsetAndMetadata()
                          .get()
                          .values()
                          .stream()
                          .mapToLong(OffsetAndMetadata::offset)
                          .sum()
                      == countRecords(sentByKey));
    }
  }

  /** Like retention, this deletes the transaction markers after the last record too. */
  private static void deleteCopiedRecords(Admin admin) throws Exception {
    var partition = new TopicPartition("in", 0);
    long endOffset =
        admin
            .listOffsets(Map.of(partition, OffsetSpec.latest()))
            .partitionResult(partition)
            .get()
            .offset();
    await()
        .atMost(Program.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(
                        admin
                            .listConsumerGroupOffsets("monitored")
                            .partitionsToOffsetAndMetadata()
                            .get())
                    .containsEntry(partition, new OffsetAndMetadata(endOffset)));
    admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(endOffset))).all().get();
  }

  private void verifyRefusalAfterAnotherClustersSink(
      KafkaProducer<String, String> producer, Admin admin, LocalCluster cluster)
      throws InterruptedException {
    beginTransaction(producer, admin);
    producer.send(new ProducerRecord<>("ebb-sink-offsets", "ebb-sink:other:alerts:out/0", "5"));
    producer.commitTransaction();
    startConnector("sink alerts --kafka-topic out --bootstrap " + cluster.getBootstrapAddress());
    assertThat(programs.getLast().awaitExit(2).readErrors()).contains("--allow-duplicates");
  }

  private void verifyRejectionAndSkip(
      KafkaProducer<String, String> producer, Admin admin, LocalCluster cluster) throws Exception {
    var limited =
        new NewTopic("limited", 1, (short) 1).configs(Map.of("max.message.bytes", "50000"));
    admin.createTopics(List.of(limited)).all().get();
    String largeValue = "x".repeat(60_000);
    beginTransaction(producer, admin);
    producer.send(new ProducerRecord<>("in", "large", largeValue));
    producer.commitTransaction();
    sentByKey.put("large", List.of(largeValue));
    String sink = "sink rejects --kafka-topic limited --bootstrap " + cluster.getBootstrapAddress();

    startConnector(sink);
    Matcher advice =
        Pattern.compile("--skip (\\d+:\\d+)").matcher(programs.getLast().awaitExit(1).readErrors());
    assertThat(advice.find()).as(programs::toString).isTrue();
    assertThat(readOverview(cluster)).contains("sink blocked", "rejects record " + advice.group(1));

    startConnector(sink + " " + advice.group());
    waitUntilSinkHasCommitted(cluster, "limited");
    assertThat(readOverview(cluster)).doesNotContain("sink blocked");
  }

  private static String readOverview(LocalCluster cluster) throws Exception {
    try (var client = HttpClient.newHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(cluster.getAdminUri().resolve("/overview")).build();
      return client.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }

  private void runEbb(String arguments) throws InterruptedException {
    startEbb(arguments).awaitExit(0);
  }

  private void sendTransaction(KafkaProducer<String, String> producer, Admin admin) {
    int firstNumber = countRecords(sentByKey);
    beginTransaction(producer, admin);
    producer.send(new ProducerRecord<>("in", "aborted", "aborted"));
    producer.flush();
    producer.abortTransaction();
    beginTransaction(producer, admin);
    for (int number = firstNumber; number < firstNumber + 100; number++) {
      var record = new ProducerRecord<>("in", "key-" + number % 17, "value-" + number);
      sentByKey.computeIfAbsent(record.key(), _ -> new ArrayList<>()).add(record.value());
      producer.send(record);
    }
    producer.commitTransaction();
  }

  /** The broker can fail a transaction that starts while it writes the previous one's markers. */
  private static void beginTransaction(KafkaProducer<String, String> producer, Admin admin) {
    await()
        .atMost(Program.TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(2))
        .until(
            () -> admin.describeTransactions(List.of("test")).description("test").get().state(),
            Set.of(
                    TransactionState.EMPTY,
                    TransactionState.COMPLETE_ABORT,
                    TransactionState.COMPLETE_COMMIT)
                ::contains);
    producer.beginTransaction();
  }

  private void pollUntil(KafkaConsumer<String, String> consumer, BooleanSupplier condition) {
    await()
        .atMost(Program.TIMEOUT)
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(20))
        .untilAsserted(
            () -> {
              consumer
                  .poll(Duration.ofMillis(10))
                  .forEach(
                      record ->
                          receivedByKey
                              .computeIfAbsent(record.key(), _ -> new ArrayList<>())
                              .add(record.value()));
              assertThat(condition.getAsBoolean()).as(programs::toString).isTrue();
            });
  }

  private void startConnector(String arguments) {
    startEbb("connect " + arguments + " --kafka " + broker);
  }

  private Program startEbb(String arguments) {
    return startProgram(
        Client.append(List.of(Client.HOME.resolve("bin/ebb").toString()), arguments));
  }

  private Program startProgram(List<String> command) {
    programs.add(new Program(command, directory));
    return programs.getLast();
  }

  private static int countRecords(Map<String, List<String>> valuesByKey) {
    return valuesByKey.values().stream().mapToInt(List::size).sum();
  }
}
