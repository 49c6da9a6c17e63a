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
import java.util.function.IntConsumer;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Collects the records of one partition for one Fetch request, over one or more reads. */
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
  private final FetchPartition request;
  private final PartitionData response;
  private final BooleanSupplier allowsForeignOffsetRetry;
  private final List<Message> messages = new ArrayList<>();

  private State state = State.READABLE;
  private Errors error = Errors.NONE;
  private @Nullable Leader newLeader;
  private @Nullable Cancellable watch;
  private long baseOffset;
  private int size;

  PartitionReader(
      OutputReader outputs,
      TopicDirectory directory,
      TopicDescriptor topic,
      FetchPartition request,
      PartitionData response,
      BooleanSupplier allowsForeignOffsetRetry) {
    this.outputs = outputs;
    this.directory = directory;
    this.topic = topic;
    this.request = request;
    baseOffset = request.fetchOffset();
    this.response = response;
    this.allowsForeignOffsetRetry = allowsForeignOffsetRetry;
  }

  State getState() {
    return state;
  }

  /**
   * Reads the records after those already collected.
   *
   * @param maxBytes the most bytes to add
   * @param isResponseEmpty if true, the first record may exceed the limits, to guarantee progress
   * @param onChanged runs when the partition becomes readable again
   * @param onRead receives the number of bytes added
   */
  void readRecords(int maxBytes, boolean isResponseEmpty, Runnable onChanged, IntConsumer onRead) {
    state = State.IDLE;
    // Watch first, or a record that arrives during an asynchronous read would go unnoticed.
    cancelWatch();
    watch =
        outputs.watchPartition(
            topic,
            request.partition(),
            () -> {
              if (state == State.IDLE) {
                state = State.READABLE;
                onChanged.run();
              }
            });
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

  /** Stops watching, and fills in this partition's part of {@code fetchResponse}. */
  void completeResponse(FetchResponseData fetchResponse, short version) {
    cancelWatch();
    if (!messages.isEmpty()) { // An error that followed the records recurs in the next request.
      response.setRecords(BatchEncoder.encodeBatch(baseOffset, messages, size));
      return;
    }
    response.setErrorCode(error.code());
    if (newLeader != null) {
      LeaderHints.addHint(newLeader, response, fetchResponse, version);
    }
  }

  private void addRecords(FetchResult.Records records, int maxSize, boolean isResponseEmpty) {
    response
        .setLogStartOffset(records.startOffset())
        .setHighWatermark(records.endOffset())
        .setLastStableOffset(records.endOffset());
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
