package dev.ebb.gateway.rpc;

import dev.ebb.api.Message;
import dev.ebb.gateway.batch.BatchEncoder;
import dev.ebb.gateway.rpc.RpcException.Kind;
import dev.ebb.gateway.rpc.RpcMessage.Body;
import dev.ebb.worker.topic.FetchResult;
import dev.ebb.worker.topic.OutputReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads one page of an output topic. It asks all partitions for their ends at once, but fetches
 * from one at a time, since any answer may hold a record of the largest size.
 */
public final class TopicReader {
  /** As a requested offset, stands for a partition's end. */
  public static final long LATEST_OFFSET = -1;

  /** As an offset, stands for a partition's first record until that is known. */
  public static final long EARLIEST_OFFSET = -2;

  /** Only a page of one record is larger. */
  static final int MAX_PAGE_BYTES = 4 << 20;

  /** What a record or a header adds to a response, beyond its content. */
  private static final int OVERHEAD_BYTES = 64;

  private static final Duration MAX_FETCH_TIME = Duration.ofSeconds(1);

  public record TopicRecord(int partition, long offset, Message message) {}

  /**
   * The result of one read.
   *
   * @param nextOffsets by partition
   * @param isAtEnd whether every partition was read to its end
   * @param hasSkippedRecords whether retention had deleted records at a requested offset
   */
  public record Page(
      List<TopicRecord> records,
      long sizeBytes,
      List<Long> nextOffsets,
      boolean isAtEnd,
      boolean hasSkippedRecords) {}

  private final TopicClient client;
  private final List<TopicRecord> records = new ArrayList<>();
  private final List<Long> offsets;

  /** By partition, for those that have answered. */
  private final Map<Integer, Long> endOffsets = new HashMap<>();

  private RpcMessage.Topic topic;
  private long sizeBytes;
  private boolean hasSkippedRecords;

  /** Prepares a read from {@code offsets}, of which there is one for each partition. */
  public TopicReader(TopicClient client, RpcMessage.Topic topic, List<Long> offsets) {
    this.client = client;
    this.topic = topic;
    this.offsets = new ArrayList<>(offsets);
  }

  /**
   * Reads the partitions that are available. It throws rather than leave a {@link #LATEST_OFFSET}
   * to a later read, which would find a later end.
   */
  public Page readPage() {
    findEndOffsets();
    endOffsets.forEach(this::requireExistingOffset);
    // A random start keeps busy partitions from filling every page.
    int start = ThreadLocalRandom.current().nextInt(offsets.size());
    long deadlineNanos = client.getNanoTime() + MAX_FETCH_TIME.toNanos();
    for (int count = 0; count < offsets.size(); count++) {
      if (!tryReadPartition((start + count) % offsets.size())
          || client.getNanoTime() - deadlineNanos > 0) {
        break;
      }
    }
    boolean isAtEnd =
        IntStream.range(0, offsets.size())
            .allMatch(each -> offsets.get(each) >= endOffsets.getOrDefault(each, Long.MAX_VALUE));
    return new Page(records, sizeBytes, offsets, isAtEnd, hasSkippedRecords);
  }

  /** Returns the offset of each partition's oldest record. */
  public static List<Long> listStartOffsets(TopicClient client, RpcMessage.Topic topic) {
    var reader =
        new TopicReader(
            client, topic, Collections.nCopies(topic.partitions().size(), EARLIEST_OFFSET));
    reader.queryPartitions();
    if (reader.offsets.contains(EARLIEST_OFFSET)) {
      client.prepareRetry();
      throw new RpcException(
          Kind.UNAVAILABLE,
          "partition %d is moving or recovering"
              .formatted(reader.offsets.indexOf(EARLIEST_OFFSET)));
    }
    return reader.offsets;
  }

  /** Returns the last record of up to {@code maxCount} available partitions that have one. */
  public static List<Message> sampleLastRecords(
      TopicClient client, RpcMessage.Topic topic, int maxCount) {
    var reader =
        new TopicReader(
            client, topic, Collections.nCopies(topic.partitions().size(), EARLIEST_OFFSET));
    reader.queryPartitions();
    return reader.endOffsets.entrySet().stream()
        .filter(end -> end.getValue() > reader.offsets.get(end.getKey()))
        .limit(maxCount)
        .map(
            end ->
                new RpcMessage.Fetch(
                    topic.getName(), end.getKey(), end.getValue() - 1, OutputReader.SAMPLE_BYTES))
        .map(request -> client.send(topic, request.partition(), request).join())
        .flatMap(
            answer ->
                answer instanceof RpcMessage.Fetched(FetchResult.Records fetched)
                    ? fetched.messages().stream()
                    : Stream.empty())
        .toList();
  }

