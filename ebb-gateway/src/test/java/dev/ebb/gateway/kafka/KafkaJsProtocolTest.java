package dev.ebb.gateway.kafka;

import static dev.ebb.gateway.batch.Batches.editBatch;
import static dev.ebb.gateway.batch.Batches.encodeBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.gateway.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Sends what KafkaJS does. A response that a test takes for lost leaves the sequence unchanged. */
class KafkaJsProtocolTest {
  private static final Errors RETRIABLE = Errors.NOT_ENOUGH_REPLICAS;

  @RegisterExtension final FakeCluster cluster = new FakeCluster(3, FakeCluster.PARTITION_COUNT);
  @AutoClose private RawClient client;

  @BeforeEach
  void connectClient() throws IOException {
    client = new RawClient(cluster.getPort(0));
  }

  @Test
  void keepsTheLeaderIdWhenAnotherWorkerTakesOver() throws IOException {
    for (int drainCount = 0; drainCount < 3; drainCount++) {
      var topic = new MetadataRequestTopic().setName(FakeCluster.INPUT);
      var request = new MetadataRequestData().setTopics(List.of(topic));
      var response = client.call(request, 6, MetadataResponseData.class);

      assertThat(response.topics().find(FakeCluster.INPUT).partitions())
          .extracting(MetadataResponsePartition::leaderId)
          .containsOnly(1);
      assertThat(List.copyOf(response.brokers()).getLast().nodeId()).isOne();
      assertThat(response.brokers().findAll(response.brokers().find(1))).hasSize(1);
      int port = response.brokers().find(1).port();
      int node = IntStream.range(0, 3).filter(id -> cluster.getPort(id) == port).sum();
      assertThat(node == 1).isEqualTo(drainCount == 0);
      assertThat(response.controllerId()).isNotEqualTo(1);
      cluster.startDrain(node);
    }
  }

  @Test
  void failsARequestFromWhichTheClientHasDroppedAllTopics() throws IOException {
    var request = new ProduceRequestData().setAcks((short) -1);

    assertThat(client.call(request, 7, ProduceResponseData.class).responses())
        .flatMap(ProduceResponseData.TopicProduceResponse::partitionResponses)
        .map(partition -> Errors.forCode(partition.errorCode()))
        .containsExactly(Errors.UNKNOWN_SERVER_ERROR);
  }

  @Test
  void delaysOtherSendsUntilTheStoredOneIsRetried() throws IOException {
    produceBatches(createBatch(0, 0, "lost response"));

    assertThat(produceBatches(createBatch(0, 0, "other"))).containsOnly(RETRIABLE);
    assertThat(produceBatches(createBatch(0, 0, "lost response"))).containsOnly(Errors.NONE);
    assertThat(produceBatches(createBatch(0, 1, "other"))).containsOnly(Errors.NONE);
    assertThat(cluster.getValues(0)).containsExactly("lost response", "other");
  }

  @Test
  void storesNoPartOfASendThatMustWait() throws IOException {
    produceBatches(createBatch(0, 0, "a0")); // The worker failed before it wrote a1.

    assertThat(produceBatches(createBatch(0, 0, "b0"), createBatch(1, 0, "b1")))
        .containsOnly(RETRIABLE);
    assertThat(produceBatches(createBatch(0, 0, "a0"), createBatch(1, 0, "a1")))
        .containsOnly(Errors.NONE);
    assertThat(produceBatches(createBatch(0, 1, "b0"), createBatch(1, 1, "b1")))
        .containsOnly(Errors.NONE);
    assertThat(cluster.getValues(0)).containsExactly("a0", "b0");
    assertThat(cluster.getValues(1)).containsExactly("a1", "b1");
  }

  @Test
  void storesEachOfManyEqualSends() throws IOException {
    for (int sequence = 0; sequence < 10; sequence++) {
      assertThat(produceBatches(createBatch(0, sequence, "equal"))).containsOnly(Errors.NONE);
    }
    assertThat(cluster.getValues(0)).hasSize(10);
  }

  @Test
  void acknowledgesNoUnlistedBatchAsADuplicate() throws IOException {
    for (int sequence = 0; sequence < 10; sequence++) {
      produceBatches(createBatch(0, sequence, "value" + sequence));
    }
    assertThat(produceBatches(createBatch(0, 1, "new"))).containsOnly(Errors.UNKNOWN_SERVER_ERROR);
  }

