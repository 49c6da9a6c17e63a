package dev.ebb.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.ebb.process.CountingPipeline;
import dev.ebb.process.EbbProcesses;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Restores a backup at the same address while clients run that have gone beyond its cut. Each must
 * continue at the cut, or stop with an error.
 */
@EnabledIfEnvironmentVariable(named = "EBB_CLIENTS", matches = ".+")
class RestoredClientsIT {
  private static final int LINE_COUNT = 20;

  private final List<Program> programs = new ArrayList<>();
  private final List<AutoCloseable> clients = new ArrayList<>();

  /** The lines that the latest cluster must have. */
  private final List<String> expectedLines = new ArrayList<>();

  @TempDir private Path directory;
  private EbbProcesses ebb;
  private String broker;

  @AfterEach
  void stopPrograms() throws Exception {
    for (AutoCloseable client : clients) {
      client.close();
    }
    programs.forEach(Program::close);
    ebb.stopProcesses();
  }

  @ParameterizedTest(name = "{0} shards")
  @ValueSource(ints = {4, 3})
  void noClientSkipsOrRepeatsARecordUnnoticed(int shardCount) throws Exception {
    startClusters();
    KafkaProducer<String, String> upstream = createProducer(broker);
    KafkaProducer<String, String> javaProducer = createProducer(ebb.getBootstrapAddress());
    var downstream = new LineConsumer(broker, Map.of("isolation.level", "read_committed"));
    downstream.consumer.assign(List.of(new TopicPartition("out", 0)));
    var javaConsumer = new LineConsumer(ebb.getBootstrapAddress(), Map.of("group.id", "group"));
    javaConsumer.consumer.subscribe(List.of("counted"), javaConsumer);
    var assignedConsumer =
        new LineConsumer(ebb.getBootstrapAddress(), Map.of("group.id", "assigned"));
    assignedConsumer.assignPartitions();
    startEbb("connect source lines --kafka-topic in --kafka " + broker + " " + ebb.getUrlOption());
    String sinkCommand =
        "connect sink counted --kafka-topic out --kafka %s --bootstrap %s"
            .formatted(broker, ebb.getBootstrapAddress());
    Program sink = startEbb(sinkCommand);
    Program consume = startEbb("consume counted --from-beginning " + ebb.getUrlOption());
    Program pausedProduce = startEbb("produce lines --key key " + ebb.getUrlOption());
    Program runningProduce = startEbb("produce lines --key key " + ebb.getUrlOption());

    sendLines(upstream, "in", "source before");
    sendLines(javaProducer, "lines", "java before");
    expectedLines.addAll(writeLines(pausedProduce, "paused before"));
    expectedLines.addAll(writeLines(runningProduce, "running before"));
    downstream.pollUntilComplete(expectedLines);
    javaConsumer.pollUntilComplete(expectedLines);
    javaConsumer.consumer.commitSync();
    assignedConsumer.pollUntilComplete(expectedLines);
    assignedConsumer.consumer.commitSync();
    waitUntilSinkHasCommitted();
    ebb.runEbb("backup", "backup", "--store=data-0/store", ebb.getUrlOption());
    List<String> linesAtCut = List.copyOf(expectedLines);

    List<String> repeatedLines = sendLines(upstream, "in", "source after");
    KafkaProducer<String, String> lateProducer = createProducer(ebb.getBootstrapAddress());
    var lostLines = new ArrayList<>(sendLines(lateProducer, "lines", "java after"));
    expectedLines.removeAll(lostLines);
    lostLines.addAll(writeLines(runningProduce, "running after"));
    downstream.pollUntilComplete(lostLines);
    downstream.pollUntilComplete(expectedLines);
    javaConsumer.pollUntilComplete(lostLines);
    javaConsumer.pollUntilComplete(expectedLines);
    assignedConsumer.pollUntilComplete(lostLines);
    assignedConsumer.pollUntilComplete(expectedLines);
    await().atMost(Program.TIMEOUT).until(() -> !consume.readLines().isEmpty());
    ebb.stopProcesses();
    ebb.runEbb("restore", "backup", "--store=data-1/store", "--shards=" + shardCount);
    ebb.replaceCluster(1);

    assertThat(consume.awaitExit(1).readErrors()).contains("has replaced cluster");
    assertThat(sink.awaitExit(1).readErrors()).contains("has replaced cluster");
    writeLines(runningProduce, "running restored");
    assertThat(runningProduce.awaitExit(1).readErrors()).contains("restored from a backup");
    expectedLines.addAll(writeLines(pausedProduce, "paused restored"));
    pausedProduce.awaitExit(0);
    sendLines(javaProducer, "lines", "java restored");
    assertThatThrownBy(() -> sendLines(lateProducer, "lines", "java beyond the cut"))
        .hasMessageContaining("outcome unknown");
    assertThat(startEbb(sinkCommand).awaitExit(2).readErrors()).contains("--allow-duplicates");
    startEbb(sinkCommand + " --allow-duplicates");

    var linesAfterCut = new ArrayList<>(expectedLines);
    linesAfterCut.removeAll(linesAtCut);
    downstream.lines.clear();
    downstream.pollUntilComplete(linesAfterCut);
    assertThat(downstream.lines)
        .containsExactlyInAnyOrderElementsOf(linesAfterCut)
        .containsAll(repeatedLines);
    javaConsumer.pollUntil(() -> assertThat(javaConsumer.hasLostPartitions).isTrue());
    javaConsumer.pollUntilComplete(linesAfterCut);
    assertThat(javaConsumer.lines).containsExactlyInAnyOrderElementsOf(linesAfterCut);
    assignedConsumer.lines.clear();
    if (shardCount == 4) {
      assignedConsumer.pollUntilComplete(linesAfterCut);
      assertThat(assignedConsumer.lines).containsExactlyInAnyOrderElementsOf(linesAfterCut);
    } else {
      assertThatThrownBy(() -> assignedConsumer.pollUntilComplete(linesAfterCut))
          .hasMessageStartingWith("Unexpected error code " + Errors.POLICY_VIOLATION.code());
      assertThat(assignedConsumer.lines).isEmpty();
      assertThatThrownBy(() -> assignedConsumer.commitOffset(1))
          .hasMessageContaining(Errors.POLICY_VIOLATION.message());
      var restarted = new LineConsumer(ebb.getBootstrapAddress(), Map.of("group.id", "assigned"));
      restarted.assignPartitions();
      restarted.pollUntilComplete(linesAfterCut);
      assertThat(restarted.lines).containsExactlyInAnyOrderElementsOf(linesAfterCut);
      var first = new TopicPartition("counted", 0);
      restarted
          .consumer
          .endOffsets(restarted.consumer.assignment())
          .forEach(
              (partition, endOffset) ->
                  restarted.consumer.seek(partition, Math.max(0, endOffset - 1000)));
      restarted.pollUntilComplete(expectedLines);
      restarted.commitOffset(restarted.consumer.committed(Set.of(first)).get(first).offset() - 1);
    }
    assertThat(
            ebb.readLines("counted", "new-group", _ -> true).stream()
                .map(RestoredClientsIT::removeCounts))
        .containsExactlyInAnyOrderElementsOf(expectedLines);
  }

