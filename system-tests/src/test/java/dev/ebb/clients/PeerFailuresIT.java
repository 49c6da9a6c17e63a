package dev.ebb.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.ebb.api.Pipeline;
import dev.ebb.avro.Avro;
import dev.ebb.benchmarks.cluster.FreePorts;
import dev.ebb.clients.FaultyHttpPeer.Fault;
import dev.ebb.process.EbbProcesses;
import dev.ebb.process.PipelineJars;
import dev.ebb.testsupport.PostgreSql;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/**
 * The contract of all that calls another system: the sinks with {@code --allow-loss}, the schema
 * registry and {@code mapAsync}. An error for all records loses none. An unknown error for one
 * holds back no other partition, and ends as a named record or a dead letter. A peer that never
 * answers gets a bounded number of connections, each of which holds a thread.
 */
@EnabledIfEnvironmentVariable(named = "EBB_POSTGRESQL_BIN", matches = ".+")
@EnabledIfEnvironmentVariable(named = "EBB_CLIENTS", matches = ".+")
class PeerFailuresIT {
  private static final int SHARD_COUNT = 4;
  private static final int WORKER_COUNT = 2;
  private static final int RECORDS_PER_STEP = 3 * SHARD_COUNT;
  private static final int INVALID_NUMBER = Integer.parseInt(FaultyHttpPeer.INVALID_TEXT);

  private static final String SOURCE =
      """
      import dev.ebb.api.*;
      import dev.ebb.api.codec.*;
      import dev.ebb.avro.*;
      import java.util.concurrent.CompletableFuture;

      public class Peers implements PipelineDefinition {
        public String getName() { return "peers"; }

        public void define(Pipeline pipeline, Parameters parameters) {
          pipeline.readFrom("rows").sinkTo("copies", message -> message);
          var schema = org.apache.avro.SchemaBuilder.record("Row").fields().requiredInt("n").endRecord();
          var format = Avro.createFormat(schema, SchemaRegistry.at("%s"));
          pipeline.readFrom("avro").map("parse", message -> format.readValue(message).toString(), Codecs.STRING)
              .sinkTo("parsed", Format.TEXT::toMessage);
          pipeline.readFrom("calls").map("read", Format.TEXT::readValue, Codecs.STRING)
              .keyBy(row -> row, KeyType.STRING)
              .mapAsync("call", (row, _) -> {
                java.net.URI.create("%s/" + row.replaceAll("[^0-9]", "")).toURL().openStream().close();
                return CompletableFuture.completedFuture(row);
              }, java.time.Duration.ofSeconds(10), 1, Codecs.STRING)
              .sinkTo("answers", Format.TEXT::toMessage);
        }
      }
      """;

  private static final String REGISTRY_RESPONSE =
      """
      {"schema": "{\\"type\\":\\"record\\",\\"name\\":\\"Row\\",\\"fields\\":[{\\"name\\":\\"n\\",\\"type\\":\\"int\\"}]}"}\
      """;

  /** The error for one record has the state of a transient one. */
  private static final String TABLES =
      """
      CREATE TABLE copies (n int); CREATE TABLE fault AS SELECT 'NONE' AS name;
      CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
        CASE (SELECT name FROM fault)
          WHEN 'ERROR_FOR_ALL' THEN RAISE 'faulty';
          WHEN 'NO_ANSWER' THEN PERFORM pg_sleep(600);
          ELSE IF NEW.n = %d THEN RAISE SQLSTATE '40001'; END IF;
        END CASE;
        RETURN NEW;
      END$$;
      CREATE TRIGGER fail BEFORE INSERT ON copies FOR EACH ROW EXECUTE FUNCTION fail()
      """
          .formatted(INVALID_NUMBER);

  private final Set<String> postedRows = ConcurrentHashMap.newKeySet();
  private final List<String> sentRows = new ArrayList<>();
  private final List<String> parsedRows = new ArrayList<>();
  private final List<String> answeredRows = new ArrayList<>();
  private final List<String> kafkaRows = new ArrayList<>();
  private final List<AutoCloseable> resources = new ArrayList<>();
  private int deadLetterCount;

  @TempDir private Path directory;
  private EbbProcesses ebb;
  private PostgreSql database;
  private FaultyHttpPeer endpoint;
  private FaultyHttpPeer registry;
  private FaultyHttpPeer service;
  private Admin kafkaAdmin;
  private KafkaConsumer<String, String> kafkaReader;
  private KafkaProducer<byte[], byte[]> producer;

