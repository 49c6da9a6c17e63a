package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import dev.ebb.api.compat.Revision;
import dev.ebb.benchmarks.cluster.FreePorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Upgrades nodes of release 0.5.0 on S3 to a release archive, while a producer and a sink run. The
 * nodes restart one by one, as by an operator who expects a rolling upgrade.
 */
class NodeMigrationIT {
  private static final int KEY_COUNT = 20;
  private static final String SECRET = "secret-of-the-sink";
  private static final List<Integer> COORDINATOR_IDS = List.of(1, 2, 3);
  private static final int WORKER_ID = 4;

  /** A coordinator that leaves before the upgrade, but stays in the nodes' configuration. */
  private static final int REMOVED_ID = 5;

  private final Map<Integer, Process> nodes = new HashMap<>();
  private final Set<String> sinkLines = ConcurrentHashMap.newKeySet();
  private final List<String> expectedLines = new ArrayList<>();
  private final List<Future<Future<RecordMetadata>>> acknowledgements = new ArrayList<>();

  /** A send blocks while no node is reachable. */
  private final ExecutorService sender = Executors.newSingleThreadExecutor();

  @TempDir private Path directory;
  private EbbProcesses ebb;
  private FaultyS3Server store;
  private HttpServer sink;
  private int firstPort;
  private KafkaProducer<String, String> producer;

  @BeforeEach
  void startServers() throws IOException {
    ebb = new EbbProcesses(directory);
    firstPort = FreePorts.findRange(2);
    ebb.setPorts(firstPort, firstPort + 1);
    ebb.setVariable("AWS_ACCESS_KEY_ID", "key");
    ebb.setVariable("AWS_SECRET_ACCESS_KEY", "secret");
    store = new FaultyS3Server();
    sink =
        HttpServer.create(
            new InetSocketAddress("127.0.0.1", 0),
            0,
            "/" + SECRET,
            exchange -> {
              try (exchange) {
                byte[] body = exchange.getRequestBody().readAllBytes();
                sinkLines.add(new String(body, StandardCharsets.UTF_8));
                exchange.sendResponseHeaders(204, -1);
              }
            });
    sink.start();
  }

  @AfterEach
  void stopServers() {
    sender.shutdownNow();
    if (producer != null) {
      producer.close(Duration.ZERO);
    }
    ebb.killProcesses();
    store.close();
    sink.stop(0);
  }

  @Test
  void keepsStateProducersAndConnectors() throws Exception {
    EbbProcesses.requireFrozenEngine();
    installRelease();
    writeConfiguration();
    ebb.setLauncher("release/bin/ebb", "frozen-engine");
    COORDINATOR_IDS.forEach(this::restartNode);
    restartNode(WORKER_ID);
    restartNode(REMOVED_ID);
    waitUntilReady(/* featureLevel= */ 5);
    ebb.runEbb("coordinators", "remove", Integer.toString(REMOVED_ID), ebb.getUrlOption());
    nodes.get(REMOVED_ID).destroyForcibly().onExit().join();
    Files.writeString(
        directory.resolve("sink.properties"),
        "url=http://127.0.0.1:%d/%s".formatted(sink.getAddress().getPort(), SECRET));
    ebb.runEbb(
        "connect",
        "http",
        "counted",
        "--name=test",
        "--properties=sink.properties",
        "--detach",
        ebb.getUrlOption());

    producer = createProducer();
    sendRound();
    waitForAcknowledgements();
    Files.copy(
        directory.resolve("node-" + WORKER_ID + "/cluster-id"),
        directory.resolve("old-cluster-id"));
    ebb.setLauncher("release/bin/ebb");
    ebb.runEbb("backup", "backup", "--config=ebb.yaml", ebb.getUrlOption());
    for (int id : List.of(3, 1, 2, WORKER_ID)) {
      sendRound();
      restartNode(id);
      await()
          .atMost(EbbProcesses.TIMEOUT)
          .until(() -> nodes.get(id).descendants().findAny().isPresent());
      sendRound();
    }
    waitUntilReady(Revision.LATEST.getNumber());
    sendRound();
    waitForAcknowledgements();
    returnWorkerToItsOldDisk();
    sendRound();

    waitForAcknowledgements();
    assertThat(ebb.awaitLines("counted", "test", expectedLines.size()))
        .containsExactlyInAnyOrderElementsOf(expectedLines);
    await()
        .atMost(EbbProcesses.TIMEOUT)
        .untilAsserted(() -> assertThat(sinkLines).hasSameElementsAs(expectedLines));
    assertThat(store.hasStoredText(SECRET)).isFalse();
    COORDINATOR_IDS.forEach(
        id -> assertThat(directory.resolve("node-" + id + "/migrated-connectors")).doesNotExist());
  }

