package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Records that are slow, never return, or exhaust the stack or the heap in a later stage. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FailingRecordIT {
  /** Emits each command with the number of those that completed before it. */
  private static final String SOURCE =
      """
      import dev.ebb.api.*;
      import dev.ebb.api.codec.*;
      import dev.ebb.api.state.*;
      import java.util.ArrayList;
      import java.util.concurrent.locks.LockSupport;

      public class Failing implements PipelineDefinition {
        static final ValueState.Descriptor<Long> COUNT =
            new ValueState.Descriptor<>("count", Codecs.LONG, 0L);

        static Object[] sink;

        public String getName() { return "failing"; }

        public void define(Pipeline pipeline, Parameters parameters) {
          pipeline.readFrom("commands").map("parse", Format.TEXT::readValue, Codecs.STRING)
              .keyBy(_ -> "first", KeyType.STRING).filter("forward", _ -> true)
              .map("encode", String::getBytes, Codecs.BYTE_ARRAY)
              .keyBy(_ -> "main", KeyType.STRING)
              .process("execute", Failing::execute, Codecs.STRING)
              .sinkTo("results", Format.TEXT::toMessage);
        }

        static void execute(byte[] input, KeyedContext<String, String> context) {
          String command = new String(input);
          ValueState<Long> count = context.getState(COUNT);
          context.emit(command + " " + count.get());
          count.set(count.get() + 1);
          long endNanos = System.nanoTime() + 7_000_000_000L;
          switch (command) {
            case "slow" -> { while (System.nanoTime() < endNanos) LockSupport.parkNanos(1 << 20); }
            case "endless" -> { while (true) count.get(); }
            case "mutate" -> { while (true) new java.util.Random().nextBytes(input); }
            case "wait" -> awaitSignal();
            case "emit" -> { while (true) context.emit("line " + endNanos++); }
            case "allocate" -> { for (var list = new ArrayList<>(); ; ) list.add(new int[4 << 20]); }
            case "link" -> { for (Object[] list = null; ; ) list = sink = new Object[] {list}; }
            case "regex" -> "ab".repeat(500_000).matches("(a|b)*");
            case "recurse" -> recurse(count);
          }
        }

        static void awaitSignal() {
          try {
            new java.util.concurrent.CountDownLatch(1).await();
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        }

        static void recurse(ValueState<Long> count) {
          count.set(count.get() + 1);
          recurse(count);
        }
      }
      """;

  private final List<String> expectedResults = new ArrayList<>();
  private final List<String> expectedDeadLetters = new ArrayList<>();
  private EbbProcesses ebb;
  private KafkaProducer<String, String> producer;
  private int groupCount;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    ebb = new EbbProcesses(directory);
    PipelineJars.buildJar(directory.resolve("failing"), "Failing", SOURCE);
    ebb.startCluster(
        0, "--pipeline=failing", "--jar=failing.jar", "--shards=16", "--record-timeout=10s");
    producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", ebb.getBootstrapAddress()),
            new StringSerializer(),
            new StringSerializer());
  }

  @BeforeEach
  void waitUntilSettled() {
    SettledCluster.waitUntilSettled(ebb::fetchStatus, 2);
  }

  @AfterAll
  void stopCluster() {
    ebb.stopProcesses();
    producer.close(Duration.ZERO);
  }

  @Test
  void completesASlowRecordWithoutARestart() throws Exception {
    List<String> pids = ebb.fetchStatus().findValuesAsString("worker_pid");
    sendCompletingCommand("slow");

    verifyOutputs();
    assertThat(ebb.fetchStatus().findValuesAsString("worker_pid")).isEqualTo(pids);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "endless, exceeded the record timeout of 10 s",
    "mutate, exceeded the record timeout of 10 s",
    "wait, exceeded the record timeout of 10 s",
    "emit, emitted more than 128 MiB",
    "allocate, OutOfMemoryError",
    "link, OutOfMemoryError"
  })
  void stopsOneTaskUntilItsRecordIsSkipped(String command, String reason) throws Exception {
    List<Long> coordinatorPids = fetchCoordinatorPids();
    sendFailingCommand(command);

    await()
        .atMost(EbbProcesses.TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () -> {
              JsonNode tasks = ebb.fetchStatus().get("tasks");
              return tasks.get("stopped").asInt() == 1
                  && tasks.get("running").asInt() == tasks.get("total").asInt() - 1;
            });
    String wait =
        ebb.fetchStatus()
            .get("waits")
            .valueStream()
            .map(JsonNode::asString)
            .filter(line -> line.contains("ebb skip"))
            .findFirst()
            .orElseThrow();
    assertThat(wait).contains("stage 'execute' with key 'main'", reason, "Failing.execute(");
    ebb.runEbb("skip", wait.split(" ", 2)[0], ebb.getUrlOption());
    sendCompletingCommand("next");
    verifyOutputs();
    assertThat(fetchCoordinatorPids()).hasSize(3).isEqualTo(coordinatorPids);
    assertThat(ebb.readLogs(0))
        .as("the cause of a process's exit")
        .doesNotContainPattern("IllegalStateException.*record timeout");
  }

  @Test
  void makesStackOverflowsDeadLettersAndReplaysThem() throws Exception {
    List<String> pids = ebb.fetchStatus().findValuesAsString("worker_pid");
    sendFailingCommand("regex");
    sendCompletingCommand("next");
    verifyOutputs();
    assertThat(ebb.fetchStatus().findValuesAsString("worker_pid")).isEqualTo(pids);

    // An overflow within the store restarts the worker, so the first of these is replayed.
    sendFailingCommand("regex");
    verifyOutputs();
    sendFailingCommand("recurse");
    sendCompletingCommand("next");
    verifyOutputs();
  }

  /** Omits the further worker that replaces one whose restart takes too long. */
  private List<Long> fetchCoordinatorPids() throws IOException {
    return ebb.fetchStatus()
        .get("nodes")
        .valueStream()
        .filter(node -> node.at("/roles/0").asString().equals("coordinator"))
        .map(node -> node.get("pid").asLong())
        .toList();
  }

  private void sendCompletingCommand(String command) {
    producer.send(new ProducerRecord<>("commands", "first", command));
    expectedResults.add(command + " " + expectedResults.size());
  }

  private void sendFailingCommand(String command) {
    producer.send(new ProducerRecord<>("commands", "first", command));
    expectedDeadLetters.add(command);
  }

  private void verifyOutputs() {
    await()
        .atMost(EbbProcesses.TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .untilAsserted(
            () -> {
              assertThat(readAllLines("results")).isEqualTo(expectedResults);
              assertThat(readAllLines("dead-letters"))
                  .zipSatisfy(
                      expectedDeadLetters, (line, command) -> assertThat(line).endsWith(command));
              assertThat(ebb.fetchStatus().get("nodes").findValuesAsString("state"))
                  .containsOnly("active");
              assertThat(ebb.fetchStatus().at("/tasks/stopped").asInt()).isZero();
            });
  }

  private List<String> readAllLines(String topic) {
    return ebb.readLines(topic, "group-" + groupCount++, _ -> true);
  }
}
