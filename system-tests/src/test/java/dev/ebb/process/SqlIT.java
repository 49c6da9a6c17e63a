package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ebb.benchmarks.cluster.FreePorts;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A script through the real commands, with a Kafka client. */
class SqlIT {
  private static final String SCRIPT =
      """
      create table bids (auction BIGINT, price DECIMAL(10, 2))
      with ('connector' = 'kafka', 'topic' = 'bids', 'format' = 'json');
      CREATE TABLE auctions (id BIGINT PRIMARY KEY NOT ENFORCED, seller STRING)
      WITH ('connector' = 'kafka', 'topic' = 'auctions', 'format' = 'debezium-json');
      CREATE TABLE sales (seller STRING, total DECIMAL(38, 2), PRIMARY KEY (seller) NOT ENFORCED)
      WITH ('connector' = 'upsert-kafka', 'topic' = 'sales', 'key.format' = 'json', 'value.format' = 'json');
      CREATE TABLE counts (seller STRING, n BIGINT, PRIMARY KEY (seller) NOT ENFORCED)
      WITH ('connector' = 'upsert-kafka', 'topic' = 'counts', 'key.format' = 'json', 'value.format' = 'json');
      -- The best bid of each auction.
      INSERT INTO sales SELECT seller, SUM(best.price)
      FROM (SELECT auction, MAX(price) AS price FROM bids GROUP BY auction) AS best
      JOIN auctions ON auction = id GROUP BY seller;
      """;
  private static final String COUNTS =
      "INSERT INTO counts SELECT seller, COUNT(*) FROM auctions GROUP BY seller;\n";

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
  void keepsItsStateThroughAKillAndThroughEdits() throws Exception {
    writeScript("\uFEFF" + SCRIPT.replace("\n", "\r\n"));
    ebb.startCluster(0, "--sql=job.sql", "--shards=2");
    sendValue("auctions", "{'op':'c','after':{'id':1,'seller':'ann'}}");
    sendValue("auctions", "{'op':'c','after':{'id':2,'seller':'ann'}}");
    sendValue("bids", "{'auction':1,'price':10}");
    sendValue("bids", "{'auction':2,'price':5.005}");
    sendValue("bids", "{'auction':'one'}");
    awaitValue("sales", "{'seller':'ann','total':15.01}");
    assertThat(ebb.awaitLines("dead-letters", "test", 1)).containsExactly("{\"auction\":\"one\"}");

    ebb.killProcesses();
    writeScript(SCRIPT);
    ebb.replaceCluster(0, "--sql=job.sql");

    sendValue("bids", "{'auction':-9,'price':1}"); // The edit gives it another key.
    String filtered =
        SCRIPT
            .replace(
                "FROM bids",
                "FROM (SELECT ABS(auction) AS auction, price FROM bids) WHERE price < 100")
            .replace("(auction BIGINT,", "(note STRING, auction BIGINT,")
            .replace("best", "highest");
    assertThat(deployScript(filtered + COUNTS, 0))
        .contains("'sales' keeps its state", "'counts' is new", "all tasks run version 2");
    sendValue("bids", "{'auction':1,'price':500}");
    sendValue("bids", "{'auction':-1,'price':20}");
    awaitValue("sales", "{'seller':'ann','total':25.01}");
    sendValue("auctions", "{'op':'u','before':{'id':2},'after':{'id':2,'seller':'bob'}}");
    awaitValue("counts", "{'seller':'bob','n':1}");

    assertThat(deployScript(filtered.replace("MAX", "MIN") + COUNTS, 2, "--allow-loss"))
        .startsWith("job.sql:10:13: the state of the deployed statement for topic 'sales'");
    assertThat(deployScript(filtered, 2)).contains("needs --allow-loss", "'counts' is removed");
    deployScript(filtered, 0, "--allow-loss");
    deployScript(filtered + COUNTS, 0);
    sendValue("auctions", "{'op':'c','after':{'id':3,'seller':'bob'}}");
    sendValue("bids", "{'auction':3,'price':1}");
    awaitValue("sales", "{'seller':'bob','total':6.01}");
    awaitValue("counts", "{'seller':'bob','n':1}");
  }