  /** The worker then looks like one that has missed the migration. */
  private void returnWorkerToItsOldDisk() throws IOException {
    Path data = directory.resolve("node-" + WORKER_ID);
    nodes.get(WORKER_ID).destroyForcibly().onExit().join();
    Files.move(
        directory.resolve("old-cluster-id"),
        data.resolve("cluster-id"),
        StandardCopyOption.REPLACE_EXISTING);
    Path oldSegment = Files.writeString(data.resolve("log/segment-of-an-earlier-release"), "");
    restartNode(WORKER_ID);
    await().atMost(EbbProcesses.TIMEOUT).until(() -> Files.notExists(oldSegment));
  }

  /** The archive must bring its own frozen engine, so the commands see no cache of it. */
  private void installRelease() throws Exception {
    ebb.setLauncher(System.getProperty("ebb.home") + "/tools/release");
    String archive = ebb.runEbb("--no-aot-cache").strip();
    Files.createDirectory(directory.resolve("release"));
    ebb.setLauncher("tar");
    ebb.runEbb("--extract", "--strip-components=1", "--directory=release", "--file=" + archive);
    ebb.setVariable("EBB_FROZEN_ENGINE", "");
    ebb.setVariable("XDG_CACHE_HOME", directory.resolve("cache").toString());
  }

  private void writeConfiguration() throws IOException {
    Files.writeString(
        directory.resolve("ebb.yaml"),
        """
        coordinators: {1: '127.0.0.1:%d', 2: '127.0.0.1:%d', 3: '127.0.0.1:%d', 5: '127.0.0.1:%d'}
        store: s3://bucket
        s3-endpoint: %s
        memory: 64m
        cores: 1
        pipeline: counting
        jar: %s
        shards: 4
        min-workers: 2
        max-workers: 2
        """
            .formatted(
                FreePorts.findRange(1),
                FreePorts.findRange(1),
                FreePorts.findRange(1),
                FreePorts.findRange(1),
                store.getEndpoint(),
                ebb.writePipelineJar(CountingPipeline.class)));
  }

  private void restartNode(int id) {
    Process previous = nodes.get(id);
    if (previous != null) {
      previous.destroyForcibly().onExit().join();
    }
    try {
      ebb.startEbb(
          List.of(
              "node",
              "--config=ebb.yaml",
              "--id=" + id,
              "--data=node-" + id,
              "--roles="
                  + (id == WORKER_ID ? "worker" : id == 1 ? "worker,coordinator" : "coordinator"),
              "--port=" + (id == 1 ? firstPort : 0),
              "--http-port=" + (id == 1 ? firstPort + 1 : 0),
              id == WORKER_ID ? "--internal-port=0" : "--worker-port=0"));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    nodes.put(id, ebb.getLastProcess());
  }

  private void waitUntilReady(int featureLevel) {
    await()
        .atMost(EbbProcesses.TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            ebb::fetchStatus,
            status ->
                status.get("is_ready").asBoolean()
                    && status.at("/feature_level/current").asInt() == featureLevel);
  }

  private KafkaProducer<String, String> createProducer() {
    return new KafkaProducer<>(
        Map.of(
            "bootstrap.servers",
            ebb.getBootstrapAddress(),
            "max.block.ms",
            EbbProcesses.TIMEOUT.toMillis(),
            "delivery.timeout.ms",
            (int) EbbProcesses.TIMEOUT.multipliedBy(2).toMillis()),
        new StringSerializer(),
        new StringSerializer());
  }

  private void sendRound() {
    int round = expectedLines.size() / KEY_COUNT;
    for (int index = 0; index < KEY_COUNT; index++) {
      String key = "key-" + index;
      var record = new ProducerRecord<>("lines", key, key + " " + round);
      acknowledgements.add(sender.submit(() -> producer.send(record)));
      expectedLines.add("%s %d %d %d".formatted(key, round, round, round));
    }
  }

  private void waitForAcknowledgements() throws Exception {
    for (Future<Future<RecordMetadata>> sent : acknowledgements) {
      assertThat(sent.get()).succeedsWithin(EbbProcesses.TIMEOUT);
    }
  }
}
