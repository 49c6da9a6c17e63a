package dev.ebb.connectors.sink;

import dev.ebb.api.Message;
import dev.ebb.api.sink.RejectedRecordException;
import dev.ebb.api.sink.SinkBatch;
import dev.ebb.cluster.catalog.ConnectorDefinition;
import dev.ebb.cluster.catalog.SinkCursor;
import dev.ebb.cluster.control.ConnectorReport.Problem;
import dev.ebb.cluster.control.ConnectorReport.Severity;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.connectors.common.UnknownFailure;
import dev.ebb.worker.topic.FetchResult;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads one output partition for a sink, and narrows a rejected write down to its record. */
final class SinkPartition {
  private static final Logger LOG = LoggerFactory.getLogger(SinkPartition.class);
  private static final Duration READ_RETRY_DELAY = Duration.ofMillis(20);

  /** An operator may have changed the target meanwhile. */
  private static final Duration REJECTION_RETRY_DELAY = Duration.ofSeconds(5);

  private static final int WRITE_GROWTH_FACTOR = 4;

  private final SinkServices services;
  private final TopicDescriptor topic;
  private final int index;
  private final Runnable onReadable;

  /** The target has all records before it. */
  private long offset;

  private long lagRecords;

  /** The next records, which start at {@link #recordsOffset}. */
  private List<Message> records = List.of();

  private long recordsOffset;

  /** Non-null while a fetch, a watch or a delay is pending. */
  private @Nullable Cancellable wait;

  /** A record before this offset may be rejected. */
  private long suspectEndOffset;

  /** For one write. After a rejection it grows by steps, since further ones are likely. */
  private int maxRecordCount = Integer.MAX_VALUE;

  private boolean skipsNextRecord;
  private boolean isRejected;
  private @Nullable Problem problem;

  SinkPartition(SinkServices services, TopicDescriptor topic, int index, Runnable onReadable) {
    this.services = services;
    this.topic = topic;
    this.index = index;
    this.onReadable = onReadable;
  }

  int getIndex() {
    return index;
  }

  SinkCursor toCursor(@Nullable String writerId) {
    return new SinkCursor(offset, writerId, isRejected);
  }

  @Nullable Problem getProblem() {
    return problem;
  }

  /** Continues at {@code cursor}, and forgets all that was read. */
  void seekTo(SinkCursor cursor) {
    cancelWait();
    offset = cursor.offset();
    isRejected = cursor.isRejected();
    records = List.of();
    suspectEndOffset = 0;
    skipsNextRecord = false;
    problem = null;
  }

  void cancelWait() {
    if (wait != null) {
      wait.cancel();
      wait = null;
    }
  }

  /**
   * Returns whether there are records to write. If not, {@code onReadable} runs once there may be.
   */
  boolean pollRecords(int maxBytes) {
    if (wait == null && records.isEmpty()) {
      var isCancelled = new AtomicBoolean();
      wait = () -> isCancelled.set(true);
      services
          .outputs()
          .fetch(
              topic,
              index,
              offset,
              maxBytes,
              result -> {
                if (!isCancelled.get()) {
                  wait = null;
                  acceptResult(result);
                }
              });
    }
    return wait == null && !records.isEmpty();
  }

  /** Returns whether the next write must have this partition alone. */
  boolean isSuspect() {
    return offset < suspectEndOffset;
  }

  /** Returns the next records for which {@code limit} has room, and at least one. */
  SinkBatch createBatch(WriteLimit limit) {
    if (skipsNextRecord) {
      return new SinkBatch(index, offset, recordsOffset + 1, List.of());
    }
    int maxCount = Math.min(maxRecordCount, records.size());
    int count = 0;
    do {
      limit.addRecord(records.get(count++));
    } while (count < maxCount && limit.hasRoom());
    return new SinkBatch(index, offset, recordsOffset + count, records.subList(0, count));
  }

  void recordSuccess(SinkBatch batch) {
    int count = (int) (batch.endOffset() - recordsOffset);
    records = count == records.size() ? List.of() : records.subList(count, records.size());
    offset = batch.endOffset();
    recordsOffset = offset;
    if (!isSuspect()) {
      maxRecordCount = Math.max(maxRecordCount, WRITE_GROWTH_FACTOR * count);
    }
    skipsNextRecord = false;
    isRejected = false;
    problem = null;
  }

  /**
   * Records that the target has rejected a write with {@code batch}, and with others unless {@code
   * isAlone}.
   */
  void recordRejection(SinkBatch batch, boolean isAlone, RejectedRecordException rejection) {
    int count = batch.messages().size();
    suspectEndOffset = batch.endOffset();
    maxRecordCount = Math.max(1, isAlone ? count / 2 : count);
    if (!isAlone || count > 1) {
      return;
    }
    boolean isCertain = !(rejection.getCause() instanceof UnknownFailure);
    if (count == 1 && trySkipRecord(isCertain)) {
      return;
    }
    skipsNextRecord = false;
    isRejected = true;
    Problem named =
        Problem.createRejection(
            services.getDefinition().target(),
            topic.name(),
            getNextRecordId(),
            String.valueOf(rejection.getMessage()));
    problem = isCertain ? named : new Problem(Severity.RETRYING, named.message());
    waitFor(REJECTION_RETRY_DELAY);
  }

  /**
   * Has the next write pass the record that has just failed, if the options allow that. Any failure
   * but a rejection may be that of all records, so only the record's id does.
   */
  boolean trySkipRecord(boolean isRejection) {
    ConnectorDefinition definition = services.getDefinition();
    skipsNextRecord =
        (isRejection && definition.options().allowsLoss())
            || definition.options().skippedIds().contains(getNextRecordId());
    if (skipsNextRecord) {
      LOG.warn(
          "Connector '{}' skips record {}, which its target rejects",
          definition.name(),
          getNextRecordId());
    }
    return skipsNextRecord;
  }

  String getNextRecordId() {
    return index + ":" + recordsOffset;
  }

  /** Returns the lag, or that of the previous call if the partition cannot be read at once. */
  long measureLag() {
    services
        .outputs()
        .fetch(
            topic,
            index,
            offset,
            1,
            result ->
                lagRecords =
                    result instanceof FetchResult.Records fetched
                        ? Math.max(0, fetched.endOffset() - fetched.baseOffset())
                        : lagRecords);
    return lagRecords;
  }

  private void acceptResult(FetchResult result) {
    if (result instanceof FetchResult.NotLeader) {
      waitFor(READ_RETRY_DELAY);
    } else if (!(result instanceof FetchResult.Records fetched)) {
      stopReading("partition %d of '%s' has no offset %d".formatted(index, topic.name(), offset));
    } else if (fetched.startOffset() > offset && !services.getDefinition().options().allowsLoss()) {
      stopReading(
          "the records at %s-%d=%d were deleted before they were copied; --allow-loss skips them"
              .formatted(topic.name(), index, offset));
    } else if (fetched.messages().isEmpty()) {
      wait = services.outputs().watchPartition(topic, index, this::endWait);
    } else {
      records = List.copyOf(fetched.messages());
      recordsOffset = fetched.baseOffset();
      onReadable.run();
    }
  }

  private void stopReading(String message) {
    problem = new Problem(Severity.FAILED, message);
    wait = () -> {};
  }

  private void waitFor(Duration delay) {
    wait = services.loop().schedule(delay, this::endWait);
  }

  private void endWait() {
    wait = null;
    onReadable.run();
  }
}
