package dev.ebb.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchRequestData.ForgottenTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each fetch may wait longer than the client's socket timeout, so a missed wake-up fails. */
class FetchProtocolTest {
  @RegisterExtension final FakeCluster cluster = new FakeCluster();
  @AutoClose private RawClient client;
  private Uuid topicId;

  @BeforeEach
  void connectClient() throws IOException {
    client = new RawClient(cluster.getPort(0));
    var metadata =
        client.call(new MetadataRequestData().setTopics(null), 12, MetadataResponseData.class);
    topicId = metadata.topics().find(FakeCluster.OUTPUT).topicId();
  }

  @Test
  void marksAnInputAsInternalOnlyInTheListOfAllTopics() throws IOException {
    var byName =
        new MetadataRequestData()
            .setTopics(List.of(new MetadataRequestTopic().setName(FakeCluster.INPUT)));
    var all = new MetadataRequestData().setTopics(null);

    assertThat(
            client
                .call(byName, 12, MetadataResponseData.class)
                .topics()
                .find(FakeCluster.INPUT)
                .isInternal())
        .isFalse();
    assertThat(
            client
                .call(all, 12, MetadataResponseData.class)
                .topics()
                .find(FakeCluster.INPUT)
                .isInternal())
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 11, 12, 13, 16})
  void answersBurstWithOneResponseAndReadsIdlePartitionOnce(int version) throws IOException {
    client.sendRequest(createRequest(0, 2), version);
    waitUntilWatcherCountIs(2, 1);
    cluster.appendValues(2, List.of("a", "b", "c"));
    assertThat(readRecordCounts()).containsExactly(0, 3);
    assertThat(cluster.<Integer>queryPartition(0, partition -> partition.readCount)).isEqualTo(1);

    client.sendRequest(createRequest(0, 1), version);
    waitUntilWatcherCountIs(2, 0);
    cluster.appendValues(1, List.of("d"));
    assertThat(readRecordCounts()).containsExactly(0, 1);
    assertThat(cluster.<Integer>queryPartition(0, partition -> partition.readCount)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 16})
  void sessionListsOnlyChangedPartitions(int version) throws IOException {
    int id =
        client
            .call(
                createRequest(0, 1, 2).setSessionEpoch(0).setMinBytes(0),
                version,
                FetchResponseData.class)
            .sessionId();
    cluster.appendValues(2, List.of("a", "b"));
    client.sendRequest(createRequest().setSessionId(id).setSessionEpoch(1), version);
    assertThat(readRecordCounts()).containsExactly(2);

    // The client has not advanced its offset, so it gets the records again.
    client.sendRequest(createRequest().setSessionId(id).setSessionEpoch(2), version);
    assertThat(readRecordCounts()).containsExactly(2);

    FetchRequestData advanced = createRequest(2).setSessionId(id).setSessionEpoch(3);
    advanced.topics().getFirst().partitions().getFirst().setFetchOffset(2);
    advanced
        .forgottenTopicsData()
        .add(
            new ForgottenTopic()
                .setTopic(FakeCluster.OUTPUT)
                .setTopicId(topicId)
                .setPartitions(List.of(0)));
    client.sendRequest(advanced, version);
    waitUntilWatcherCountIs(0, 0);
    cluster.appendValues(0, List.of("forgotten", "partition"));
    cluster.appendValues(1, List.of("c"));
    assertThat(readRecordCounts()).containsExactly(1);

    assertThat(client.call(advanced, version, FetchResponseData.class).errorCode())
        .isEqualTo(Errors.INVALID_FETCH_SESSION_EPOCH.code());
  }

  @Test
  void sizeLimitStarvesNoPartitionOfASession() throws IOException {
    int id =
        client
            .call(
                createRequest(0, 1).setSessionEpoch(0).setMinBytes(0), 16, FetchResponseData.class)
            .sessionId();
    cluster.appendValues(0, List.of("a"));
    cluster.appendValues(1, List.of("b"));

    var served = new ArrayList<Integer>();
    for (int epoch = 1; epoch <= 2; epoch++) {
      FetchRequestData request =
          createRequest().setSessionId(id).setSessionEpoch(epoch).setMaxBytes(1);
      client.call(request, 16, FetchResponseData.class).responses().getFirst().partitions().stream()
          .filter(partition -> partition.records().sizeInBytes() > 0)
          .forEach(partition -> served.add(partition.partitionIndex()));
    }
    assertThat(served).containsExactly(0, 1);
  }

  @Test
  void waitsForMinBytes() throws IOException {
    cluster.appendValues(1, List.of("small"));
    client.sendRequest(createRequest(1).setMinBytes(1000), 16);
    waitUntilWatcherCountIs(1, 1);
    cluster.appendValues(1, List.of("x".repeat(1000)));
    assertThat(readRecordCounts()).containsExactly(2);
  }

  @Test
  void continuesAfterAGapInTheOffsets() throws IOException {
    cluster.appendValues(0, List.of("a", "b", "c"));
    cluster.updatePartition(0, partition -> partition.gapEndOffset = 2);
    client.sendRequest(createRequest(0), 16);
    FetchResponseData response = client.readResponse(FetchResponseData.class);
    var records = (MemoryRecords) response.responses().getFirst().partitions().getFirst().records();
    assertThat(records.records()).extracting(record -> record.offset()).containsExactly(2L);
  }

  @Test
  void returnsLessThanMinBytesAfterMaxWait() throws IOException {
    cluster.appendValues(0, List.of("small"));
    client.sendRequest(createRequest(0, 1).setMinBytes(1000).setMaxWaitMs(20), 16);
    assertThat(readRecordCounts()).containsExactly(1, 0);
  }

  @Test
  void exceedsSizeLimitsOnlyForFirstRecord() throws IOException {
    cluster.appendValues(0, Collections.nCopies(5, "x".repeat(1000)));
    cluster.appendValues(2, Collections.nCopies(5, "x".repeat(1000)));
    client.sendRequest(createRequest(0, 2).setMaxBytes(10), 16);
    assertThat(readRecordCounts()).containsExactly(1, 0);

    FetchRequestData request = createRequest(0, 2).setMaxBytes(4000);
    request.topics().getFirst().partitions().getFirst().setPartitionMaxBytes(2500);
    client.sendRequest(request, 16);
    assertThat(readRecordCounts()).containsExactly(2, 1);
  }

  @Test
  void holdsFetchUntilNewLeaderIsKnown() throws IOException {
    cluster.updatePartition(0, FakePartition::pause);
    client.sendRequest(createRequest(0), 16);
    await().until(() -> cluster.queryPartition(0, partition -> partition.readCount) > 2);
    cluster.updatePartition(0, partition -> partition.resumeOn(1));
    FetchResponseData response = client.readResponse(FetchResponseData.class);
    PartitionData partition = response.responses().getFirst().partitions().getFirst();
    assertThat(partition.errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(partition.currentLeader().leaderId()).isEqualTo(1);
    assertThat(response.nodeEndpoints().find(1).port()).isEqualTo(cluster.getPort(1));
  }

  @Test
  void endsLongPollWhenWorkerGainsAnotherPartition() throws IOException {
    client.sendRequest(createRequest(0), 16);
    waitUntilWatcherCountIs(0, 1);
    cluster.updatePartition(1, partition -> partition.resumeOn(0));
    assertThat(readRecordCounts()).containsExactly(0);
  }

  @Test
  void endsLongPollWhenAnotherRequestArrives() throws IOException {
    client.sendRequest(createRequest(1), 16);
    client.sendRequest(new ApiVersionsRequestData(), 0);
    assertThat(readRecordCounts()).containsExactly(0);
    client.readResponse(ApiVersionsResponseData.class);
  }

  @Test
  void cancelsWatchesWhenClientDisconnects() throws IOException {
    client.sendRequest(createRequest(0), 16);
    waitUntilWatcherCountIs(0, 1);
    client.close();
    waitUntilWatcherCountIs(0, 0);
  }

  @Test
  void reportsUnknownTopicAndSessionWithoutWaiting() throws IOException {
    topicId = Uuid.ONE_UUID;
    var response = client.call(createRequest(0), 16, FetchResponseData.class);
    assertThat(response.responses().getFirst().partitions().getFirst().errorCode())
        .isEqualTo(Errors.UNKNOWN_TOPIC_ID.code());
    response =
        client.call(
            createRequest(0).setSessionId(3).setSessionEpoch(1), 16, FetchResponseData.class);
    assertThat(response.errorCode()).isEqualTo(Errors.FETCH_SESSION_ID_NOT_FOUND.code());
  }

  private FetchRequestData createRequest(int... partitions) {
    var topic = new FetchTopic().setTopic(FakeCluster.OUTPUT).setTopicId(topicId);
    for (int partition : partitions) {
      topic
          .partitions()
          .add(
              new FetchPartition()
                  .setPartition(partition)
                  .setCurrentLeaderEpoch(0)
                  .setPartitionMaxBytes(1 << 20));
    }
    return new FetchRequestData().setMaxWaitMs(30_000).setMinBytes(1).setTopics(List.of(topic));
  }

  private List<Integer> readRecordCounts() throws IOException {
    var counts = new ArrayList<Integer>();
    for (PartitionData partition :
        client.readResponse(FetchResponseData.class).responses().getFirst().partitions()) {
      assertThat(partition.errorCode()).isZero();
      RecordBatch batch = ((MemoryRecords) partition.records()).firstBatch();
      counts.add(batch == null ? 0 : batch.countOrNull());
    }
    return counts;
  }

  private void waitUntilWatcherCountIs(int index, int expectedCount) {
    await()
        .pollInterval(Duration.ofMillis(5))
        .until(
            () ->
                cluster.queryPartition(index, partition -> partition.watchers.size())
                    == expectedCount);
  }
}