  @Test
  void compilesInANodeThatThenKeepsNothingOfCalcite() throws Exception {
    writeScript(SCRIPT);
    int port = FreePorts.findRange(2);
    ebb.setPorts(port, 0);
    for (int id = 1; id <= 2; id++) {
      ebb.startEbb(
          List.of(
              "node",
              "--id=" + id,
              "--roles=" + (id == 1 ? "coordinator" : "worker"),
              "--port=" + (id == 1 ? port : 0),
              "--internal-port=" + (id == 1 ? port + 1 : 0),
              "--http-port=0",
              "--coordinators=1=127.0.0.1:" + (port + 1),
              "--data=node-" + id,
              "--store=store",
              "--sql=job.sql",
              "--max-workers=1",
              "--cores=1",
              "--memory=64m"));
    }
    sendValue("auctions", "{'op':'c','after':{'id':1,'seller':'ann'}}");
    sendValue("bids", "{'auction':1,'price':10}");
    awaitValue("sales", "{'seller':'ann','total':10.00}");

    long pid =
        ProcessHandle.current()
            .children()
            .filter(child -> child.info().commandLine().orElse("").contains("--port=" + port))
            .findAny()
            .orElseThrow()
            .pid();
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    // It first collects the garbage.
    Process histogram = new ProcessBuilder(jcmd, Long.toString(pid), "GC.class_histogram").start();
    assertThat(histogram.getInputStream())
        .asString(StandardCharsets.UTF_8)
        .contains("dev.ebb.")
        .doesNotContain("calcite");
  }

  @Test
  void refusesAScriptBeforeItCreatesAnything() throws Exception {
    writeScript(SCRIPT.replace("MAX(price)", "MAX(prize)").replace("\n", "\r\n"));
    String refusal = "job.sql:11:27: Column 'prize' not found in any table\n";

    assertThat(ebb.runEbb(2, "sql", "explain", "job.sql")).isEqualTo(refusal);
    assertThat(ebb.runEbb(2, "local", "--sql=job.sql", "--data=data")).isEqualTo(refusal);
    assertThat(directory.resolve("data")).doesNotExist();

    Files.writeString(directory.resolve("job.sql"), SCRIPT, StandardCharsets.UTF_16);
    assertThat(ebb.runEbb(2, "sql", "explain", "job.sql"))
        .isEqualTo("job.sql:1:1: the script is not in UTF-8\n");
    writeScript(SCRIPT + " ".repeat(1 << 20));
    assertThat(ebb.runEbb(2, "sql", "explain", "job.sql")).contains("limit of 1 MiB");
    writeScript(SCRIPT);
    assertThat(ebb.runEbb("sql", "explain", "job.sql")).contains("Join INNER on auction = id");
  }

  private void writeScript(String script) throws Exception {
    Files.writeString(directory.resolve("job.sql"), script);
  }

  private String deployScript(String script, int exitCode) throws Exception {
    return deployScript(script, exitCode, "--allow-loss=false");
  }

  private String deployScript(String script, int exitCode, String option) throws Exception {
    writeScript(script);
    return ebb.runEbb(exitCode, "deploy", "--sql=job.sql", option, ebb.getUrlOption());
  }

  private void sendValue(String topic, String value) throws Exception {
    Map<String, Object> settings = Map.of("bootstrap.servers", ebb.getBootstrapAddress());
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      producer.send(new ProducerRecord<>(topic, value.replace('\'', '"'))).get();
    }
  }

  /** Reads on from where the last call for {@code topic} has stopped. */
  private void awaitValue(String topic, String expected) {
    await(expected)
        .atMost(EbbProcesses.TIMEOUT)
        .until(
            () -> ebb.readLines(topic, "test", _ -> true),
            (List<String> lines) -> lines.contains(expected.replace('\'', '"')));
  }
}
