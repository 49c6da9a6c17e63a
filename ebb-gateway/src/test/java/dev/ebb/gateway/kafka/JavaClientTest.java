package dev.ebb.gateway.kafka;

import static dev.ebb.gateway.kafka.FakeCluster.INPUT;
import static dev.ebb.gateway.kafka.FakeCluster.OUTPUT;
import static dev.ebb.gateway.kafka.FakeCluster.PARTITION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.gateway.Limits;
import dev.ebb.worker.topic.ProduceResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the real KafkaProducer and KafkaConsumer against two gateways. */
@Timeout(60)
class JavaClientTest {
  private static final TopicPartition OUTPUT_0 = new TopicPartition(OUTPUT, 0);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(30);

  @RegisterExtension final FakeCluster cluster = new FakeCluster();

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void roundTripsRecords(String compression) throws Exception {
    List<Header> headers =
        List.of(new RecordHeader("größe", new byte[] {1}), new RecordHeader("empty", null));
    try (var producer = cluster.createProducer(Map.of("compression.type", compression));
        var consumer = cluster.createConsumer(Map.of())) {
      producer.send(new ProducerRecord<>(INPUT, 0, 11L, "key", "value", headers));
      assertThat(producer.send(new ProducerRecord<>(INPUT, 0, 5L, null, null, null)).get().offset())
          .isEqualTo(1);
      assignFromStart(consumer);
      assertThat(pollRecords(consumer, 2))
          .map(
              record ->
                  Arrays.asList(
                      record.offset(),
                      record.timestamp(),
                      record.key(),
                      record.value(),
                      List.of(record.headers().toArray())))
          .containsExactly(
              Arrays.asList(0L, 11L, "key", "value", headers),
              Arrays.asList(1L, 5L, null, null, List.of()));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"read_committed", "read_uncommitted"})
  void deliversExactlyOnceInOrderAcrossMigrations(String isolationLevel) {
    List<String> expected = createValues(3000);
    try (var producer = cluster.createProducer(Map.of("batch.size", 512, "linger.ms", 0));
        var consumer = cluster.createConsumer(Map.of("isolation.level", isolationLevel))) {
      assignFromStart(consumer);
      var consumed =
          CompletableFuture.supplyAsync(
              () -> pollRecords(consumer, PARTITION_COUNT * expected.size()));
      for (int i = 0; i < expected.size(); i++) {
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
          producer.send(new ProducerRecord<>(INPUT, partition, null, expected.get(i)));
        }
        if (i % 200 == 100) {
          cluster.migratePartition(i / 200 % 3, Duration.ofMillis(20));
        } else if (i % 200 == 199) {
          producer.flush();
        }
      }
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        int index = partition;
        assertThat(consumed.join())
            .filteredOn(record -> record.partition() == index)
            .map(ConsumerRecord::value)
            .isEqualTo(expected);
      }
    }
  }

  @Test
  void followsLeaderHintWithoutBackoff() throws Exception {
    // The test would time out if the producer backed off or waited for a metadata refresh.
    try (var producer =
        cluster.createProducer(
            Map.of("retry.backoff.ms", 100_000, "retry.backoff.max.ms", 100_000))) {
      producer.send(new ProducerRecord<>(INPUT, 0, null, "before")).get();
      cluster.updatePartition(0, partition -> partition.resumeOn(1));
      producer.send(new ProducerRecord<>(INPUT, 0, null, "after")).get();
    }
    assertThat(cluster.getValues(0)).containsExactly("before", "after");
  }

  @Test
  void retriesRefusedBatchesInOrder() {
    cluster.updatePartition(0, partition -> partition.remainingRefusalCount = 3);
    List<String> expected = createValues(200);
    try (var producer = cluster.createProducer(Map.of("batch.size", 128))) {
      expected.forEach(value -> producer.send(new ProducerRecord<>(INPUT, 0, null, value)));
    }
    assertThat(cluster.getValues(0)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesAfterOversizedRecord(boolean isCompressed) {
    String compression = isCompressed ? "zstd" : "none";
    int valueLength = isCompressed ? Limits.MAX_EXPANDED_BATCH_BYTES : Limits.MAX_BATCH_BYTES;
    String nextBatchValue = "after".repeat(100);
    try (var producer =
        cluster.createProducer(
            Map.of(
                "max.request.size",
                20 << 20,
                "linger.ms",
                10_000,
                "compression.type",
                compression))) {
      producer.send(new ProducerRecord<>(INPUT, 0, null, "before"));
      var oversized = producer.send(new ProducerRecord<>(INPUT, 0, null, "x".repeat(valueLength)));
      if (!isCompressed) {
        producer.send(new ProducerRecord<>(INPUT, 0, null, "tiny")); // Shares the oversized batch.
      }
      producer.send(new ProducerRecord<>(INPUT, 0, null, nextBatchValue));
      producer.flush();
      assertThatThrownBy(oversized::get).hasCauseInstanceOf(RecordBatchTooLargeException.class);
    }
    assertThat(cluster.getValues(0)).containsExactly("before", nextBatchValue);
  }

  @Test
  void continuesAfterWorkerRestartAndLossOfBootstrapNode() {
    try (var producer = cluster.createProducer(Map.of());
        var consumer = cluster.createConsumer(Map.of())) {
      assignFromStart(consumer);
      List<Runnable> faults =
          List.of(() -> {}, () -> cluster.restartWorker(0), () -> cluster.removeWorker(0));
      for (String value : createValues(faults.size())) {
        faults.get(Integer.parseInt(value)).run();
        producer.send(new ProducerRecord<>(INPUT, 0, null, value));
        assertThat(pollRecords(consumer, 1)).map(ConsumerRecord::value).containsExactly(value);
      }
    }
  }

  @Test
  void rejectsNonIdempotentProducer() {
    try (var producer = cluster.createProducer(Map.of("enable.idempotence", false))) {
      assertThatThrownBy(producer.send(new ProducerRecord<>(INPUT, "value"))::get)
          .hasMessageContaining("enable.idempotence=true");
    }
  }

  @Test
  void acceptsProducerWithoutIdempotenceOnceTheTopicAllowsDuplicates() throws Exception {
    cluster.updateCatalog(
        catalog ->
            catalog
                .changeCatalog(new CatalogChange.ConfigureTopic(INPUT, true, null, null, null))
                .join());
    try (var producer = cluster.createProducer(Map.of("enable.idempotence", false, "acks", "1"))) {
      producer.send(new ProducerRecord<>(INPUT, 0, null, "value")).get();
      producer.send(new ProducerRecord<>(INPUT, 0, null, "value")).get();
    }
    assertThat(cluster.getValues(0)).containsExactly("value", "value");
  }

  @Test
  void neitherRepeatsNorAcknowledgesIdenticalBatchesThatTheProducerRenumbers() throws Exception {
    cluster.updatePartition(0, partition -> partition.withholdsAcknowledgements = true);
    try (var producer = cluster.createProducer(Map.of("linger.ms", 0))) {
      var results = new ArrayList<Future<RecordMetadata>>();
      while (results.size() < 3) {
        results.add(producer.send(new ProducerRecord<>(INPUT, 0, 1L, null, "same")));
        await().until(() -> cluster.getValues(0).size() == results.size());
      }
      // A permanent error for the first batch takes the client's path for a delivery timeout.
      cluster.updatePartition(
          0,
          partition -> {
            partition.replacementResults.addAll(
                List.of(
                    new ProduceResult.StaleEpoch(),
                    new ProduceResult.Refused(),
                    new ProduceResult.Refused()));
            partition.releaseAcknowledgements();
          });

      assertThatThrownBy(results.get(1)::get).hasMessageContaining("outcome unknown");
      assertThatThrownBy(results.get(2)::get).hasMessageContaining("outcome unknown");
      producer.send(new ProducerRecord<>(INPUT, 0, 1L, null, "new")).get();
    }
    assertThat(cluster.getValues(0)).containsExactly("same", "same", "same", "new");
  }

  @Test
  void rejectsTransactionalProducer() {
    try (var producer = cluster.createProducer(Map.of("transactional.id", "id"))) {
      assertThatThrownBy(producer::initTransactions)
          .hasStackTraceContaining("does not support transactions");
    }
  }

  @Test
  void rejectsWritingOutputAndReadingInput() {
    try (var producer = cluster.createProducer(Map.of());
        var consumer = cluster.createConsumer(Map.of())) {
      assertThatThrownBy(producer.send(new ProducerRecord<>(OUTPUT, "value"))::get)
          .hasMessageContaining("read-only");
      var input = new TopicPartition(INPUT, 0);
      assertThatThrownBy(() -> consumer.endOffsets(List.of(input)))
          .isInstanceOf(TopicAuthorizationException.class);
      consumer.assign(List.of(input));
      consumer.seek(input, 0);
      assertThatThrownBy(() -> pollRecords(consumer, 1))
          .isInstanceOf(TopicAuthorizationException.class);
    }
  }

  @Test
  void listsOffsets() {
    cluster.appendValues(0, createValues(10));
    cluster.updatePartition(0, partition -> partition.startOffset = 2);
    try (var consumer = cluster.createConsumer(Map.of())) {
      assertThat(consumer.beginningOffsets(List.of(OUTPUT_0))).containsEntry(OUTPUT_0, 2L);
      cluster.migratePartition(0, Duration.ofMillis(20));
      assertThat(consumer.endOffsets(List.of(OUTPUT_0))).containsEntry(OUTPUT_0, 10L);
      assertThat(consumer.offsetsForTimes(Map.of(OUTPUT_0, 4500L)))
          .containsEntry(OUTPUT_0, new OffsetAndTimestamp(5, 5000));
      assertThat(consumer.offsetsForTimes(Map.of(OUTPUT_0, 9001L))).containsEntry(OUTPUT_0, null);
    }
  }

  @Test
  void reportsAnOffsetBeforeTheStartOrBeyondTheEnd() {
    cluster.appendValues(0, createValues(3));
    cluster.updatePartition(0, partition -> partition.startOffset = 2);
    try (var consumer = cluster.createConsumer(Map.of())) {
      consumer.assign(List.of(OUTPUT_0));
      consumer.seek(OUTPUT_0, 1);
      assertThatThrownBy(() -> pollRecords(consumer, 1))
          .isInstanceOf(OffsetOutOfRangeException.class);

      consumer.seek(OUTPUT_0, 4);
      assertThatThrownBy(() -> pollRecords(consumer, 1))
          .isInstanceOf(OffsetOutOfRangeException.class);
    }
  }

  @Test
  void describesClusterToAdminClient() throws Exception {
    try (var admin = Admin.create(Map.of("bootstrap.servers", "127.0.0.1:" + cluster.getPort(1)))) {
      assertThat(admin.describeCluster().nodes().get()).hasSize(2);
      assertThat(admin.describeTopics(List.of(INPUT)).allTopicNames().get().get(INPUT).partitions())
          .hasSize(PARTITION_COUNT);
      assertThatThrownBy(admin.describeTopics(List.of("missing")).allTopicNames()::get)
          .hasCauseInstanceOf(UnknownTopicOrPartitionException.class);
      assertThat(admin.listTopics().names().get()).containsExactly(OUTPUT);
      assertThat(admin.listTopics(new ListTopicsOptions().listInternal(true)).names().get())
          .containsExactlyInAnyOrder(INPUT, OUTPUT);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 10})
  void continuesAfterABatchHasUsedUpItsRetries(int retryCount) throws Exception {
    cluster.updatePartition(0, partition -> partition.remainingRefusalCount = retryCount + 1);
    var acknowledged = new CopyOnWriteArrayList<String>();
    var permanentFailures = new CopyOnWriteArrayList<Exception>();
    try (var producer =
        cluster.createProducer(
            Map.of("retries", retryCount, "retry.backoff.ms", 1, "retry.backoff.max.ms", 1))) {
      for (String value : createValues(10)) {
        producer.send(
            new ProducerRecord<>(INPUT, 0, null, value),
            (_, failure) -> {
              if (failure == null) {
                acknowledged.add(value);
              } else if (!(failure instanceof RetriableException)) {
                permanentFailures.add(failure);
              }
            });
        producer.flush();
      }
    }
    assertThat(cluster.getValues(0)).isEqualTo(acknowledged).contains("5", "6", "7", "8", "9");
    if (retryCount > 1) { // One retry shows the gap, and the next has new sequence numbers.
      assertThat(acknowledged).isEqualTo(createValues(10).subList(1, 10));
      assertThat(permanentFailures).isEmpty();
    } else {
      assertThat(acknowledged).isEqualTo(createValues(10).subList(2, 10));
      assertThat(permanentFailures).hasSize(1);
      assertThat(permanentFailures.getFirst()).hasMessageStartingWith("outcome unknown");
    }
  }

  @Test
  void storesTheBatchesInFlightBehindOneThatHasUsedUpItsRetries() throws Exception {
    cluster.updatePartition(0, partition -> partition.remainingRefusalCount = 11);
    List<String> values = createValues(50);
    try (var producer =
        cluster.createProducer(
            Map.of(
                "retries",
                10,
                "batch.size",
                1,
                "retry.backoff.ms",
                1,
                "retry.backoff.max.ms",
                1))) {
      values.forEach(
          value -> producer.send(new ProducerRecord<>(INPUT, 0, null, value.repeat(50))));
    }
    assertThat(cluster.getValues(0))
        .isEqualTo(values.stream().skip(1).map(value -> value.repeat(50)).toList());
  }

  @Test
  void failsNoLaterBatchAfterADeliveryTimeoutInTheFirstAttempt() throws Exception {
    int timeoutMs = 3000;
    var settings =
        Map.of("linger.ms", 0, "request.timeout.ms", timeoutMs, "delivery.timeout.ms", timeoutMs);
    try (var producer = cluster.createProducer(settings)) {
      var expiredSend = new CompletableFuture<Future<RecordMetadata>>();
      // The callback blocks the network thread, so the next batch expires as soon as it is sent.
      producer.send(
          new ProducerRecord<>(INPUT, 0, null, "first"),
          (_, _) -> {
            cluster.updatePartition(0, partition -> partition.remainingRefusalCount = 1);
            var result = producer.send(new ProducerRecord<>(INPUT, 0, null, "expired"));
            expiredSend.completeOnTimeout(result, timeoutMs + 1, TimeUnit.MILLISECONDS).join();
          });
      assertThatThrownBy(expiredSend.get()::get).hasCauseInstanceOf(TimeoutException.class);

      producer.send(new ProducerRecord<>(INPUT, 0, null, "after gap")).get();
      producer.send(new ProducerRecord<>(INPUT, 0, null, "next epoch")).get();
    }
    assertThat(cluster.getValues(0)).containsExactly("first", "after gap", "next epoch");
  }

  private static List<String> createValues(int count) {
    return IntStream.range(0, count).mapToObj(Integer::toString).toList();
  }

  private static void assignFromStart(KafkaConsumer<String, String> consumer) {
    var partitions =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(index -> new TopicPartition(OUTPUT, index))
            .toList();
    consumer.assign(partitions);
    consumer.seekToBeginning(partitions);
  }

  private static List<ConsumerRecord<String, String>> pollRecords(
      KafkaConsumer<String, String> consumer, int count) {
    var records = new ArrayList<ConsumerRecord<String, String>>();
    while (records.size() < count) {
      ConsumerRecords<String, String> polled = consumer.poll(POLL_TIMEOUT);
      assertThat(polled).isNotEmpty();
      polled.forEach(records::add);
    }
    return records;
  }
}
