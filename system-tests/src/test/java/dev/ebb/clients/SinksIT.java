package dev.ebb.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.ebb.api.sink.SinkFactory;
import dev.ebb.benchmarks.cluster.FreePorts;
import dev.ebb.process.EbbProcesses;
import dev.ebb.testsupport.PostgreSql;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/**
 * Copies one output to PostgreSQL, an HTTP server and a plugin, while the workers and the targets
 * fail.
 */
@EnabledIfEnvironmentVariable(named = "EBB_POSTGRESQL_BIN", matches = ".+")
class SinksIT {
  private static final int WORD_COUNT = 8;

  private final AtomicInteger sentCount = new AtomicInteger();
  private final AtomicInteger requestCount = new AtomicInteger();
  private final Map<String, String> bodiesByKey =
      Collections.synchronizedMap(new LinkedHashMap<>());
  private final List<String> conflictingKeys = new CopyOnWriteArrayList<>();
  private final ScheduledExecutorService sender = Executors.newSingleThreadScheduledExecutor();

  @TempDir private Path directory;
  private EbbProcesses ebb;
  private PostgreSql database;
  private HttpServer endpoint;
  private String jdbcCommand;
  private String httpCommand;

  @BeforeEach
  void startServers() throws Exception {
    ebb = new EbbProcesses(directory);
    database = new PostgreSql(FreePorts.findRange(1));
    // Without a key, a repeated record would be a second row.
    database.executeSql(
        "CREATE TABLE counts (id serial, word text CHECK (word <> 'bad'), number int)");
    endpoint = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    endpoint.createContext("/", this::handleRequest);
    endpoint.start();
    ebb.startCluster(
        0,
        "--pipeline=counting",
        "--jar=" + ebb.writePipelineJar(JsonCountingPipeline.class),
        "--shards=4");
    Files.writeString(
        directory.resolve("jdbc.properties"),
        "user=%s\npassword=%s\n".formatted(PostgreSql.USER, PostgreSql.PASSWORD));
    jdbcCommand =
        "jdbc counted --detach --table counts --properties jdbc.properties --jdbc-url "
            + database.getUrl();
    httpCommand =
        "http counted --detach --name hook --endpoint http://127.0.0.1:"
            + endpoint.getAddress().getPort();
  }

  @AfterEach
  void stopServers() throws IOException {
    sender.shutdownNow();
    ebb.stopProcesses();
    endpoint.stop(0);
    database.close();
  }

  @Test
  void deliverEachRecordInOrderThroughFaultsAndARestore() throws Exception {
    Path file = directory.resolve("positions");
    Files.writeString(directory.resolve("file.properties"), "path=" + file);
    runConnect(0, jdbcCommand);
    runConnect(0, httpCommand);
    runConnect(
        0,
        "plugin counted --detach --type file --name log --properties file.properties --plugin "
            + ebb.writeJar(FileSinkFactory.class, SinkFactory.class));
    try (var producer = createProducer()) {
      sender.scheduleWithFixedDelay(() -> sendWords(producer), 0, 200, TimeUnit.MILLISECONDS);
      new ClusterFaults(ebb, JsonCountingPipeline.class).runAll(this::waitForProgress);
      database.crashAndRestart();
      waitForProgress();
      sender.shutdown();
      assertThat(sender.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
    }
    verifyTargets();
    await()
        .atMost(Program.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(Set.copyOf(Files.readAllLines(file)))
                    .hasSize(WORD_COUNT * sentCount.get()));

    restoreCluster();
    runConnect(0, jdbcCommand);
    assertThat(runConnect(2, httpCommand)).contains("--allow-duplicates");
    runConnect(0, httpCommand + " --allow-duplicates");
    try (var producer = createProducer()) {
      producer.send(new ProducerRecord<>("lines", "bad", "bad")).get();
      sendWords(producer);
    }
    skipRejectedRecord();
    verifyTargets();
  }

  private void restoreCluster() throws Exception {
    runConnect(0, "stop counted-to-jdbc:counts");
    runConnect(0, "stop counted-to-http:hook");
    ebb.runEbb("backup", "backup", "--store=data-0/store", ebb.getUrlOption());
    ebb.stopProcesses();
    ebb.runEbb("restore", "backup", "--store=data-1/store", "--shards=3");
    ebb.replaceCluster(1);
    assertThat(runConnect(0, "list")).containsPattern("counted-to-file:log +file +interrupted");
  }

  private void skipRejectedRecord() throws Exception {
    Matcher advice =
        await()
            .atMost(Program.TIMEOUT)
            .until(
                () ->
                    Pattern.compile("--skip (\\d+:\\d+): .*?check constraint")
                        .matcher(ebb.fetchStatus().toString()),
                Matcher::find);
    runConnect(0, "skip counted-to-jdbc:counts " + advice.group(1));
  }

  private void verifyTargets() throws Exception {
    await()
        .atMost(Program.TIMEOUT)
        .untilAsserted(
            () -> {
              for (int index = 0; index < WORD_COUNT; index++) {
                String word = "word-" + index;
                List<String> numbers =
                    IntStream.range(0, sentCount.get()).mapToObj(Integer::toString).toList();
                assertThat(
                        database.executeSql(
                            "SELECT number FROM counts WHERE word = '" + word + "' ORDER BY id"))
                    .isEqualTo(numbers);
                assertThat(new ArrayList<>(bodiesByKey.values()))
                    .filteredOn(body -> body.contains(word))
                    .map(body -> body.replaceAll(".* |}", ""))
                    .isEqualTo(numbers);
              }
            });
    assertThat(conflictingKeys).isEmpty();
  }

  private void waitForProgress() {
    int minCount = WORD_COUNT * (sentCount.get() + 5);
    await()
        .atMost(Program.TIMEOUT)
        .until(
            () ->
                bodiesByKey.size() > minCount
                    && Integer.parseInt(
                            database.executeSql("SELECT count(*) FROM counts").getFirst())
                        > minCount);
  }

  /** Some requests take effect and fail nonetheless. */
  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String key = exchange.getRequestHeaders().getFirst("Idempotency-Key");
      String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
      if (!body.equals(bodiesByKey.computeIfAbsent(key, _ -> body))) {
        conflictingKeys.add(key);
      }
      exchange.sendResponseHeaders(requestCount.incrementAndGet() % 20 == 0 ? 503 : 204, -1);
    }
  }

  private void sendWords(KafkaProducer<String, String> producer) {
    sentCount.incrementAndGet();
    IntStream.range(0, WORD_COUNT)
        .forEach(
            index ->
                producer.send(new ProducerRecord<>("lines", "word-" + index, "word-" + index)));
  }

  private KafkaProducer<String, String> createProducer() {
    return new KafkaProducer<>(
        Map.of("bootstrap.servers", ebb.getBootstrapAddress()),
        new StringSerializer(),
        new StringSerializer());
  }

  private String runConnect(int expectedExitCode, String arguments) throws Exception {
    return ebb.runEbb(
        expectedExitCode, ("connect " + arguments + " " + ebb.getUrlOption()).split(" "));
  }
}
