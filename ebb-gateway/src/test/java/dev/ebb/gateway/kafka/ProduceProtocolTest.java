package dev.ebb.gateway.kafka;

import static dev.ebb.gateway.batch.Batches.createProduceRequest;
import static dev.ebb.gateway.batch.Batches.editBatch;
import static dev.ebb.gateway.batch.Batches.encodeBatch;
import static dev.ebb.gateway.batch.Batches.encodeValue;
import static dev.ebb.gateway.batch.Batches.getOnlyPartition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.gateway.Limits;
import dev.ebb.gateway.batch.BatchHeader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ProduceProtocolTest {
  @RegisterExtension final FakeCluster cluster = new FakeCluster();
  @AutoClose private RawClient client;

  @BeforeEach
  void connectClient() throws IOException {
    client = new RawClient(cluster.getPort(0));
  }

  @Test
  void mapsRefusalToThrottledRetriableError() throws IOException {
    ProduceResponseData response = produceBatch(0, encodeValue(1, "after a gap"));
    assertThat(getOnlyPartition(response).errorCode()).isEqualTo(Errors.NOT_ENOUGH_REPLICAS.code());
    assertThat(getOnlyPartition(response).baseOffset()).isEqualTo(-1);
    assertThat(response.throttleTimeMs()).isPositive();
  }

  @Test
  void saturatedWorkerThrottlesOnlyRefusalsAndByTheirSize() throws IOException {
    cluster.saturateWorkers();
    String value = "x".repeat(400_000);

    assertThat(produceBatch(0, encodeValue(1, value)).throttleTimeMs()).isEqualTo(200);
    assertThat(produceBatch(0, encodeValue(0, value)).throttleTimeMs()).isZero();
  }

  @Test
  void rejectsStaleEpoch() throws IOException {
    byte[] batch = encodeValue(0, "value");
    assertThat(getError(editBatch(batch, buffer -> buffer.putShort(51, (short) 1))))
        .isEqualTo(Errors.NONE);
    assertThat(getError(batch)).isEqualTo(Errors.INVALID_PRODUCER_EPOCH);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 7, 9, 10, 11})
  void redirectsWithHintInVersionsThatCarryIt(int version) throws IOException {
    client.call(
        new ApiVersionsRequestData().setClientSoftwareName("test"),
        3,
        ApiVersionsResponseData.class);
    cluster.updatePartition(0, partition -> partition.resumeOn(1));
    var response =
        client.call(
            createProduceRequest(0, encodeValue(0, "value")), version, ProduceResponseData.class);
    assertThat(getOnlyPartition(response).errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    if (version >= 10) {
      assertThat(getOnlyPartition(response).currentLeader().leaderEpoch()).isEqualTo(1);
      assertThat(response.nodeEndpoints().find(1).port()).isEqualTo(cluster.getPort(1));
    }
  }

  @Test
  void forwardsRedirectedBatchAheadOfItsRetry() throws IOException {
    cluster.updatePartition(0, partition -> partition.resumeOn(1));
    byte[] batch = encodeValue(0, "value");
    assertThat(getError(batch)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(cluster.getValues(0)).containsExactly("value");

    cluster.updatePartition(0, partition -> partition.resumeOn(0));
    assertThat(getError(batch)).isEqualTo(Errors.NONE);
    assertThat(cluster.getValues(0)).containsExactly("value");
  }

  @Test
  void respondsWithoutHintIfNoNewLeaderAppears() throws IOException {
    cluster.updatePartition(0, FakePartition::pause);
    var partition = getOnlyPartition(produceBatch(0, encodeValue(0, "value")));
    assertThat(partition.errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(partition.currentLeader().leaderId()).isEqualTo(-1);
  }

  @Test
  void waitsForNoOtherLeaderWhileThePartitionRecoversHere() throws IOException {
    cluster.updatePartition(
        0,
        partition -> {
          partition.pause();
          partition.isRecovering = true;
          partition.leaderLookupCount = 0;
        });
    assertThat(getError(encodeValue(0, "value"))).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    int lookupCount = cluster.queryPartition(0, partition -> partition.leaderLookupCount);
    assertThat(lookupCount).isZero();
  }

  @Test
  void rejectsMalformedBatches() throws IOException {
    byte[] valid = encodeValue(0, "value");
    byte[] corrupt = valid.clone();
    corrupt[corrupt.length - 2]++;
    assertThat(getError(corrupt)).isEqualTo(Errors.CORRUPT_MESSAGE);
    assertThat(getError(new byte[0])).isEqualTo(Errors.INVALID_RECORD);
    assertThat(getError(Arrays.copyOf(valid, valid.length + 1))).isEqualTo(Errors.INVALID_RECORD);
    assertThat(getError(editBatch(valid, buffer -> buffer.put(16, (byte) 1))))
        .isEqualTo(Errors.INVALID_RECORD);
    assertThat(getError(editBatch(valid, buffer -> buffer.putShort(21, (short) 7))))
        .isEqualTo(Errors.INVALID_RECORD);
    assertThat(getOnlyPartition(produceBatch(FakeCluster.PARTITION_COUNT, valid)).errorCode())
        .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
    assertThat(getError(valid)).isEqualTo(Errors.NONE);
    assertThat(cluster.getValues(0)).containsExactly("value");
  }

  @Test
  void rejectsInvalidHeaderPermanentlyOnSecondAttempt() throws IOException {
    List<Consumer<ByteBuffer>> edits =
        List.of(
            buffer -> buffer.putInt(DefaultRecordBatch.RECORDS_COUNT_OFFSET, 2),
            buffer -> buffer.putShort(21, (short) 0x10), // The transactional flag.
            buffer -> buffer.putInt(53, -1)); // The base sequence.
    for (Consumer<ByteBuffer> edit : edits) {
      byte[] batch = editBatch(encodeValue(0, "value"), edit);
      assertThat(getError(batch)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
      assertThat(getError(batch)).isEqualTo(Errors.INVALID_RECORD);
    }
    assertThat(cluster.getValues(0)).isEmpty();
  }

  @Test
  void rejectsMalformedRecordsBeforeLoggingThemAndAcceptsNoLaterBatch() throws IOException {
    byte[] malformed =
        editBatch(encodeValue(0, "value"), buffer -> buffer.put(BatchHeader.SIZE_BYTES, (byte) 2));

    assertThat(getError(malformed)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(getError(encodeValue(1, "next"))).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    var rejection = getOnlyPartition(produceBatch(0, malformed));

    assertThat(rejection.errorCode()).isEqualTo(Errors.INVALID_RECORD.code());
    assertThat(rejection.errorMessage()).contains("a record declares length 1");
    assertThat(cluster.getValues(0)).isEmpty();
  }

  @Test
  void storesRequestsWithoutAcknowledgementsThatOutliveTheirConnection() throws IOException {
    cluster.updatePartition(0, FakePartition::pause);
    List<String> values =
        IntStream.range(0, Limits.MAX_ONE_WAY_REQUESTS_PER_CONNECTION + 100)
            .mapToObj(String::valueOf)
            .toList();
    for (String value : values) {
      sendWithoutAcknowledgement(0, value);
    }
    client.close();
    cluster.migratePartition(0, Duration.ofMillis(300));

    await().untilAsserted(() -> assertThat(cluster.getValues(0)).isEqualTo(values));
    assertThat(cluster.getDiscardedCount()).isZero();
  }

  @Test
  void delaysAShutdownUntilRecordsWithoutAcknowledgementsAreStored() throws IOException {
    cluster.updatePartition(0, FakePartition::pause);
    sendWithoutAcknowledgement(0, "waiting");
    sendWithoutAcknowledgement(1, "marker");
    client.close();
    await().until(() -> !cluster.getValues(1).isEmpty());

    var shutdown = cluster.awaitOneWayRequests(0);
    assertThat(cluster.getValues(0)).isEmpty();
    assertThat(shutdown).isNotDone();
    cluster.updatePartition(0, partition -> partition.resumeOn(1));
    assertThat(shutdown).succeedsWithin(Duration.ofMinutes(1));
    assertThat(cluster.getValues(0)).containsExactly("waiting");
  }

  @Test
  @ExpectedToFail(
      value = "A record with acks=0 is only in the worker's memory until its partition accepts it",
      withExceptions = AssertionError.class)
  void storesOrCountsARecordWithoutAcknowledgementAfterACrash() throws IOException {
    cluster.updatePartition(0, FakePartition::pause);
    sendWithoutAcknowledgement(0, "waiting");
    sendWithoutAcknowledgement(1, "marker");
    await().until(() -> !cluster.getValues(1).isEmpty());

    cluster.crashWorker(0);
    cluster.updatePartition(0, partition -> partition.resumeOn(0));
    client.close();
    connectClient();
    produceBatch(0, encodeValue(0, "later"));

    assertThat(cluster.getValues(0).size() + cluster.getDiscardedCount()).isEqualTo(2);
  }

  @Test
  @ExpectedToFail(
      value = "A producer that gave up a batch has the same gap as one that outlived a restore",
      withExceptions = AssertionError.class)
  void failsNoBatchAfterOneThatItsProducerGaveUpInARestoredCluster() throws IOException {
    cluster.updatePartition(0, partition -> partition.isRestored = true);

    assertThat(retryAfterGapAsJavaClient()).contains(Errors.UNKNOWN_PRODUCER_ID);
  }

  @Test
  void failsABatchAfterAGapIfItsProducerDoesNotRenumber() throws IOException {
    assertThat(retryAfterGapAsJavaClient())
        .startsWith(Errors.NOT_ENOUGH_REPLICAS, Errors.UNKNOWN_PRODUCER_ID)
        .containsOnlyOnce(Errors.UNKNOWN_PRODUCER_ID)
        .endsWith(Errors.UNKNOWN_SERVER_ERROR);
  }

  @Test
  void countsDiscardedRecordsWithoutAcknowledgements() throws IOException {
    sendWithoutAcknowledgement(FakeCluster.PARTITION_COUNT, "value");
    await().until(() -> cluster.getDiscardedCount() == 1);
  }

  @Test
  void drainingWorkerDisconnectsProducerWithoutAcknowledgementsAndLosesNothing()
      throws IOException {
    cluster.updatePartition(0, partition -> partition.resumeOn(1));
    cluster.startDrain(0);
    sendWithoutAcknowledgement(0, "first");
    client.assertDisconnected();
    sendWithoutAcknowledgement(0, "second");
    await()
        .untilAsserted(() -> assertThat(cluster.getValues(0)).containsExactly("first", "second"));
  }

  @Test
  void forwardsForKafkaJsUntilTheWorkerDrains() throws IOException {
    cluster.migratePartition(0, Duration.ofMillis(200));
    var response =
        client.call(createProduceRequest(0, encodeValue(0, "first")), 7, ProduceResponseData.class);
    assertThat(getOnlyPartition(response).errorCode()).isZero();

    cluster.startDrain(0);
    response =
        client.call(
            createProduceRequest(0, encodeValue(1, "second")), 7, ProduceResponseData.class);
    assertThat(getOnlyPartition(response).errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(cluster.getValues(0)).containsExactly("first");
  }

  @Test
  void rejectsWholeKafkaJsRequestWithKeylessRecord() throws IOException {
    assertThat(produceAsKafkaJs(encodeKeyedValue("rejected"), encodeValue(0, "keyless")))
        .containsExactly(Errors.POLICY_VIOLATION, Errors.POLICY_VIOLATION);
    assertThat(produceAsKafkaJs(encodeKeyedValue("next"))).containsExactly(Errors.NONE);
    assertThat(cluster.getValues(0)).containsExactly("next");
    assertThat(cluster.getValues(1)).isEmpty();
  }

  @Test
  void acceptsKeylessKafkaJsRecordIfTheTopicAllowsDuplicates() throws IOException {
    var change = new CatalogChange.ConfigureTopic(FakeCluster.INPUT, true, null, null, null);
    cluster.updateCatalog(catalog -> catalog.changeCatalog(change).join());
    assertThat(produceAsKafkaJs(encodeValue(0, "keyless"))).containsExactly(Errors.NONE);
    assertThat(cluster.getValues(0)).containsExactly("keyless");
  }

  @Test
  void makesEachConnectionWithoutAProducerIdASender() throws IOException {
    var change = new CatalogChange.ConfigureTopic(FakeCluster.INPUT, true, null, null, null);
    cluster.updateCatalog(catalog -> catalog.changeCatalog(change).join());
    byte[] batch =
        Utils.toArray(
            MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(0, new byte[1])).buffer());

    try (var other = new RawClient(cluster.getPort(0))) {
      for (RawClient sender : List.of(client, other, client)) {
        sender.call(createProduceRequest(0, batch), 11, ProduceResponseData.class);
      }
    }

    List<Long> senderIds = cluster.queryPartition(0, FakePartition::getSenderIds);
    assertThat(senderIds.get(0)).isEqualTo(senderIds.get(2)).isNotEqualTo(senderIds.get(1));
  }

  private List<Errors> retryAfterGapAsJavaClient() throws IOException {
    client.call(
        new ApiVersionsRequestData().setClientSoftwareName("apache-kafka-java"),
        3,
        ApiVersionsResponseData.class);
    produceBatch(0, encodeValue(0, "first"));
    var errors = new ArrayList<Errors>();
    for (int attempt = 0; attempt < 10; attempt++) {
      errors.add(getError(encodeValue(2, "after the gap")));
    }
    return errors;
  }

  /** Sends {@code batches[i]} to partition i, with leader epoch 0, in one request of version 7. */
  private List<Errors> produceAsKafkaJs(byte[]... batches) throws IOException {
    var topic = new TopicProduceData().setName(FakeCluster.INPUT);
    for (int index = 0; index < batches.length; index++) {
      var records = MemoryRecords.readableRecords(ByteBuffer.wrap(batches[index]).putInt(12, 0));
      topic.partitionData().add(new PartitionProduceData().setIndex(index).setRecords(records));
    }
    var request = new ProduceRequestData().setAcks((short) -1);
    request.topicData().add(topic);
    return client.call(request, 7, ProduceResponseData.class).responses().stream()
        .flatMap(response -> response.partitionResponses().stream())
        .map(partition -> Errors.forCode(partition.errorCode()))
        .toList();
  }

  private static byte[] encodeKeyedValue(String value) {
    byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
    return encodeBatch(CompressionType.NONE, 0, new SimpleRecord(0, bytes, bytes));
  }

  private void sendWithoutAcknowledgement(int partition, String value) throws IOException {
    byte[] anonymous = editBatch(encodeValue(0, value), buffer -> buffer.putLong(43, -1));
    client.sendRequest(createProduceRequest(partition, anonymous).setAcks((short) 0), 11);
  }

  private ProduceResponseData produceBatch(int partition, byte[] batch) throws IOException {
    return client.call(createProduceRequest(partition, batch), 11, ProduceResponseData.class);
  }

  private Errors getError(byte[] batch) throws IOException {
    return Errors.forCode(getOnlyPartition(produceBatch(0, batch)).errorCode());
  }
}
