package dev.ebb.connectors.sink;

import dev.ebb.api.Message;
import dev.ebb.api.sink.RejectedRecordException;
import dev.ebb.api.sink.SinkBatch;
import dev.ebb.api.sink.TransactionalSink;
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
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads one output partition for a sink, and narrows a failed write down to its record. */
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

  /** Non-null while the retry of a failed record is not due. Only trials run meanwhile. */
  private @Nullable Cancellable retryDelay;

  /** Non-null from a rejection that needs a trial until the target stores a record. */
  private @Nullable TrialSearch search;

  private boolean isTrying;
  private boolean isReading;
  private boolean isAtEnd;

  /** The partition's end when {@link #records} were read. */
  private long readEndOffset;

  /** Whether the latest write has failed with an unknown outcome. */
  private boolean hasFailed;

  /** A record before this offset may be rejected. */
  private long suspectEndOffset;

  /** For one write. After a rejection it grows by steps, since further ones are likely. */
  private int maxRecordCount = Integer.MAX_VALUE;

  /** The partition's first offset when {@link #records} were read. */
  private long deletedEndOffset;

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

  /** Returns whether the next batch is for a trial. */
  boolean isTrying() {
    return isTrying;
  }

  /**
   * Continues at {@code cursor}, and forgets all that was read. Each failure replaces the writer,
   * so what is known about the record at an unchanged offset stays.
   */
  void seekTo(SinkCursor cursor) {
    cancelWait();
    records = List.of();
    if (cursor.offset() != offset) {
      offset = cursor.offset();
      suspectEndOffset = 0;
      search = null;
      cancelRetryDelay();
      clearFailure();
    }
    isRejected = cursor.isRejected() || isRejected;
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
    if (isTrying && retryDelay == null) {
      isTrying = false;
      cancelWait();
    }
    if (retryDelay != null && !isTrying) {
      return false;
    }
    if (isTrying && services.sink() instanceof TransactionalSink) {
      getSearch().passDeletions();
    }
    if (wait == null && getNextRecords().isEmpty()) {
      var isCancelled = new AtomicBoolean();
      isReading = true;
      isAtEnd = false;
      wait = () -> isCancelled.set(true);
      services
          .outputs()
          .fetch(
              topic,
              index,
              isTrying ? getSearch().getNextOffset() : offset,
              maxBytes,
              result -> {
                if (!isCancelled.get()) {
                  wait = null;
                  isReading = false;
                  acceptResult(result);
                  // A write may wait for this read, whatever it has found.
                  if (services.policy() != null) {
                    onReadable.run();
                  }
                }
              });
    }
    return wait == null && !getNextRecords().isEmpty();
  }

  boolean isReading() {
    return isReading && wait != null;
  }

  /** Returns whether it waits for new records. */
  boolean isAtEnd() {
    return isAtEnd && wait != null;
  }

  /** Returns whether records remain that the partition had at its last read, and can be written. */
  boolean hasBacklog() {
    return offset < readEndOffset && retryDelay == null && !isAtEnd();
  }

  /** Returns whether the next write must have this partition alone. */
  boolean isSuspect() {
    return offset < suspectEndOffset || (search != null && offset < search.getNextOffset());
  }

  /** Returns the next records for which {@code limit} has room, and at least one. */
  SinkBatch createBatch(WriteLimit limit) {
    if (isTrying) {
      TrialSearch current = getSearch();
      return new SinkBatch(
          index, offset, current.getNextOffset() + 1, current.getRecords().subList(0, 1));
    }
    if (skipsNextRecord || isDeliveredByTrial()) {
      return new SinkBatch(index, offset, recordsOffset + 1, List.of());
    }
    int maxCount = Math.min(maxRecordCount, records.size());
    int count = 0;
    do {
      limit.addRecord(records.get(count++));
    } while (count < maxCount && limit.hasRoom());
    return new SinkBatch(index, offset, recordsOffset + count, records.subList(0, count));
  }

  /** Returns the number of records that {@code batch} has passed with a loss. */
  long recordSuccess(SinkBatch batch) {
    long skippedCount = Math.max(0, deletedEndOffset - offset);
    if (skippedCount > 0) {
      LOG.warn(
          "Connector '{}' skips the offsets {} to {} of partition {}, which retention has deleted",
          services.getDefinition().name(),
          offset,
          deletedEndOffset - 1,
          index);
    }
    skippedCount += skipsNextRecord ? 1 : 0;
    int count = (int) (batch.endOffset() - recordsOffset);
    records = count == records.size() ? List.of() : records.subList(count, records.size());
    offset = batch.endOffset();
    recordsOffset = offset;
    if (search != null && (!batch.messages().isEmpty() || offset > search.getNextOffset())) {
      search = null;
    }
    if (!isSuspect()) {
      maxRecordCount = Math.max(maxRecordCount, WRITE_GROWTH_FACTOR * count);
    }
    clearFailure();
    return skippedCount;
  }

  void recordAcceptedTrial() {
    getSearch().recordAcceptance();
    cancelRetryDelay();
  }

  void recordRejectedTrial() {
    getSearch().recordRejection();
    isRejected = true;
  }

  /**
   * Records that a transaction with {@code batch} has failed. A failure that recurs may be that of
   * one record, whatever its type.
   */
  void recordFailure(SinkBatch batch, boolean isAlone, Problem cause) {
    boolean isRepeated = hasFailed || isSuspect();
    hasFailed = true;
    if (isRepeated
        && !batch.messages().isEmpty()
        && narrowFailure(batch, isAlone)
        && !trySkipRecord(/* isAtFault= */ false)) {
      problem = nameRecord(cause);
      delayRetry();
    }
  }

  /**
   * Records that the target has rejected a write with {@code batch}, and with others unless {@code
   * isAlone}. With {@code needsTrial}, the rejection alone does not show that a record is at fault.
   */
  void recordRejection(
      SinkBatch batch, boolean isAlone, RejectedRecordException rejection, boolean needsTrial) {
    if (!narrowFailure(batch, isAlone)) {
      return;
    }
    boolean hasRecord = !batch.messages().isEmpty();
    boolean isKnown = !(rejection.getCause() instanceof UnknownFailure);
    boolean hasEvidence =
        search != null && search.hasAcceptance() && recordsOffset < search.getNextOffset();
    if (hasRecord && trySkipRecord(isKnown && (hasEvidence || !needsTrial))) {
      return;
    }
    skipsNextRecord = false;
    isTrying = hasRecord && isKnown && services.getDefinition().options().allowsLoss();
    isRejected = !isTrying || (search != null && search.hasRejection());
    if (isTrying && (search == null || search.hasAcceptance() || !search.takeProgress())) {
      search = new TrialSearch(recordsOffset, records);
    }
    Problem named =
        Problem.createRejection(
            services.getDefinition().target(),
            topic.name(),
            getNextRecordId(),
            rejection.getMessage()
                + (isTrying
                    ? "; --allow-loss skips it once the target accepts a later record"
                    : ""));
    problem = isKnown && !isTrying ? named : new Problem(Severity.RETRYING, named.message());
    delayRetry();
  }

  /**
   * Has the next write pass the record that has just failed, if the options allow that. Unless it
   * {@code isAtFault}, the failure may be that of all records, so only the record's id does.
   */
  boolean trySkipRecord(boolean isAtFault) {
    ConnectorDefinition definition = services.getDefinition();
    skipsNextRecord =
        (isAtFault && definition.options().allowsLoss())
            || definition.options().skippedIds().contains(getNextRecordId());
    if (skipsNextRecord) {
      LOG.warn(
          "Connector '{}' skips record {}, which its target rejects",
          definition.name(),
          getNextRecordId());
    }
    return skipsNextRecord;
  }

  Problem nameRecord(Problem cause) {
    return new Problem(cause.severity(), "record " + getNextRecordId() + ": " + cause.message());
  }

  /** Returns the lag, or that of the previous call if the partition cannot be read at once. */
  long measureLag() {
    services.outputs().countRecordsFrom(topic, index, offset, count -> lagRecords = count);
    return lagRecords;
  }

  private String getNextRecordId() {
    return index + ":" + recordsOffset;
  }

  private TrialSearch getSearch() {
    return Objects.requireNonNull(search);
  }

  private List<Message> getNextRecords() {
    return isTrying ? getSearch().getRecords() : records;
  }

  private boolean isDeliveredByTrial() {
    return !(services.sink() instanceof TransactionalSink)
        && search != null
        && search.hasAcceptance()
        && search.getNextOffset() == recordsOffset;
  }

  /** Reduces the next write, and returns whether {@code batch} had the one failing record. */
  private boolean narrowFailure(SinkBatch batch, boolean isAlone) {
    int count = batch.messages().size();
    suspectEndOffset = batch.endOffset();
    maxRecordCount = Math.max(1, isAlone ? count / 2 : count);
    return isAlone && count <= 1;
  }

  private void clearFailure() {
    skipsNextRecord = false;
    isRejected = false;
    hasFailed = false;
    problem = null;
  }

  private void delayRetry() {
    retryDelay =
        services
            .loop()
            .schedule(
                REJECTION_RETRY_DELAY,
                () -> {
                  retryDelay = null;
                  onReadable.run();
                });
  }

  private void cancelRetryDelay() {
    isTrying = false;
    if (retryDelay != null) {
      retryDelay.cancel();
      retryDelay = null;
    }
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
      isAtEnd = true;
      wait = services.outputs().watchPartition(topic, index, this::endWait);
    } else if (isTrying) {
      getSearch().setRecords(fetched.baseOffset(), List.copyOf(fetched.messages()));
      onReadable.run();
    } else {
      records = List.copyOf(fetched.messages());
      recordsOffset = fetched.baseOffset();
      deletedEndOffset = fetched.startOffset();
      readEndOffset = fetched.endOffset();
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
