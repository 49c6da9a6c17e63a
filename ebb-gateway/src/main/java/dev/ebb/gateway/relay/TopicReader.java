package dev.ebb.gateway.relay;

import dev.ebb.api.Message;
import dev.ebb.gateway.batch.BatchEncoder;
import dev.ebb.gateway.relay.RelayMessage.Body;
import dev.ebb.worker.topic.FetchResult;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** Reads all partitions of an output topic, a few megabytes at a time. */
public final class TopicReader {
  /** As an offset, stands for a partition's end until that is known. */
  public static final long LATEST_OFFSET = -1;

  /** As an offset, stands for a partition's first record until that is known. */
  public static final long EARLIEST_OFFSET = -2;

  private static final int MAX_PAGE_BYTES = 4 << 20;
  private static final int MAX_PARALLEL_FETCHES = 32;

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
      List<Long> nextOffsets,
      boolean isAtEnd,
      boolean hasSkippedRecords) {}

  private final List<TopicRecord> records = new ArrayList<>();
  private final List<Long> offsets;
  private long sizeBytes;
  private int finishedCount;
  private boolean hasSkippedRecords;

  private TopicReader(List<Long> offsets) {
    this.offsets = new ArrayList<>(offsets);
  }

  /**
   * Reads from {@code offsets}, of which there is one for each partition. It skips unavailable
   * ones.
   */
  public static Page readPage(TopicClient client, RelayMessage.Topic topic, List<Long> offsets) {
    var reader = new TopicReader(offsets);
    // A random start keeps busy partitions from filling every page.
    int start = ThreadLocalRandom.current().nextInt(offsets.size());
    for (int count = 0; count < offsets.size() && reader.sizeBytes < MAX_PAGE_BYTES; ) {
      var answers = new LinkedHashMap<Integer, CompletableFuture<Body>>();
      for (; count < offsets.size() && answers.size() < MAX_PARALLEL_FETCHES; count++) {
        int partition = (start + count) % offsets.size();
        long offset = offsets.get(partition);
        Body request =
            offset == LATEST_OFFSET
                ? new RelayMessage.FindOffset(topic.getName(), partition, Long.MAX_VALUE)
                : new RelayMessage.Fetch(
                    topic.getName(),
                    partition,
                    Math.max(0, offset),
                    MAX_PAGE_BYTES / MAX_PARALLEL_FETCHES);
        answers.put(partition, client.send(topic, partition, request));
      }
      answers.forEach((partition, answer) -> reader.addAnswer(partition, answer.join()));
    }
    return new Page(
        reader.records,
        reader.offsets,
        reader.finishedCount == offsets.size(),
        reader.hasSkippedRecords);
  }

  private void addAnswer(int partition, Body answer) {
    if (!(answer instanceof RelayMessage.Fetched(FetchResult.Records fetched))) {
      return;
    }
    hasSkippedRecords |=
        offsets.get(partition) >= 0 && offsets.get(partition) < fetched.startOffset();
    long offset = fetched.baseOffset();
    for (Message message : fetched.messages()) {
      records.add(new TopicRecord(partition, offset++, message));
      sizeBytes += BatchEncoder.estimateSize(message);
    }
    offsets.set(partition, offset);
    finishedCount += offset >= fetched.endOffset() ? 1 : 0;
  }
}
