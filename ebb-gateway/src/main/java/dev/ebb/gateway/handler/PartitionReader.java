package dev.ebb.gateway.handler;

import dev.ebb.api.Message;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.gateway.batch.BatchEncoder;
import dev.ebb.gateway.batch.BatchHeader;
import dev.ebb.worker.topic.FetchResult;
import dev.ebb.worker.topic.OutputReader;
import dev.ebb.worker.topic.TopicService.Leader;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/** Collects the records of one partition for each request of a {@link FetchSession}. */
final class PartitionReader {
  /** What the request should do next about this partition. */
  enum State {
    /** There may be new records. */
    READABLE,
    /** All records have been read, and a watch reports new ones. */
    IDLE,
    /** It is migrating or replaying, and no better leader is known: poll it. */
    UNAVAILABLE,
    /** Waiting cannot add anything: a size limit was reached, or there is an error to report. */
    FINISHED
  }

  private final OutputReader outputs;
  private final TopicDirectory directory;
  private final TopicDescriptor topic;
  private final Consumer<PartitionReader> onChanged;
  private final BooleanSupplier allowsForeignOffsetRetry;
  private FetchPartition request = new FetchPartition();
  private int requestNumber;
  private List<Message> messages = new ArrayList<>();
  private State state = State.READABLE;
  private Errors error = Errors.NONE;
  private @Nullable Leader newLeader;
  private @Nullable Cancellable watch;
  private long baseOffset;
  private int size;
  private long startOffset = FetchResponse.INVALID_LOG_START_OFFSET;
  private long endOffset = FetchResponse.INVALID_HIGH_WATERMARK;

  /** {@code onChanged} receives this reader when its partition becomes readable again. */
  PartitionReader(
      OutputReader outputs,
      TopicDirectory directory,
      TopicDescriptor topic,
      Consumer<PartitionReader> onChanged,
      BooleanSupplier allowsForeignOffsetRetry) {
    this.outputs = outputs;
    this.directory = directory;
    this.topic = topic;
    this.onChanged = onChanged;
    this.allowsForeignOffsetRetry = allowsForeignOffsetRetry;
  }

  TopicDescriptor getTopic() {
    return topic;
  }

  int getRequestNumber() {
    return requestNumber;
  }

  void setRequest(FetchPartition newRequest, int newRequestNumber) {
    request = newRequest;
    requestNumber = newRequestNumber;
  }

  /** Returns whether a read at the requested offset is known to find nothing. */
  boolean isCaughtUp() {
    return state == State.IDLE && error == Errors.NONE && baseOffset == request.fetchOffset();
  }

  /** Starts over at the requested offset. */
  void rewind() {
    state = State.READABLE;
    error = Errors.NONE;
    newLeader = null;
    baseOffset = request.fetchOffset();
    startOffset = FetchResponse.INVALID_LOG_START_OFFSET;
    endOffset = FetchResponse.INVALID_HIGH_WATERMARK;
  }

  void markReadable() {
    if (state == State.IDLE && watch != null) {
      state = State.READABLE;
      onChanged.accept(this);
    }
  }

  /** Drops the collected records, after which the client will continue. False if there are none. */
  boolean releaseRecords() {
    if (messages.isEmpty()) {
      return false;
    }
    baseOffset = getNextOffset();
    messages = new ArrayList<>();
    size = 0;
    return true;
  }

  void close() {
    cancelWatch();
  }

  State getState() {
    return state;
  }

  /**
   * Reads the records after those already collected.
   *
   * @param maxBytes the most bytes to add
   * @param isResponseEmpty if true, the first record may exceed the limits, to guarantee progress
   * @param onRead receives the number of bytes added
   */
  void readRecords(int maxBytes, boolean isResponseEmpty, IntConsumer onRead) {
    state = State.IDLE;
    // Watch first, or a record that arrives during an asynchronous read would go unnoticed.
    cancelWatch();
    watch = outputs.watchPartition(topic, request.partition(), this::markReadable);
    int readLimit = Math.clamp((long) request.partitionMaxBytes() - size, 1, maxBytes);
    outputs.fetch(
        topic,
        request.partition(),
        Math.max(0, getNextOffset()),
        readLimit,
        result -> {
          int previousSize = size;
          switch (result) {
            case FetchResult.Records records ->
                addRecords(records, size + readLimit, isResponseEmpty);
            case FetchResult.NotLeader() -> findNewLeader();
            case FetchResult.ForeignOffset() -> refuseOffset();
            case FetchResult.BeyondEnd() -> reportOutOfRange();
          }
          onRead.accept(size - previousSize);
        });
  }

  /** Returns this partition's part of {@code fetchResponse}. */
  PartitionData createResponse(FetchResponseData fetchResponse, short version) {
    var response =
        new PartitionData()
            .setPartitionIndex(request.partition())
            .setLogStartOffset(startOffset)
            .setHighWatermark(endOffset)
            .setLastStableOffset(endOffset)
            .setRecords(MemoryRecords.EMPTY);
    if (!messages.isEmpty()) { // An error that followed the records recurs in the next request.
      return response.setRecords(BatchEncoder.encodeBatch(baseOffset, messages, size));
    }
    if (newLeader != null) {
      LeaderHints.addHint(newLeader, response, fetchResponse, version);
    }
    return response.setErrorCode(error.code());
  }

  private void addRecords(FetchResult.Records records, int maxSize, boolean isResponseEmpty) {
    startOffset = records.startOffset();
    endOffset = records.endOffset();
    if (getNextOffset() < records.startOffset()) {
      // Safe even from a stale owner, whose start offset can only be lower than the true one.
      reportOutOfRange();
      return;
    }
    error = Errors.NONE;
    long offset = records.baseOffset();
    if (messages.isEmpty()) {
      baseOffset = Math.max(baseOffset, offset); // The requested offset may be in a gap.
    }
    for (Message message : records.messages()) {
      if (offset++ == getNextOffset()) {
        int newSize = Math.max(size, BatchHeader.SIZE_BYTES) + BatchEncoder.estimateSize(message);
        if (newSize > maxSize && !(isResponseEmpty && messages.isEmpty())) {
          break;
        }
        messages.add(message);
        size = newSize;
      }
    }
    if (getNextOffset() < records.endOffset()) {
      state = State.FINISHED;
    }
  }

  /** The Java consumer refetches without backoff after an error that names no newer leader. */
  private void findNewLeader() {
    error = Errors.NOT_LEADER_OR_FOLLOWER;
    Leader leader = directory.findRemoteLeader(topic, request.partition());
    if (leader != null && leader.epoch() > request.currentLeaderEpoch()) {
      newLeader = leader;
      state = State.FINISHED;
    } else {
      state = State.UNAVAILABLE;
    }
  }

  /**
   * With {@code OFFSET_OUT_OF_RANGE}, a consumer would by default skip to the end silently. The
   * response waits like an empty one, since the Java consumer refetches without backoff.
   */
  private void refuseOffset() {
    error =
        allowsForeignOffsetRetry.getAsBoolean()
            ? Errors.NOT_LEADER_OR_FOLLOWER
            : Errors.POLICY_VIOLATION;
  }

  private void reportOutOfRange() {
    error = Errors.OFFSET_OUT_OF_RANGE;
    state = State.FINISHED;
  }

  private long getNextOffset() {
    return baseOffset + messages.size();
  }

  private void cancelWatch() {
    if (watch != null) {
      watch.cancel();
      watch = null;
    }
  }
}
