package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ebb.benchmarks.cluster.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Migrations that cannot finish, after which the data must still be usable. */
class RefusedMigrationIT {
  /** Numbers its lines in a second chain, and never finishes the line "endless". */
  private static final String SOURCE =
      """
      import dev.ebb.api.*;
      import dev.ebb.api.codec.*;
      import dev.ebb.api.state.*;

      public class Numbering implements PipelineDefinition {
        static final ValueState.Descriptor<Long> COUNT =
            new ValueState.Descriptor<>("count", Codecs.LONG, 0L);

        public String getName() { return "numbering"; }

        public void define(Pipeline pipeline, Parameters parameters) {
          pipeline.readFrom("lines").map("parse", Format.TEXT::readValue, Codecs.STRING)
              .keyBy(_ -> "first", KeyType.STRING).filter("forward", _ -> true)
              .keyBy(_ -> "second", KeyType.STRING).process("number", (line, context) -> {
                ValueState<Long> count = context.getState(COUNT);
                while (line.equals("endless")) count.get();
                context.emit(line + " " + count.get());
                count.set(count.get() + 1);
              }, Codecs.STRING).sinkTo("numbered", Format.TEXT::toMessage);
        }
      }
      """;

  private static final String TIMEOUT_OPTION = "--record-timeout=5s";

  @TempDir private Path directory;
  private EbbProcesses ebb;

  @BeforeEach
  void createProcesses() {
    ebb = new EbbProcesses(directory);
  }

  @AfterEach
  void stopProcesses() {
    ebb.stopProcesses();
  }

  @Test
  void refusesAStoppedTaskAndKeepsItsSpilledInput() throws Exception {
    EbbProcesses.requireFrozenEngine();
    PipelineJars.buildJar(directory.resolve("numbering"), "Numbering", SOURCE);
    ebb.setFrozenEngine(true);
    ebb.startCluster(
        0, "--pipeline=numbering", "--jar=numbering.jar", "--shards=1", TIMEOUT_OPTION);
    produceLines("a", "endless");
    waitForStoppedTask();
    List.of("b", "c", "d").forEach(this::produceLines);
    ebb.killProcesses();

    ebb.setFrozenEngine(false);
    assertThat(
            ebb.runEbb(
                2, "migrate", "--data=data-0", "--workers=2", "--memory=64m", TIMEOUT_OPTION))
        .contains("the migration cannot finish", "'ebb skip'", "'ebb frozen-engine local ...'");

    ebb.setFrozenEngine(true);
    ebb.launchCluster(0, TIMEOUT_OPTION);
    ebb.runEbb("skip", waitForStoppedTask(), ebb.getUrlOption());
    ebb.killProcesses();
    ebb.setFrozenEngine(false);
    ebb.startCluster(0);
    produceLines("e");
    assertThat(ebb.awaitLines("numbered", "test", 5))
        .containsExactly("a 0", "b 1", "c 2", "d 3", "e 4");
    assertThat(ebb.readLines("dead-letters", "test", _ -> true))
        .singleElement()
        .asString()
        .endsWith("endless");

    ebb.stopProcesses();
    Map<Path, Integer> hashes = hashFiles();
    ebb.setFrozenEngine(true);
    assertThat(ebb.runEbb(2, "local", "--data=data-0")).contains("unknown version");
    assertThat(hashFiles()).isEqualTo(hashes);
  }

  @Test
  void saysHowToGetTheFrozenEngineWithoutGitHistory() throws Exception {
    ebb.extractArchive(Path.of("0.5.0.tar.gz"));
    Path home = Path.of(System.getProperty("ebb.home"));
    Path copy = Files.createDirectories(directory.resolve("copy/ebb-cli/target"));
    Files.copy(home.resolve("ebb-cli/target/ebb.jar"), copy.resolve("ebb.jar"));
    ebb.setLauncher("cp", "--recursive");
    ebb.runEbb(home.resolve("bin").toString(), "copy");
    ebb.setLauncher("copy/bin/ebb");
    ebb.setVariable("EBB_SKIP_BUILD", "1");
    ebb.setVariable("EBB_FROZEN_ENGINE", "");
    ebb.setVariable("GIT_CEILING_DIRECTORIES", directory.toString());
    ebb.setVariable("XDG_CACHE_HOME", directory.resolve("cache").toString());
    Map<Path, Integer> hashes = hashFiles();

    assertThat(ebb.runEbb(2, "local", "--data=data-0"))
        .contains("git fetch --unshallow", "EBB_FROZEN_ENGINE");
    assertThat(ebb.runEbb(1, "restore", "backup", "--store=store")).contains("EBB_FROZEN_ENGINE");

    assertThat(hashFiles()).isEqualTo(hashes);
    Path jar = ebb.writePipelineJar(CountingPipeline.class);
    ebb.startCluster(1, "--pipeline=counting", "--jar=" + jar, "--shards=1");
  }

  @Test
  void keepsTheLogsOfANodeWhoseStoreIsAbsent() throws Exception {
    ebb.extractArchive(Path.of("0.5.0.tar.gz"));
    Map<Path, Integer> hashes = hashFiles();

    assertThat(ebb.runEbb(2, "local", "--data=data-0", "--store=unmounted"))
        .contains("of an earlier release, but --store has no cluster");
    assertThat(
            ebb.runEbb(
                2,
                "node",
                "--id=2",
                "--data=data-0/nodes/node-2",
                "--store=unmounted",
                "--coordinators=1=127.0.0.1:" + FreePorts.findRange(1)))
        .contains("of an earlier release, but --store has no cluster");

    assertThat(hashFiles()).isEqualTo(hashes);
  }

  private void produceLines(String... lines) {
    try (var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", ebb.getBootstrapAddress()),
            new StringSerializer(),
            new StringSerializer())) {
      for (String line : lines) {
        assertThat(producer.send(new ProducerRecord<>("lines", "first", line)))
            .succeedsWithin(EbbProcesses.TIMEOUT);
      }
    }
  }

  /** Returns the task's name. */
  private String waitForStoppedTask() {
    return await()
        .atMost(EbbProcesses.TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () ->
                ebb.fetchStatus()
                    .get("waits")
                    .valueStream()
                    .map(JsonNode::asString)
                    .filter(wait -> wait.contains("ebb skip"))
                    .findFirst(),
            Optional::isPresent)
        .orElseThrow()
        .split(" ", 2)[0];
  }

  private Map<Path, Integer> hashFiles() throws IOException {
    var hashes = new HashMap<Path, Integer>();
    try (Stream<Path> files = Files.walk(directory.resolve("data-0"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        hashes.put(file, Arrays.hashCode(Files.readAllBytes(file)));
      }
    }
    return hashes;
  }
}
