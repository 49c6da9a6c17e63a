package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ebb.benchmarks.cluster.FreePorts;
import dev.ebb.cluster.system.FileOperations;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A cluster with one coordinator of its own, and the workers 2 and 3. */
class CoordinatorsIT {
  private static final int KEY_COUNT = 20;

  @TempDir Path directory;

  private EbbProcesses ebb;
  private Path jar;
  private int kafkaPort;

  @AfterEach
  void stopProcesses() {
    ebb.stopProcesses();
  }

  @Test
  void keepsAllRecordsWhenTheCoordinatorIsReplacedAndThenLost() throws Exception {
    ebb = new EbbProcesses(directory);
    jar = ebb.writePipelineJar(CountingPipeline.class);
    kafkaPort = FreePorts.findRange(6);
    ebb.setPorts(kafkaPort, kafkaPort + 1);
    startNode(1, "coordinator", 1);
    startNode(2, "worker", 1);
    startNode(3, "worker", 1);
    awaitProcess(2);
    ebb.sendKeyedLines(KEY_COUNT, "first");

    startNode(4, "coordinator", 1, 4);
    awaitProcess(4);
    ebb.runEbb("coordinators", "replace", "1", "4", ebb.getUrlOption());
    await()
        .atMost(EbbProcesses.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(ebb.runEbb("coordinators", ebb.getUrlOption()))
                    .containsPattern("4 +leader"));
    killProcesses(awaitProcess(1), awaitProcess(2));
    startNode(2, "worker", 1);
    ebb.sendKeyedLines(KEY_COUNT, "second");

    killProcesses(awaitProcess(4));
    FileOperations.deleteRecursively(directory.resolve("node-4"));
    startNode(4, "coordinator", 4);
    assertThat(ebb.runEbb("recover", ebb.getUrlOption()))
        .contains("recovered, with every acknowledged record");
    ebb.sendKeyedLines(KEY_COUNT, "third");

    List<String> expectedLines =
        IntStream.range(0, KEY_COUNT)
            .boxed()
            .flatMap(
                index ->
                    Stream.of("first 0 0", "second 1 1", "third 2 2")
                        .map(line -> "key-" + index + " " + line))
            .toList();
    var lines = new ArrayList<String>();
    await()
        .atMost(EbbProcesses.TIMEOUT)
        .until(
            () -> {
              lines.addAll(ebb.readLines("counted", "reader", _ -> true));
              return lines.size() >= expectedLines.size();
            });
    assertThat(lines).containsExactlyInAnyOrderElementsOf(expectedLines);
  }

  private void startNode(int id, String role, int... coordinatorIds) throws IOException {
    var arguments =
        new ArrayList<>(
            List.of(
                "node",
                "--id=" + id,
                "--roles=" + role,
                "--port=" + (id == 2 ? kafkaPort : 0),
                "--http-port=" + (id == 2 ? kafkaPort + 1 : 0),
                "--internal-port=" + (kafkaPort + 1 + id),
                "--data=node-" + id,
                "--store=store",
                "--jar=" + jar,
                "--pipeline=counting",
                "--min-workers=2",
                "--max-workers=2",
                "--cores=1",
                "--memory=64m"));
    for (int coordinatorId : coordinatorIds) {
      arguments.add(
          "--coordinators=%d=127.0.0.1:%d".formatted(coordinatorId, kafkaPort + 1 + coordinatorId));
    }
    ebb.startEbb(arguments);
  }

  /** Waits until the node has joined, and all tasks run. */
  private ProcessHandle awaitProcess(int id) {
    return await()
        .atMost(EbbProcesses.TIMEOUT)
        .ignoreExceptions()
        .until(
            () -> {
              JsonNode status = ebb.fetchStatus();
              return status
                  .get("nodes")
                  .valueStream()
                  .filter(
                      node -> node.get("id").asInt() == id && status.get("is_ready").asBoolean())
                  .findAny()
                  .flatMap(node -> ProcessHandle.of(node.get("pid").asLong()));
            },
            Optional::isPresent)
        .orElseThrow();
  }

  private static void killProcesses(ProcessHandle... processes) {
    for (ProcessHandle process : processes) {
      process.destroyForcibly();
      process.onExit().join();
    }
  }
}
