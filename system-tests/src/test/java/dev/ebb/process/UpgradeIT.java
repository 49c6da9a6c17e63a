package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Upgrades a pipeline under load, restarts it with the old command line, and rolls it back. */
class UpgradeIT {
  private static final int KEY_COUNT = 20;

  /** Emits {@code KEY SEQUENCE COUNT LABEL}. The placeholders are what the versions differ in. */
  private static final String SOURCE =
      """
      import dev.ebb.api.*;
      import dev.ebb.api.codec.*;
      import dev.ebb.api.state.*;
      import dev.ebb.json.Json;

      public class Tally implements PipelineDefinition {
        record Line(FIELDS String key, int sequence) {}
        record Count(FIELDS COUNT_TYPE value) {}

        static final Codec<Line> LINE = Json.createFormat(Line.class);

        public String getName() { return "tally"; }

        public void define(Pipeline pipeline, Parameters parameters) {
          String label = new String(parameters.getFile("label").orElseThrow());
          String prefix = parameters.getString("prefix").orElse("");
          var lines = pipeline.readFrom("lines").map("parse", message -> {
            String[] words = message.value().decodeUtf8().split(" ");
            return new Line(VALUES prefix + words[0], Integer.parseInt(words[1]));
          }, LINE);
          var counted = lines.keyBy(Line::KEY_FIELD, KeyType.STRING).process("count", (line, context) -> {
            var count = context.getState(States.COUNT);
            context.emit(line.key + " " + line.sequence + " " + count.get().value + " " + label);
            count.set(new Count(VALUES (COUNT_TYPE) (count.get().value + 1)));
          }, Codecs.STRING);
          STAGES
          counted.sinkTo("counted", Format.TEXT::toMessage);
        }
      }

      class States {
        static final ValueState.Descriptor<Tally.Count> COUNT = new ValueState.Descriptor<>(
            "count", Codecs.ofRecord(Tally.Count.class), new Tally.Count(VALUES (COUNT_TYPE) 0));
      }
      """;

  private static final String ADDED_STAGES =
      """
      counted.keyBy(line -> line.length(), KeyType.INT)
          .process("copy", (line, context) -> context.emit(line), Codecs.STRING)
          .sinkTo("copies", Format.TEXT::toMessage);
      """;

  @TempDir private Path directory;
  private EbbProcesses ebb;
  private int sequence;

  @AfterEach
  void stopProcesses() {
    ebb.stopProcesses();
  }

  @Test
  void keepsResultsExactThroughAnUpgradeARestartAndARollback() throws Exception {
    ebb = new EbbProcesses(directory);
    buildJar("old", "String removed,", "\"text\",", "int", "key", "");
    buildJar("rekeyed", "String removed,", "\"text\",", "int", "removed", "");
    buildJar("new", "long added, boolean isNew,", "7, true,", "int", "key", ADDED_STAGES);
    buildJar("incompatible", "", "", "char", "key", "");
    String[] oldOptions = listOptions("old").toArray(String[]::new);
    ebb.startCluster(0, oldOptions);

    assertThat(deployJar(2, "incompatible"))
        .contains(
            "value state 'count' of stage 'count': field Count.value changes from int to char");
    assertThat(deployJar(2, "rekeyed"))
        .contains("needs --allow-key-change", "the keyBy after stage 'parse' selects 'removed-");
    assertThat(runUnderLoad(() -> deployJar(1, "old", "--param=prefix=x")))
        .contains("without --allow-key-change: the keyBy after stage 'parse'", "runs version 1");
    assertThat(runUnderLoad(() -> deployJar(0, "new", "--allow-loss")))
        .contains(
            "field Count.added is added", "topic 'copies' is added", "all tasks run version 2");
    await()
        .atMost(EbbProcesses.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(listClassLoaders()).contains("version-2-").doesNotContain("version-1-"));

    ebb.stopProcesses();
    assertThat(ebb.startCluster(0, oldOptions)).contains("runs version 2 from 'ebb deploy'");
    assertThat(runUnderLoad(() -> deployJar(2, "old")))
        .contains("needs --allow-loss", "stage 'copy' is removed");
    List<String> newLines =
        readLines("counted", KEY_COUNT * sequence).stream()
            .filter(line -> line.endsWith("new"))
            .toList();
    assertThat(newLines).contains("0 %d %1$d new".formatted(sequence - 1));
    assertThat(readLines("copies", newLines.size()).stream().sorted().toList())
        .isEqualTo(newLines.stream().sorted().toList());

    runUnderLoad(() -> deployJar(0, "old", "--allow-loss"));
    assertThat(ebb.runEbb("status", ebb.getUrlOption())).contains("tally, version 3\n");
    readLines("counted", KEY_COUNT * sequence).stream()
        .collect(Collectors.groupingBy(line -> line.split(" ", 2)[0]))
        .forEach(this::verifyLines);
  }

