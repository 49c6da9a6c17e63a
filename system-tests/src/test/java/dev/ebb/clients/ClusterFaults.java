package dev.ebb.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ebb.api.PipelineDefinition;
import dev.ebb.process.EbbProcesses;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * What connectors must work through, for a local cluster of two workers whose pipeline is named
 * "counting".
 */
record ClusterFaults(EbbProcesses ebb, Class<? extends PipelineDefinition> pipeline) {
  /** {@code progressCheck} must wait until the connectors have caught up. */
  void runAll(Runnable progressCheck) throws Exception {
    scaleWorkers(3);
    progressCheck.run();

    JsonNode killed = findBusiestWorker();
    ProcessHandle.of(killed.path("pid").asLong()).orElseThrow().destroyForcibly();
    progressCheck.run();

    // It wakes after its successors have taken over, perhaps within a transaction.
    String pausedPid = findBusiestWorker().path("pid").asString();
    sendSignal("STOP", pausedPid);
    try {
      progressCheck.run();
    } finally {
      sendSignal("CONT", pausedPid);
    }
    progressCheck.run();

    ebb.runEbb("deploy", "--pipeline=counting", "--jar=" + writeNextJar(), ebb.getUrlOption());

    progressCheck.run();

    scaleWorkers(2);
    progressCheck.run();
  }

  private void scaleWorkers(int workerCount) throws Exception {
    ebb.runEbb("scale", Integer.toString(workerCount), ebb.getUrlOption());
    await()
        .atMost(Program.TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .untilAsserted(
            () -> assertThat(listWorkers()).as(ebb.fetchStatus().toString()).hasSize(workerCount));
  }

  private JsonNode findBusiestWorker() throws IOException {
    await()
        .atMost(Program.TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () ->
                ebb.fetchStatus()
                    .path("nodes")
                    .valueStream()
                    .allMatch(node -> node.path("state").asString().matches("active|standby")));
    return Collections.max(
        listWorkers(), Comparator.comparingInt(node -> node.path("tasks").asInt()));
  }

  private List<JsonNode> listWorkers() throws IOException {
    return ebb.fetchStatus()
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("tasks").asInt() > 0)
        .toList();
  }

  private static void sendSignal(String name, String pid) throws Exception {
    assertThat(new ProcessBuilder("kill", "-" + name, pid).start().waitFor()).isZero();
  }

  /** A deploy needs a jar with another hash. */
  private Path writeNextJar() throws IOException {
    Path jar = ebb.writePipelineJar(pipeline);
    try (FileSystem content = FileSystems.newFileSystem(jar)) {
      Files.writeString(content.getPath("version"), "2");
    }
    return jar;
  }
}