  private void findEndOffsets() {
    long deadlineNanos = client.getNanoTime() + TopicClient.RETRY_TIMEOUT.toNanos();
    for (queryPartitions(); offsets.contains(LATEST_OFFSET); queryPartitions()) {
      if (client.getNanoTime() - deadlineNanos > 0) {
        throw new RpcException(
            Kind.UNAVAILABLE,
            "partition %d is moving or recovering, so its end is unknown: repeat the request"
                .formatted(offsets.indexOf(LATEST_OFFSET)));
      }
      client.prepareRetry();
      topic = client.getTopic(topic.getName());
    }
  }

  private void queryPartitions() {
    var answers = new HashMap<Integer, CompletableFuture<Body>>();
    for (int partition = 0;
        partition < Math.min(offsets.size(), topic.partitions().size());
        partition++) {
      if (!endOffsets.containsKey(partition)) {
        var request = new RpcMessage.FindOffset(topic.getName(), partition, Long.MAX_VALUE);
        answers.put(partition, client.send(topic, partition, request));
      }
    }
    answers.forEach(
        (partition, answer) -> {
          if (answer.join() instanceof RpcMessage.Fetched(FetchResult.Records bounds)) {
            endOffsets.put(partition, bounds.endOffset());
            if (offsets.get(partition) == LATEST_OFFSET) {
              offsets.set(partition, bounds.endOffset());
            } else if (offsets.get(partition) <= 0) { // A fetch must validate any other offset.
              skipDeletedRecords(partition, bounds);
            }
          }
        });
  }

  private void requireExistingOffset(int partition, long endOffset) {
    // An offset after the last record may also be in a gap.
    if (offsets.get(partition) > endOffset
        && fetchRecords(partition, 1) instanceof RpcMessage.BeyondEnd) {
      throw new RpcException(
          Kind.CONFLICT,
          ("offset %d is beyond the end %d of partition %d, as after a restore: read from the"
                  + " beginning or the end")
              .formatted(offsets.get(partition), endOffset, partition));
    }
  }

  /** Returns false if the page is full. */
  private boolean tryReadPartition(int partition) {
    long offset = offsets.get(partition);
    if (offset >= endOffsets.getOrDefault(partition, Long.MIN_VALUE)) {
      return true;
    }
    if (!(fetchRecords(partition, (int) (MAX_PAGE_BYTES - sizeBytes))
        instanceof RpcMessage.Fetched(FetchResult.Records fetched))) {
      return true;
    }
    skipDeletedRecords(partition, fetched);
    endOffsets.put(partition, fetched.endOffset());
    offset = fetched.baseOffset();
    offsets.set(partition, offset);
    for (Message message : fetched.messages()) {
      long messageBytes =
          BatchEncoder.estimateSize(message) + OVERHEAD_BYTES * (1L + message.headers().size());
      if (sizeBytes + messageBytes > MAX_PAGE_BYTES && !records.isEmpty()) {
        return false;
      }
      records.add(new TopicRecord(partition, offset, message));
      sizeBytes += messageBytes;
      offsets.set(partition, ++offset);
    }
    return sizeBytes < MAX_PAGE_BYTES;
  }

  private Body fetchRecords(int partition, int maxBytes) {
    long offset = offsets.get(partition);
    var request = new RpcMessage.Fetch(topic.getName(), partition, offset, maxBytes);
    Body answer = client.send(topic, partition, request).join();
    if (answer instanceof RpcMessage.ForeignOffset) {
      throw new RpcException(
          Kind.CONFLICT,
          ("offset %d of partition %d is from before a restore with another shard count: read from"
                  + " the beginning or the end")
              .formatted(offset, partition));
    }
    return answer;
  }

  private void skipDeletedRecords(int partition, FetchResult.Records bounds) {
    long offset = offsets.get(partition);
    hasSkippedRecords |= offset >= 0 && offset < bounds.startOffset();
    offsets.set(partition, Math.max(offset, bounds.startOffset()));
  }
}
