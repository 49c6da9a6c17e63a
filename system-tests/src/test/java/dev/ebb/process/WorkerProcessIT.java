package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ebb.benchmarks.cluster.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Node 1 has both roles, so its worker is a child process. Node 2 is a worker. */
class WorkerProcessIT {
  @TempDir Path directory;

  private EbbProcesses ebb;
  private List<String> arguments;
  private int kafkaPort;

  @BeforeEach
  void writeConfiguration() throws IOException {
    ebb = new EbbProcesses(directory);
    kafkaPort = FreePorts.findRange(3);
    ebb.setPorts(kafkaPort, kafkaPort + 1);
    Files.writeString(
        directory.resolve("ebb.yaml"),
        """
        roles: [worker, coordinator]
        coordinators: {1: "127.0.0.1:%d"}
        port: %d
        http-port: %d
        data: node-1
        store: store
        jar: %s
        pipeline: blocking
        workers: 2
        shards: 4
        cores: 1
        memory: 64m
        record-timeout: 5m
        """
            .formatted(
                kafkaPort + 2,
                kafkaPort,
                kafkaPort + 1,
                ebb.writePipelineJar(BlockingPipeline.class)));
    arguments = List.of("node", "--config", "ebb.yaml", "--id=1");
  }

  @AfterEach
  void killProcesses() {
    ebb.killProcesses();
  }

  @Test
  void answersHealthDuringASlowCallButNotWhileTheWorkerIsPaused() throws Exception {
    long workerPid = startCluster().get("worker_pid").asLong();
    try (var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", ebb.getBootstrapAddress()),
            new StringSerializer(),
            new StringSerializer())) {
      for (var partition : producer.partitionsFor("lines")) {
        var _ = producer.send(new ProducerRecord<>("lines", partition.partition(), "key", "line"));
      }
      Path startedFile = directory.resolve("started-" + workerPid);
      await().atMost(EbbProcesses.TIMEOUT).until(() -> Files.exists(startedFile));
      int healthStatus = fetchPath("/health").statusCode();
      Files.createFile(directory.resolve("released"));

      assertThat(healthStatus).isEqualTo(200);
    }

    pauseProcess(workerPid);
    assertThat(fetchPath("/health").statusCode()).isEqualTo(503);
  }

  @Test
  void restartsAKilledWorkerAndDrainsItAtSigterm() throws Exception {
    JsonNode first = startCluster();
    Files.delete(directory.resolve("ebb.yaml")); // A new worker has the options of its parent.

    ProcessHandle firstWorker = getProcess(first, "worker_pid");
    firstWorker.destroyForcibly();
    firstWorker.onExit().join();
    // The status can be ready with the killed worker until the leader notices.
    JsonNode second =
        await()
            .atMost(EbbProcesses.TIMEOUT)
            .until(
                this::awaitReadyNode,
                node -> node.path("worker_pid").asLong(firstWorker.pid()) != firstWorker.pid());

    assertThat(second.get("pid")).isEqualTo(first.get("pid"));
    assertThat(fetchPath("/metrics").body()).contains("ebb_worker_process_heap_bytes");

    ProcessHandle secondWorker = getProcess(second, "worker_pid");
    ebb.stopProcesses();
    assertThat(secondWorker.isAlive()).isFalse();
  }

  @Test
  void leavesNoWorkerAfterSigkillEvenIfThatIsPaused() throws Exception {
    JsonNode node = startCluster();
    long workerPid = node.get("worker_pid").asLong();
    pauseProcess(workerPid);

    getProcess(node, "pid").destroyForcibly();

    // A zombie, which process 1 may never reap, has one thread.
    Path threads = Path.of("/proc/" + workerPid + "/task");
    await()
        .atMost(EbbProcesses.TIMEOUT)
        .until(
            () -> Objects.requireNonNullElse(threads.toFile().list(), new String[0]).length <= 1);
    ebb.startEbb(arguments);
    awaitReadyNode();
  }

  @Test
  void exitsIfItsWorkerRejectsTheConfiguration() throws Exception {
    try (var _ = new ServerSocket(kafkaPort, 1, InetAddress.getLoopbackAddress())) {
      assertThat(ebb.runEbb(2, arguments.toArray(String[]::new)))
          .contains("ebb: cannot bind the Kafka port");
    }
  }

  private JsonNode startCluster() throws IOException {
    ebb.startEbb(arguments);
    ebb.startEbb(
        List.of(
            "node",
            "--config=ebb.yaml",
            "--id=2",
            "--roles=worker",
            "--data=node-2",
            "--port=0",
            "--http-port=0",
            "--internal-port=0"));
    return awaitReadyNode();
  }

  private JsonNode awaitReadyNode() throws IOException {
    await()
        .atMost(EbbProcesses.TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () ->
                fetchPath("/ready").statusCode() == 200
                    && ebb.fetchStatus().get("is_ready").asBoolean());
    return ebb.fetchStatus().at("/nodes/0");
  }

  private HttpResponse<String> fetchPath(String path) throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + (kafkaPort + 1) + path))
            .timeout(Duration.ofMinutes(1));
    try (var client = HttpClient.newHttpClient()) {
      return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }

  private static ProcessHandle getProcess(JsonNode node, String pidField) {
    return ProcessHandle.of(node.get(pidField).asLong()).orElseThrow();
  }

  private static void pauseProcess(long pid) throws IOException, InterruptedException {
    assertThat(new ProcessBuilder("kill", "-STOP", Long.toString(pid)).start().waitFor()).isZero();
  }
}