  private void startClusters() throws Exception {
    ebb = new EbbProcesses(directory);
    KafkaBroker kafka = KafkaBroker.start(directory);
    programs.add(kafka.program());
    broker = kafka.address();
    ebb.startCluster(
        0,
        "--pipeline=counting",
        "--jar=" + ebb.writePipelineJar(CountingPipeline.class),
        "--shards=4");
    // A restart raises the leader epochs above those of a restored cluster.
    ebb.stopProcesses();
    ebb.replaceCluster(0);
    try (var admin = Admin.create(Map.of("bootstrap.servers", broker))) {
      admin
          .createTopics(
              List.of(new NewTopic("in", 2, (short) 1), new NewTopic("out", 1, (short) 1)))
          .all()
          .get();
    }
  }

  private void waitUntilSinkHasCommitted() throws Exception {
    try (var admin = Admin.create(Map.of("bootstrap.servers", ebb.getBootstrapAddress()))) {
      String group = "ebb-sink:" + admin.describeCluster().clusterId().get() + ":counted:out";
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
                      == expectedLines.size());
    }
  }

  private List<String> sendLines(KafkaProducer<String, String> producer, String topic, String text)
      throws Exception {
    List<String> lines = createLines(text);
    for (int index = 0; index < lines.size(); index++) {
      producer.send(new ProducerRecord<>(topic, index % 2, null, lines.get(index))).get();
    }
    expectedLines.addAll(lines);
    return lines;
  }

  private static List<String> writeLines(Program produce, String text) {
    List<String> lines = createLines(text);
    produce.writeLine(String.join("\n", lines));
    return lines;
  }

  private static List<String> createLines(String text) {
    return IntStream.range(0, LINE_COUNT)
        .mapToObj(key -> "{\"key\":%d, \"text\":\"%s\"}".formatted(key, text))
        .toList();
  }

  private static String removeCounts(String output) {
    return output.replaceFirst(" \\d+ \\d+$", "");
  }

  private KafkaProducer<String, String> createProducer(String address) {
    var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", address),
            new StringSerializer(),
            new StringSerializer());
    clients.add(producer);
    return producer;
  }

  private Program startEbb(String arguments) {
    programs.add(
        new Program(
            Client.append(List.of(Client.HOME.resolve("bin/ebb").toString()), arguments),
            directory));
    return programs.getLast();
  }

  /** Collects the lines since the consumer last lost its partitions. */
  private final class LineConsumer implements ConsumerRebalanceListener {
    final KafkaConsumer<String, String> consumer;
    final List<String> lines = new ArrayList<>();
    boolean hasLostPartitions;

    LineConsumer(String address, Map<String, Object> settings) {
      var config = new HashMap<>(settings);
      config.putAll(
          Map.of(
              "bootstrap.servers",
              address,
              "auto.offset.reset",
              "earliest",
              "enable.auto.commit",
              false));
      consumer = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
      clients.add(consumer);
    }

    void assignPartitions() {
      int count = consumer.partitionsFor("counted").size();
      consumer.assign(
          IntStream.range(0, count)
              .mapToObj(index -> new TopicPartition("counted", index))
              .toList());
    }

    void commitOffset(long offset) {
      consumer.commitSync(Map.of(new TopicPartition("counted", 0), new OffsetAndMetadata(offset)));
    }

    void pollUntilComplete(List<String> expected) {
      pollUntil(() -> assertThat(lines).as(programs::toString).containsAll(expected));
    }

    void pollUntil(Runnable assertion) {
      await()
          .atMost(Program.TIMEOUT)
          .pollInSameThread()
          .untilAsserted(
              () -> {
                consumer
                    .poll(Duration.ofMillis(100))
                    .forEach(record -> lines.add(removeCounts(record.value())));
                assertion.run();
              });
    }

    @Override
    public void onPartitionsLost(Collection<TopicPartition> partitions) {
      hasLostPartitions = true;
      lines.clear();
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {}
  }
}