  @BeforeEach
  void startServers() throws Exception {
    ebb = new EbbProcesses(directory);
    resources.add(ebb::stopProcesses);
    KafkaBroker kafka = KafkaBroker.start(directory);
    resources.add(kafka.program());
    database = addResource(new PostgreSql(FreePorts.findRange(1)));
    database.executeSql(TABLES);
    endpoint = addResource(new FaultyHttpPeer(409, 400, row -> "" + postedRows.add(row)));
    registry = addResource(new FaultyHttpPeer(403, 403, _ -> REGISTRY_RESPONSE));
    service = addResource(new FaultyHttpPeer(409, 500, _ -> ""));
    PipelineJars.buildJar(
        directory.resolve("peers"),
        "Peers",
        SOURCE.formatted(registry.getUrl(), service.getUrl()),
        List.of(Avro.class, Schema.class, ObjectMapper.class, JsonParser.class));
    ebb.startCluster(0, "--pipeline=peers", "--jar=peers.jar", "--shards=" + SHARD_COUNT);
    producer =
        addResource(
            new KafkaProducer<>(
                Map.of("bootstrap.servers", ebb.getBootstrapAddress()),
                new ByteArraySerializer(),
                new ByteArraySerializer()));
    startSinks(kafka.address());
  }

  @AfterEach
  void stopServers() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  @Test
  void keepTheirContractThroughEachKindOfFailure() throws Exception {
    sendRows(/* schemaId= */ 1);
    waitForAllRows();

    failAllRecords();
    answerNothing();
    failOneRecord();
  }

  private void failAllRecords() throws Exception {
    setFault(Fault.ERROR_FOR_ALL);
    sendRows(/* schemaId= */ 2);
    waitUntilAsserted(
        () -> {
          assertThat(runConnect("list").split("accepts a later record", -1)).hasSize(1 + 3);
          assertThat(ebb.fetchStatus().toString()).contains("has answered with status 403");
          assertThat(readOutcomeCount()).isEqualTo(sentRows.size());
        });
    assertThat(deadLetterCount).isEqualTo(RECORDS_PER_STEP);
    setFault(Fault.NONE);
    waitForAllRows();
  }