  /** Each line is counted once and in order, and the label changes once per deploy. */
  private void verifyLines(String key, List<String> lines) {
    assertThat(lines).hasSize(sequence);
    var labels = new ArrayList<String>();
    for (int index = 0; index < sequence; index++) {
      String prefix = key + " " + index + " " + index + " ";
      assertThat(lines.get(index)).startsWith(prefix);
      String label = lines.get(index).substring(prefix.length());
      if (labels.isEmpty() || !labels.getLast().equals(label)) {
        labels.add(label);
      }
    }
    assertThat(labels).containsExactly("old", "new", "old");
  }

  /** Sends lines before, during and after {@code command}, and returns its output. */
  private String runUnderLoad(Callable<String> command) throws Exception {
    try (var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", ebb.getBootstrapAddress()),
            new StringSerializer(),
            new StringSerializer())) {
      sendLines(producer);
      producer.flush();
      String output;
      try (var sender = Executors.newSingleThreadScheduledExecutor()) {
        sender.scheduleWithFixedDelay(() -> sendLines(producer), 0, 10, TimeUnit.MILLISECONDS);
        output = command.call();
      }
      sendLines(producer);
      return output;
    }
  }

  /** Most lines go to a partition that must hand them on. */
  private void sendLines(KafkaProducer<String, String> producer) {
    for (int key = 0; key < KEY_COUNT; key++) {
      producer.send(new ProducerRecord<>("lines", key % 3, null, key + " " + sequence));
    }
    sequence++;
  }

  private List<String> readLines(String topic, int minLineCount) {
    try (var consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", ebb.getBootstrapAddress(), "auto.offset.reset", "earliest"),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(
          consumer.partitionsFor(topic).stream()
              .map(partition -> new TopicPartition(topic, partition.partition()))
              .toList());
      var lines = new ArrayList<String>();
      while (lines.size() < minLineCount) {
        ConsumerRecords<String, String> records = consumer.poll(EbbProcesses.TIMEOUT);
        assertThat(records).as("after %d lines of %s", lines.size(), topic).isNotEmpty();
        records.forEach(record -> lines.add(record.value()));
      }
      return lines;
    }
  }

  /** Returns those of one worker, after a garbage collection. */
  private String listClassLoaders() throws Exception {
    String pid =
        JsonMapper.shared()
            .readTree(ebb.runEbb("status", "--json", ebb.getUrlOption()))
            .at("/nodes/0/worker_pid")
            .asString();
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    new ProcessBuilder(jcmd, pid, "GC.run").start().waitFor();
    try (var output = new ProcessBuilder(jcmd, pid, "VM.classloaders").start().inputReader()) {
      return output.readAllAsString();
    }
  }

  private String deployJar(int expectedExitCode, String name, String... options) throws Exception {
    return ebb.runEbb(
        expectedExitCode,
        Stream.of(List.of("deploy", ebb.getUrlOption()), listOptions(name), List.of(options))
            .flatMap(List::stream)
            .toArray(String[]::new));
  }

  private static List<String> listOptions(String name) {
    return List.of("--pipeline=tally", "--jar=" + name + ".jar", "--param=label=" + name + ".txt");
  }

  private void buildJar(
      String name, String fields, String values, String countType, String keyField, String stages)
      throws IOException {
    Path root = Files.createDirectories(directory.resolve(name));

    Files.writeString(directory.resolve(name + ".txt"), name);
    // The upload then has several parts.
    var padding = new byte[3 << 19];
    new SplittableRandom().nextBytes(padding);
    Files.write(root.resolve("padding"), padding);
    PipelineJars.buildJar(
        root,
        "Tally",
        SOURCE
            .replace("FIELDS", fields)
            .replace("VALUES", values)
            .replace("COUNT_TYPE", countType)
            .replace("KEY_FIELD", keyField)
            .replace("STAGES", stages));
  }
}
