package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ebb.benchmarks.cluster.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/** Three coordinators from an unpacked release archive, which start workers by shell commands. */
final class ReleasedCluster implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final Path directory;
  private final Map<Integer, Process> coordinators = new HashMap<>();
  private final Map<Integer, Integer> httpPorts = new HashMap<>();
  private final int bootstrapPort = FreePorts.findRange(1);
  private final HttpClient client = HttpClient.newHttpClient();

  ReleasedCluster(Path directory) throws IOException {
    this.directory = directory;
  }

  void install() throws Exception {
    EbbProcesses.requireFrozenEngine();
    String archive =
        runCommand(System.getProperty("ebb.home") + "/tools/release", "--no-aot-cache").strip();
    runCommand("tar", "--extract", "--strip-components=1", "--file=" + archive);
    Files.writeString(
        directory.resolve("ebb.yaml"),
        """
        coordinators: {1: '127.0.0.1:%d', 2: '127.0.0.1:%d', 3: '127.0.0.1:%d'}
        store: store
        memory: 64m
        pipeline: fleet
        param: {fences: fences.geojson}
        min-workers: 3
        max-workers: 4
        start-command: |
          [ -e pid-$EBB_NODE_ID ] && exit
          bin/ebb node --config ebb.yaml --id $EBB_NODE_ID --data node-$EBB_NODE_ID \\
            --port 0 --http-port 0 --internal-port 0 >node-$EBB_NODE_ID.log 2>&1 &
          echo $! >pid-$EBB_NODE_ID
        stop-command: |
          [ -e pid-$EBB_NODE_ID ] || exit 0
          kill $(cat pid-$EBB_NODE_ID) && rm pid-$EBB_NODE_ID
        """
            .formatted(FreePorts.findRange(1), FreePorts.findRange(1), FreePorts.findRange(1)));
  }

  void startCoordinator(int id, String dataDirectory) throws IOException {
    httpPorts.putIfAbsent(id, FreePorts.findRange(1));
    coordinators.put(
        id,
        startCommand(
            directory.resolve(dataDirectory + ".log"),
            "bin/ebb",
            "node",
            "--config=ebb.yaml",
            "--roles=worker,coordinator",
            "--id=" + id,
            "--zone=zone-" + id,
            "--data=" + dataDirectory,
            "--port=" + (id == 1 ? bootstrapPort : 0),
            "--http-port=" + httpPorts.get(id)));
  }

  void killCoordinator(int id) {
    coordinators.get(id).destroyForcibly().onExit().join();
  }

  /** Sends SIGTERM, and waits for the exit. */
  void stopCoordinator(int id) throws InterruptedException {
    coordinators.get(id).destroy();
    assertThat(coordinators.get(id).waitFor(TIMEOUT)).isTrue();
  }

  String getBootstrapAddress() {
    return "127.0.0.1:" + bootstrapPort;
  }

  URI getUrl(int id) {
    return URI.create("http://127.0.0.1:" + httpPorts.get(id));
  }

  /** Returns the response's body, or the failure as text. */
  String fetchText(int id, String path) {
    return client
        .sendAsync(
            HttpRequest.newBuilder(getUrl(id).resolve(path)).timeout(TIMEOUT).build(),
            HttpResponse.BodyHandlers.ofString())
        .thenApply(HttpResponse::body)
        .exceptionally(Throwable::toString)
        .join();
  }

  void waitForText(int id, String path, String expectedText) throws InterruptedException {
    Instant deadline = Instant.now().plus(TIMEOUT);
    for (String text = ""; !text.contains(expectedText); text = fetchText(id, path)) {
      assertThat(Instant.now()).as("%s lacks %s: %s", path, expectedText, text).isBefore(deadline);
      assertThat(coordinators.get(id).isAlive()).as("coordinator %d is running", id).isTrue();
      Thread.sleep(200);
    }
  }

  void waitForTasks(int id) {
    Pattern taskCount = Pattern.compile("ebb_node_tasks\\{node=\"" + id + "\"} [1-9]");
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                httpPorts.keySet().stream()
                    .anyMatch(each -> taskCount.matcher(fetchText(each, "/metrics")).find()));
  }

  Process startCommand(Path outputFile, String... command) throws IOException {
    return new ProcessBuilder(command)
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(outputFile.toFile())
        .start();
  }

  /** Returns the output of a command that must succeed. */
  String runCommand(String... command) throws Exception {
    Path outputFile = Files.createTempFile(directory, "output", ".txt");
    return awaitOutput(startCommand(outputFile, command), outputFile);
  }

  static String awaitOutput(Process process, Path outputFile) throws Exception {
    try {
      boolean hasSucceeded = process.waitFor(TIMEOUT) && process.exitValue() == 0;
      String output = Files.readString(outputFile);
      assertThat(hasSucceeded).as(output).isTrue();
      return output;
    } finally {
      process.destroyForcibly();
    }
  }

  @Override
  public void close() throws IOException {
    client.shutdownNow();
    coordinators.values().forEach(process -> process.destroyForcibly().onExit().join());
    try (var pidFiles = Files.newDirectoryStream(directory, "pid-*")) {
      for (Path file : pidFiles) {
        ProcessHandle.of(Long.parseLong(Files.readString(file).strip()))
            .ifPresent(ProcessHandle::destroyForcibly);
      }
    }
  }
}
