package dev.ebb.connectors.source;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetCommitResponse;

/**
 * One broker with one topic. A record's value is a text, and its timestamp is 1000 times its
 * offset.
 */
final class FakeBroker implements Brokers {
  static final String TOPIC = "in";
  static final Uuid TOPIC_ID = new Uuid(1, 2);
  private static final Node NODE = new Node(1, "127.0.0.1", 1);
  private static final long PRODUCER_ID = 7;

  /** One partition's log. */
  static final class Log {
    final List<MemoryRecords> batches = new ArrayList<>();
    final List<AbortedTransaction> aborted = new ArrayList<>();
    long startOffset;
    long endOffset;
    int leaderEpoch;

    MemoryRecords appendBatch(String... values) {
      return addBatch(
          MemoryRecords.withRecords(
              endOffset, Compression.lz4().build(), leaderEpoch, createRecords(values)));
    }

    void appendTransaction(ControlRecordType outcome, String... values) {
      if (outcome == ControlRecordType.ABORT) {
        aborted.add(new AbortedTransaction().setProducerId(PRODUCER_ID).setFirstOffset(endOffset));
      }
      addBatch(
          MemoryRecords.withTransactionalRecords(
              endOffset,
              Compression.NONE,
              PRODUCER_ID,
              (short) 0,
              0,
              leaderEpoch,
              createRecords(values)));
      addBatch(
          MemoryRecords.withEndTransactionMarker(
              endOffset,
              1000 * endOffset,
              leaderEpoch,
              PRODUCER_ID,
              (short) 0,
              new EndTransactionMarker(outcome, 0)));
    }

    MemoryRecords addBatch(MemoryRecords batch) {
      batches.add(batch);
      endOffset = batch.firstBatch().nextOffset();
      return batch;
    }

    void truncateTo(long offset) {
      batches.removeIf(batch -> batch.firstBatch().baseOffset() >= offset);
      endOffset = offset;
    }

    private SimpleRecord[] createRecords(String... values) {
      return IntStream.range(0, values.length)
          .mapToObj(
              index ->
                  new SimpleRecord(
                      1000 * (endOffset + index), values[index].getBytes(StandardCharsets.UTF_8)))
          .toArray(SimpleRecord[]::new);
    }

    private FetchResponseData.PartitionData read(FetchRequestData.FetchPartition request) {
      var result =
          new FetchResponseData.PartitionData()
              .setPartitionIndex(request.partition())
              .setHighWatermark(endOffset)
              .setLastStableOffset(endOffset);
      long epochEndOffset =
          batches.stream()
              .map(MemoryRecords::firstBatch)
              .filter(batch -> batch.partitionLeaderEpoch() > request.lastFetchedEpoch())
              .mapToLong(RecordBatch::baseOffset)
              .findFirst()
              .orElse(endOffset);
      if (request.lastFetchedEpoch() >= 0 && epochEndOffset < request.fetchOffset()) {
        return result.setDivergingEpoch(
            new FetchResponseData.EpochEndOffset()
                .setEpoch(request.lastFetchedEpoch())
                .setEndOffset(epochEndOffset));
      }
      if (request.fetchOffset() < startOffset || request.fetchOffset() > endOffset) {
        return result.setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code());
      }
      List<MemoryRecords> selected =
          batches.stream()
              .filter(batch -> batch.firstBatch().lastOffset() >= request.fetchOffset())
              .toList();
      ByteBuffer content =
          ByteBuffer.allocate(selected.stream().mapToInt(MemoryRecords::sizeInBytes).sum());
      selected.forEach(batch -> content.put(batch.buffer()));
      // Like Kafka, it cuts the last batch off at the limit.
      int firstBytes = selected.isEmpty() ? 0 : selected.getFirst().sizeInBytes();
      content
          .flip()
          .limit(Math.min(content.limit(), Math.max(firstBytes, request.partitionMaxBytes())));
      return result
          .setRecords(MemoryRecords.readableRecords(content))
          .setAbortedTransactions(aborted);
    }
  }

  final List<Log> logs = new ArrayList<>(List.of(new Log(), new Log()));
  final Map<Integer, Long> committedOffsets = new HashMap<>();
  String clusterId = "cluster";
  Uuid topicId = TOPIC_ID;
  long connectionCount;
  boolean isDown;
  int leaderlessPartition = -1;

  /** The partitions that the client's metadata has. */
  private int knownPartitionCount = logs.size();

  @Override
  public Topic getTopic() {
    Map<Integer, Leader> leaders =
        IntStream.range(0, knownPartitionCount)
            .filter(index -> index != leaderlessPartition)
            .boxed()
            .collect(Collectors.toMap(index -> index, _ -> new Leader(NODE, Optional.empty())));
    return new Topic(Errors.NONE, clusterId, topicId, knownPartitionCount, leaders, List.of(NODE));
  }

  @Override
  public Exception getMetadataFailure() {
    return null;
  }

  @Override
  public void requestMetadata() {
    knownPartitionCount = logs.size();
  }

  @Override
  public CompletableFuture<Reply> sendRequest(Node node, AbstractRequest.Builder<?> builder) {
    if (isDown) {
      return CompletableFuture.failedFuture(new IOException("cannot reach the broker"));
    }
    AbstractRequest request = builder.build();
    AbstractResponse response =
        switch (request) {
          case FetchRequest fetch -> answerFetch(fetch.data());
          case ListOffsetsRequest list -> answerListOffsets(list);
          case OffsetCommitRequest commit -> {
            commit
                .offsets()
                .forEach(
                    (partition, offset) -> committedOffsets.put(partition.partition(), offset));
            yield new OffsetCommitResponse(new OffsetCommitResponseData());
          }
          default -> FindCoordinatorResponse.prepareResponse(Errors.NONE, "group", NODE);
        };
    return CompletableFuture.completedFuture(
        new Reply(response, request.version(), connectionCount));
  }

  @Override
  public void close() {}

  private FetchResponse answerFetch(FetchRequestData request) {
    List<FetchResponseData.PartitionData> partitions =
        request.topics().getFirst().partitions().stream()
            .map(
                each ->
                    each.partition() < logs.size()
                        ? logs.get(each.partition()).read(each)
                        : FetchResponse.partitionResponse(
                            each.partition(), Errors.UNKNOWN_TOPIC_OR_PARTITION))
            .map(each -> each.setRecords(FetchResponse.recordsOrFail(each)))
            .toList();
    return FetchResponse.of(
        new FetchResponseData()
            .setResponses(
                List.of(
                    new FetchResponseData.FetchableTopicResponse()
                        .setTopic(TOPIC)
                        .setTopicId(topicId)
                        .setPartitions(partitions))));
  }

  private ListOffsetsResponse answerListOffsets(ListOffsetsRequest request) {
    var topic = new ListOffsetsResponseData.ListOffsetsTopicResponse();
    for (var query : request.topics().getFirst().partitions()) {
      Log log = logs.get(query.partitionIndex());
      topic
          .partitions()
          .add(
              new ListOffsetsResponseData.ListOffsetsPartitionResponse()
                  .setPartitionIndex(query.partitionIndex())
                  .setOffset(
                      query.timestamp() == ListOffsetsRequest.EARLIEST_TIMESTAMP
                          ? log.startOffset
                          : log.endOffset));
    }
    return new ListOffsetsResponse(new ListOffsetsResponseData().setTopics(List.of(topic)));
  }
}
