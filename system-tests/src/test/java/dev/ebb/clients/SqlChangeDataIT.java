package dev.ebb.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ebb.benchmarks.cluster.FreePorts;
import dev.ebb.process.EbbProcesses;
import dev.ebb.testsupport.PostgreSql;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** The revenue example, from a real broker into PostgreSQL, while workers fail and are added. */
@EnabledIfEnvironmentVariable(named = "EBB_CLIENTS", matches = ".+")
@EnabledIfEnvironmentVariable(named = "EBB_POSTGRESQL_BIN", matches = ".+")
class SqlChangeDataIT {
  private static final Path SCRIPT = Client.HOME.resolve("examples/revenue/job.sql");
  private static final int CUSTOMER_COUNT = 50;

  private final SplittableRandom random = new SplittableRandom(1);
  @TempDir private Path directory;
  private EbbProcesses ebb;
  private KafkaBroker kafka;
  private PostgreSql database;

  @AfterEach
  void stopServers() throws Exception {
    ebb.stopProcesses();
    kafka.program().close();
    database.close();
  }

  @Test
  void keepsTheTableEqualToTheBatchQuery() throws Exception {
    ebb = new EbbProcesses(directory);
    kafka = KafkaBroker.start(directory);
    database = new PostgreSql(FreePorts.findRange(1));
    database.executeSql(
        """
        CREATE TABLE customers (id bigint, country text);
        CREATE TABLE orders (id bigint, customer_id bigint, amount numeric(10, 2));
        CREATE TABLE revenue (country text PRIMARY KEY, order_count bigint, amount numeric)
        """);
    Map<String, Object> settings = Map.of("bootstrap.servers", kafka.address());
    try (var admin = Admin.create(settings);
        var producer =
            new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      admin
          .createTopics(
              List.of(
                  new NewTopic("customers", 3, (short) 1), new NewTopic("orders", 3, (short) 1)))
          .all()
          .get();
      ebb.startCluster(0, "--sql=" + SCRIPT, "--shards=4");
      Files.writeString(
          directory.resolve("db.properties"),
          "user=%s\npassword=%s\n".formatted(PostgreSql.USER, PostgreSql.PASSWORD));
      runConnect("source customers --kafka-topic customers --kafka " + kafka.address());
      runConnect("source orders --kafka-topic orders --kafka " + kafka.address());
      runConnect(
          "jdbc revenue --table revenue --properties db.properties --jdbc-url "
              + database.getUrl());

      // Each round leaves changes in flight, which the next fault meets.
      new ClusterFaults(ebb, () -> List.of("--sql=" + SCRIPT))
          .runAll(
              () -> {
                sendChanges(producer);
                awaitBatchResult();
                sendChanges(producer);
              });
      awaitBatchResult();
    }
  }

  private void sendChanges(KafkaProducer<String, String> producer) {
    var statements = new ArrayList<String>();
    for (int count = 0; count < 1000; count++) {
      boolean isOrder = random.nextInt(4) > 0;
      String table = isOrder ? "orders" : "customers";
      int id = random.nextInt(isOrder ? 1000 : CUSTOMER_COUNT);
      String key = "{\"id\":" + id + "}";
      statements.add("DELETE FROM %s WHERE id = %d".formatted(table, id));
      if (random.nextInt(5) == 0) {
        producer.send(new ProducerRecord<>(table, key, "{\"op\":\"d\",\"before\":" + key + "}"));
        producer.send(new ProducerRecord<>(table, key, null));
        continue;
      }
      String row =
          isOrder
              ? "{\"id\":%d,\"customer_id\":%d,\"amount\":\"%d.99\"}"
                  .formatted(id, random.nextInt(CUSTOMER_COUNT), random.nextInt(100))
              : "{\"id\":%d,\"country\":\"country-%d\"}".formatted(id, random.nextInt(30));
      producer.send(new ProducerRecord<>(table, key, "{\"op\":\"u\",\"after\":" + row + "}"));
      statements.add(
          "INSERT INTO %s SELECT * FROM json_populate_record(NULL::%s, '%s')"
              .formatted(table, table, row));
    }
    producer.flush();
    executeSql(String.join(";", statements));
  }

  private void awaitBatchResult() {
    List<String> expected =
        executeSql(
            """
            SELECT coalesce(country, 'unknown'), count(*), sum(amount)
            FROM orders LEFT JOIN customers ON customer_id = customers.id GROUP BY 1 ORDER BY 1
            """);
    await()
        .atMost(Program.TIMEOUT)
        .untilAsserted(
            () -> assertThat(executeSql("SELECT * FROM revenue ORDER BY 1")).isEqualTo(expected));
  }

  private List<String> executeSql(String sql) {
    try {
      return database.executeSql(sql);
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  private void runConnect(String arguments) throws Exception {
    ebb.runEbb(("connect " + arguments + " --detach " + ebb.getUrlOption()).split(" "));
  }
}
