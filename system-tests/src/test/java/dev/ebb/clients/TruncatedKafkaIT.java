package dev.ebb.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ebb.process.CountingPipeline;
import dev.ebb.process.EbbProcesses;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A real broker loses records that a source has copied, and reuses their offsets. */
@EnabledIfEnvironmentVariable(named = "EBB_CLIENTS", matches = ".+")
class TruncatedKafkaIT {
  private final List<Program> sources = new ArrayList<>();
  private final List<String> expectedLines = new ArrayList<>();
  private final long timestampMs = System.currentTimeMillis();
  @TempDir private Path directory;
  private EbbProcesses ebb;
  private KafkaBroker kafka;

  @BeforeEach
  void startClusters() throws Exception {
    ebb = new EbbProcesses(directory);
    kafka = KafkaBroker.start(directory);
    ebb.startCluster(
        0,
        "--pipeline=counting",
        "--jar=" + ebb.writePipelineJar(CountingPipeline.class),
        "--shards=2");
    try (var admin = Admin.create(Map.of("bootstrap.servers", kafka.address()))) {
      admin.createTopics(List.of(new NewTopic("in", 1, (short) 1))).all().get();
    }
  }

  @AfterEach
  void stopPrograms() throws Exception {
    sources.forEach(Program::close);
    kafka.program().close();
    ebb.stopProcesses();
  }

  @Test
  void sourceFailsAndThenContinuesAtTheFirstNewRecord() throws Exception {
    Path segment = directory.resolve("broker/in-0/00000000000000000000.log");
    expectedLines.addAll(sendLines("kept", 5));
    long keptBytes = Files.size(segment);
    expectedLines.addAll(sendLines("truncated", 5));
    copyExpectedLines("");

    kafka.program().stop();
    try (var file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
      file.truncate(keptBytes);
    }
    Files.delete(directory.resolve("broker/.kafka_cleanshutdown"));
    kafka = KafkaBroker.resume(kafka.address(), directory);
    expectedLines.addAll(sendLines("refilled", 10));

    assertThat(startSource("").awaitExit(1).readErrors())
        .contains("truncated in-0 below offset 10", "--allow-loss continues at offset 5");
    copyExpectedLines(" --allow-loss");
    expectedLines.addAll(sendLines("later", 5));
    copyExpectedLines("");
  }

  @Test
  void sourceNoticesABrokerThatRepeatsItsLeaderEpochs() throws Exception {
    expectedLines.addAll(sendLines("kept", 5));
    kafka.program().stop();
    copyDirectory(directory.resolve("broker"), directory.resolve("snapshot"));
    kafka = KafkaBroker.resume(kafka.address(), directory);
    expectedLines.addAll(sendLines("truncated", 5));
    Program running = startSource("");
    waitUntilCopied();

    kafka.program().close();
    Files.move(directory.resolve("broker"), directory.resolve("abandoned"));
    Files.move(directory.resolve("snapshot"), directory.resolve("broker"));
    kafka = KafkaBroker.resume(kafka.address(), directory);
    List<String> refilled = sendLines("refilled", 10);

    running.awaitExit(1);
    assertThat(startSource("").awaitExit(1).readErrors())
        .contains("truncated in-0 below offset 10", "--allow-loss continues at offset 9");
    expectedLines.addAll(refilled.subList(4, 10));
    copyExpectedLines(" --allow-loss");
  }

  @Test
  void sourceContinuesOnACopyOfItsTopicAndRefusesAnother() throws Exception {
    expectedLines.addAll(sendLines("kept", 5));
    copyExpectedLines("");

    createTopicAgain();
    sendLines("kept", 5);
    expectedLines.addAll(sendLines("later", 5));
    copyExpectedLines("");

    createTopicAgain();
    expectedLines.addAll(sendLines("other", 10));
    assertThat(startSource("").awaitExit(2).readErrors()).contains("--allow-duplicates");
    copyExpectedLines(" --allow-duplicates");
    assertThat(ebb.fetchStatus().required("sources").findValues("partitions"))
        .map(JsonNode::asInt)
        .containsExactly(1);
  }

  private void createTopicAgain() throws Exception {
    try (var admin = Admin.create(Map.of("bootstrap.servers", kafka.address()))) {
      admin.deleteTopics(List.of("in")).all().get();
      admin.createTopics(List.of(new NewTopic("in", 1, (short) 1))).all().get();
    }
  }

  private void copyExpectedLines(String options) {
    try (var _ = startSource(options)) {
      waitUntilCopied();
    }
  }

  private void waitUntilCopied() {
    await()
        .atMost(Program.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(
                        ebb.runEbb(
                                "consume",
                                "counted",
                                "--from-beginning",
                                "--exit-at-end",
                                ebb.getUrlOption())
                            .lines()
                            .map(line -> line.replaceFirst(" \\d+ \\d+$", "")))
                    .as(sources::toString)
                    .containsExactlyInAnyOrderElementsOf(expectedLines));
  }

  private Program startSource(String options) {
    sources.add(
        new Program(
            Client.append(
                List.of(Client.HOME.resolve("bin/ebb").toString()),
                "connect source lines --kafka-topic in --kafka %s %s%s"
                    .formatted(kafka.address(), ebb.getUrlOption(), options)),
            directory));
    return sources.getLast();
  }

  private List<String> sendLines(String text, int lineCount) throws Exception {
    var lines = new ArrayList<String>();
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", kafka.address()),
            new StringSerializer(),
            new StringSerializer())) {
      for (int key = 0; key < lineCount; key++) {
        lines.add("{\"key\":%d, \"text\":\"%s\"}".formatted(key, text));
        producer
            .send(new ProducerRecord<String, String>("in", 0, timestampMs, null, lines.getLast()))
            .get();
      }
    }
    return lines;
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (var paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