  private void answerNothing() throws Exception {
    setFault(Fault.NO_ANSWER);
    sendRows(/* schemaId= */ 3);
    waitUntilAsserted(
        () -> {
          assertThat(readOutcomeCount()).isEqualTo(sentRows.size());
          assertThat(endpoint.unansweredCount).hasValueGreaterThan(2 * SHARD_COUNT);
          assertThat(registry.unansweredCount).hasValueGreaterThan(WORKER_COUNT);
        });

    // A peer may see a new connection before the end of the one that it replaces.
    assertThat(endpoint.maxWaitingCount).hasValueLessThanOrEqualTo(2 * SHARD_COUNT);
    assertThat(registry.maxWaitingCount).hasValueLessThanOrEqualTo(2 * WORKER_COUNT);
    assertThat(service.maxWaitingCount).hasValueLessThanOrEqualTo(2 * SHARD_COUNT);
    assertThat(database.executeSql("SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))
        .hasSizeLessThanOrEqualTo(WORKER_COUNT);
    setFault(Fault.NONE);
    waitForAllRows();
  }

  private void failOneRecord() throws Exception {
    int earlierDeadLetterCount = deadLetterCount;
    sendRow(/* partition= */ 0, INVALID_NUMBER, /* schemaId= */ INVALID_NUMBER);
    String recordId = "0:" + sentRows.size() / SHARD_COUNT;
    for (int index = 0; index < RECORDS_PER_STEP; index++) {
      sentRows.add(sendRow(1 + index % (SHARD_COUNT - 1), sentRows.size(), /* schemaId= */ 1));
    }
    waitUntilAsserted(
        () -> {
          verifyRows();
          assertThat(readOutcomeCount()).isEqualTo(sentRows.size() + 2);
          assertThat(runConnect("list").split("record " + recordId, -1)).hasSize(1 + 2);
        });
    assertThat(deadLetterCount).isEqualTo(earlierDeadLetterCount + 2);

    runConnect("skip copies-to-jdbc:copies " + recordId);
    runConnect("skip copies-to-http:hook " + recordId);
    sentRows.add(sendRow(/* partition= */ 0, sentRows.size(), /* schemaId= */ 1));
    waitUntilAsserted(this::verifyRows);
  }

  private void startSinks(String kafkaAddress) throws Exception {
    kafkaAdmin = addResource(Admin.create(Map.of("bootstrap.servers", kafkaAddress)));
    kafkaAdmin.createTopics(List.of(new NewTopic("copies", 1, (short) 1))).all().get();
    kafkaReader =
        addResource(
            new KafkaConsumer<>(
                Map.of("bootstrap.servers", kafkaAddress, "isolation.level", "read_committed"),
                new StringDeserializer(),
                new StringDeserializer()));
    kafkaReader.assign(List.of(new TopicPartition("copies", 0)));
    kafkaReader.seek(new TopicPartition("copies", 0), 0);
    Files.writeString(
        directory.resolve("jdbc.properties"),
        "user=%s\npassword=%s\nsocketTimeout=3".formatted(PostgreSql.USER, PostgreSql.PASSWORD));
    Files.writeString(directory.resolve("http.properties"), "timeout.ms=2000");
    for (String command :
        List.of(
            "jdbc copies --table copies --properties jdbc.properties --jdbc-url "
                + database.getUrl(),
            "http copies --name hook --properties http.properties --endpoint " + endpoint.getUrl(),
            "sink copies --kafka-topic copies --kafka " + kafkaAddress)) {
      runConnect(command + " --detach --allow-loss");
    }
  }

  /** The broker has only the error for all records: a compacted topic needs keys. */
  private void setFault(Fault fault) throws Exception {
    for (FaultyHttpPeer peer : List.of(endpoint, registry, service)) {
      peer.setFault(fault);
    }
    database.executeSql("UPDATE fault SET name = '" + fault + "'");
    String policy = fault == Fault.ERROR_FOR_ALL ? "compact" : "delete";
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, "copies");
    var entry = new ConfigEntry("cleanup.policy", policy);
    kafkaAdmin
        .incrementalAlterConfigs(
            Map.of(topic, List.of(new AlterConfigOp(entry, AlterConfigOp.OpType.SET))))
        .all()
        .get();
    waitUntilAsserted(
        () ->
            assertThat(kafkaAdmin.describeConfigs(List.of(topic)).all().get().get(topic).entries())
                .anyMatch(each -> each.name().equals(entry.name()) && each.value().equals(policy)));
  }

  private void sendRows(int schemaId) {
    IntStream.range(0, RECORDS_PER_STEP)
        .forEach(index -> sentRows.add(sendRow(index % SHARD_COUNT, sentRows.size(), schemaId)));
  }

  private String sendRow(int partition, int number, int schemaId) {
    String row = "{\"n\": " + number + "}";
    byte[] text = row.getBytes(StandardCharsets.UTF_8);
    // Avro's varint has one byte below 64. No worker reads the invalid record's.
    byte[] avro =
        ByteBuffer.allocate(6).put((byte) 0).putInt(schemaId).put((byte) (2 * number)).array();
    Map.of("rows", text, "calls", text, "avro", avro)
        .forEach(
            (topic, value) -> producer.send(new ProducerRecord<>(topic, partition, null, value)));
    return row;
  }

  private void waitForAllRows() {
    waitUntilAsserted(
        () -> {
          verifyRows();
          assertThat(readOutcomeCount()).isEqualTo(sentRows.size());
        });
  }

  private void verifyRows() throws Exception {
    parsedRows.addAll(ebb.readLines("parsed", "test", _ -> true));
    kafkaReader.poll(Duration.ofMillis(100)).forEach(record -> kafkaRows.add(record.value()));
    assertThat(
            List.of(
                postedRows,
                parsedRows,
                kafkaRows.stream()
                    .filter(row -> !row.contains(FaultyHttpPeer.INVALID_TEXT))
                    .toList(),
                database.executeSql("SELECT format('{\"n\": %s}', n) FROM copies")))
        .allSatisfy(rows -> assertThat(rows).containsExactlyInAnyOrderElementsOf(sentRows));
  }

  /** Returns the number of the calls' answers and of all dead letters. */
  private int readOutcomeCount() {
    answeredRows.addAll(ebb.readLines("answers", "test", _ -> true));
    deadLetterCount += ebb.readLines(Pipeline.DEAD_LETTER_TOPIC, "test", _ -> true).size();
    return answeredRows.size() + deadLetterCount;
  }

  private static void waitUntilAsserted(ThrowingRunnable assertion) {
    await().atMost(Program.TIMEOUT).pollInSameThread().untilAsserted(assertion);
  }

  private <T extends AutoCloseable> T addResource(T resource) {
    resources.add(resource);
    return resource;
  }

  private String runConnect(String arguments) throws Exception {
    return ebb.runEbb(("connect " + arguments + " " + ebb.getUrlOption()).split(" "));
  }
}