  @Test
  void recognizesARetryInWhichOnlySomeTimestampsAreRenewed() throws IOException {
    var dated = createRecord(0, 1000, "a");
    produceBatches(createBatch(0, 0, dated, createRecord(0, 2000, "b")));

    await()
        .until(
            () -> {
              var renewed = createRecord(0, System.currentTimeMillis(), "b");
              return produceBatches(createBatch(0, 0, dated, renewed)).equals(List.of(Errors.NONE));
            });
    assertThat(cluster.getValues(0)).containsExactly("a", "b");
  }

  @Test
  void takesNoSendWithOtherFixedTimestampsForARetry() throws IOException {
    produceBatches(createBatch(0, 0, createRecord(0, 1000, "equal")));

    assertThat(produceBatches(createBatch(0, 0, createRecord(0, 2000, "equal"))))
        .containsOnly(RETRIABLE);
    assertThat(produceBatches(createBatch(0, 0, createRecord(0, 1000, "equal"))))
        .containsOnly(Errors.NONE);
  }

  @Test
  void rejectsAnOversizedBatchAtOnce() throws IOException {
    assertThat(produceBatches(createBatch(0, 0, "x".repeat(Limits.MAX_BATCH_BYTES))))
        .containsOnly(Errors.RECORD_LIST_TOO_LARGE);
    assertThat(produceBatches(createBatch(0, 0, "small"))).containsOnly(Errors.NONE);
  }

  @Test
  void continuesOnAnAtLeastOnceTopicAfterARetryHasGoneElsewhere() throws IOException {
    var change = new CatalogChange.ConfigureTopic(FakeCluster.INPUT, true, null, null, null);
    cluster.updateCatalog(catalog -> catalog.changeCatalog(change).join());
    produceBatches(createBatch(0, 0, "lost response"));

    var keyless = new SimpleRecord(0, new byte[] {'a'});
    assertThat(produceBatches(createBatch(0, 0, keyless, keyless))).containsOnly(Errors.NONE);
    assertThat(produceBatches(createBatch(0, 2, keyless))).containsOnly(Errors.NONE);
    assertThat(cluster.getValues(0)).containsExactly("lost response", "a", "a", "a");
  }

  @Test
  @ExpectedToFail(
      value = "A send of equal records has the same bytes as a retry of the failed send",
      withExceptions = AssertionError.class)
  void storesAnEqualSendAfterAFailedOneThatWasStored() throws IOException {
    produceBatches(createBatch(0, 0, "equal")); // The response is lost, and send() fails.
    assertThat(produceBatches(createBatch(0, 0, "equal"))).containsOnly(Errors.NONE);
    assertThat(cluster.getValues(0)).containsExactly("equal", "equal");
  }

  private List<Errors> produceBatches(PartitionProduceData... batches) throws IOException {
    var request = new ProduceRequestData().setAcks((short) -1);
    request
        .topicData()
        .add(new TopicProduceData().setName(FakeCluster.INPUT).setPartitionData(List.of(batches)));
    return client.call(request, 7, ProduceResponseData.class).responses().stream()
        .flatMap(response -> response.partitionResponses().stream())
        .map(partition -> Errors.forCode(partition.errorCode()))
        .toList();
  }

  private static PartitionProduceData createBatch(int partition, int sequence, String value) {
    return createBatch(partition, sequence, createRecord(partition, 0, value));
  }

  private static PartitionProduceData createBatch(
      int partition, int sequence, SimpleRecord... records) {
    byte[] batch =
        editBatch(
            encodeBatch(CompressionType.NONE, sequence, records),
            buffer -> buffer.putInt(12, 0)); // The leader epoch.
    return new PartitionProduceData()
        .setIndex(partition)
        .setRecords(MemoryRecords.readableRecords(ByteBuffer.wrap(batch)));
  }

  /** Returns a record with a key that the default partitioner assigns to {@code partition}. */
  private static SimpleRecord createRecord(int partition, long timestampMs, String value) {
    byte[] key = {0};
    while (Utils.toPositive(Utils.murmur2(key)) % FakeCluster.PARTITION_COUNT != partition) {
      key[0]++;
    }
    return new SimpleRecord(timestampMs, key, value.getBytes(StandardCharsets.UTF_8));
  }
}
