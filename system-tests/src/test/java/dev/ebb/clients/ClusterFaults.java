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
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import tools.jackson.databind.JsonNode;

/**
 * What connectors must work through, for a local cluster of two workers.
 *
 * @param nextVersion returns the options of a deploy
 */
record ClusterFaults(EbbProcesses ebb, Callable<List<String>> nextVersion) {
  /** Deploys {@code pipeline}, which must be named "counting". */
  ClusterFaults(EbbProcesses ebb, Class<? extends PipelineDefinition> pipeline) {
    this(ebb, () -> List.of("--pipeline=counting", "--jar=" + writeNextJar(ebb, pipeline)));
  }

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

    var deploy = new ArrayList<>(List.of("deploy", ebb.getUrlOption()));
    deploy.addAll(nextVersion.call());
    ebb.runEbb(deploy.toArray(String[]::new));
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
  private static Path writeNextJar(EbbProcesses ebb, Class<? extends PipelineDefinition> pipeline)
      throws IOException {
    Path jar = ebb.writePipelineJar(pipeline);
    try (FileSystem content = FileSystems.newFileSystem(jar)) {
      Files.writeString(content.getPath("version"), "2");
    }
    return jar;
  }
}
