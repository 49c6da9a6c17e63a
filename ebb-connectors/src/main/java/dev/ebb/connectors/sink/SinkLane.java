package dev.ebb.connectors.sink;

import dev.ebb.api.sink.RejectedRecordException;
import dev.ebb.api.sink.SinkBatch;
import dev.ebb.api.sink.SinkWriter;
import dev.ebb.api.sink.TransactionalSink;
import dev.ebb.api.sink.WritePolicy;
import dev.ebb.cluster.catalog.GroupRecord;
import dev.ebb.cluster.catalog.SinkCursor;
import dev.ebb.cluster.control.ConnectorReport.Problem;
import dev.ebb.cluster.control.ConnectorReport.Severity;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.connectors.common.Backoff;
import dev.ebb.connectors.common.CoalescedAction;
import dev.ebb.connectors.common.ConnectorException;
import dev.ebb.connectors.common.ConnectorRuntime;
import dev.ebb.connectors.common.TrialWriter;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies some partitions with one writer at a time, and one write at a time. */
final class SinkLane {
  /** For all of a sink's lanes on one worker. */
  private static final int MAX_READ_BYTES = 8 << 20;

  private static final int MAX_READ_BYTES_PER_PARTITION = 1 << 20;
  private static final Duration SLOW_CALL_DURATION = Duration.ofSeconds(10);

  /** Offsets are committed after this long without a write, so that a backup has exact ones. */
  private static final Duration IDLE_COMMIT_DELAY = Duration.ofMillis(200);

  private static final Duration MAX_COMMIT_DELAY = Duration.ofSeconds(1);

  /** No write shows that the target has lost the last records of an idle partition. */
  private static final Duration VERIFICATION_INTERVAL = Duration.ofSeconds(5);

  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  /** By then, a partition's successor has usually replaced its failed writer. */
  private static final Duration FENCE_DELAY = Duration.ofSeconds(5);

  private record Session(SinkWriter writer, WriterClaims claims) {}

  private final SinkServices services;
  private final EventLoop loop;
  private final boolean isTransactional;
  private final CoalescedAction advance;
  private final Backoff backoff;
  private final WriteLimit limit;

  /** The partition that was written last comes last. */
  private final SequencedMap<Integer, SinkPartition> assigned = new LinkedHashMap<>();

  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private @Nullable Session session;
  private @Nullable SinkWriter writerToClose;
  private @Nullable Problem problem;
  private Set<SinkPartition> writtenPartitions = Set.of();
  private long callStartNanos;
  private long commitNanos;
  private long copiedRecords;
  private long skippedRecords;
  private boolean isCalling;
  private boolean isAwaitingInterval;
  private boolean isCommitScheduled;
  private boolean isVerificationScheduled;
  private boolean isVerificationDue;
  private boolean isStopping;
  private boolean hasStopTimedOut;

  SinkLane(SinkServices services) {
    this.services = services;
    loop = services.loop();
    isTransactional = services.sink() instanceof TransactionalSink;
    advance = new CoalescedAction(loop, this::advanceSession);
    backoff = new Backoff(loop);
    limit = new WriteLimit(isTransactional, services.policy());
  }

  void assignPartitions(TopicDescriptor topic, Set<Integer> indexes) {
    assigned.keySet().retainAll(indexes);
    List<SinkPartition> added =
        indexes.stream()
            .filter(index -> !assigned.containsKey(index))
            .map(index -> new SinkPartition(services, topic, index, advance::requestRun))
            .toList();
    added.forEach(partition -> assigned.put(partition.getIndex(), partition));
    if (!added.isEmpty()) {
      loop.whenSucceeded(
          services.catalog().describeGroup(services.getGroupId()),
          group -> estimateOffsets(group, added));
    }
    advance.requestRun();
  }

  /**
   * Releases the partitions after the current write, and closes the writer. The result waits for
   * that release only if the coordinators answer in time.
   */
  CompletableFuture<Void> stopCopying() {
    isStopping = true;
    loop.schedule(
        STOP_TIMEOUT,
        () -> {
          hasStopTimedOut = true;
          advance.requestRun();
        });
    assigned.clear();
    advance.requestRun();
    return stopped;
  }

  /**
   * Call it when a worker has failed. Its open transaction blocks the target's readers and other
   * takeovers, and its partitions may get no owner for long.
   */
  void fenceFailedWriters() {
    if (services.sink() instanceof TransactionalSink sink) {
      loop.schedule(
          FENCE_DELAY,
          () ->
              loop.whenSucceeded(
                  services.catalog().describeGroup(services.getGroupId()),
                  group -> startFences(sink, group)));
    }
  }

  private void startFences(TransactionalSink sink, GroupRecord group) {
    String ownId = session == null ? null : session.claims.getWriterId();
    List<SinkCursor> abandoned =
        SinkCursor.decodeAll(group).values().stream()
            .filter(
                cursor ->
                    cursor.writerId() != null
                        && !cursor.writerId().equals(ownId)
                        && !services.isInOtherLiveLane().test(cursor.writerId()))
            .toList();
    if (!abandoned.isEmpty() && !isStopping) {
      // A failure needs no retry, since the takeover fences again.
      var _ =
          services
              .calls()
              .startCall(
                  () -> {
                    WriterClaims.fenceWriters(sink, abandoned);
                    return sink;
                  });
    }
  }

  ConnectorRuntime.Progress takeProgress() {
    var problems = new ArrayList<Problem>();
    assigned
        .values()
        .forEach(partition -> Optional.ofNullable(partition.getProblem()).ifPresent(problems::add));
    Duration callDuration = measureCallDuration();
    Duration timeout = SLOW_CALL_DURATION.plus(limit.getFixedDuration().multipliedBy(2));
    if (problem != null) {
      problems.add(problem);
    } else if (callDuration.compareTo(timeout) > 0) {
      problems.add(
          new Problem(
              Severity.RETRYING,
              "the target has not answered within " + timeout.toSeconds() + " s"));
    }
    var progress =
        new ConnectorRuntime.Progress(
            assigned.values().stream().mapToLong(SinkPartition::measureLag).sum(),
            copiedRecords,
            skippedRecords,
            problems);
    copiedRecords = 0;
    skippedRecords = 0;
    return progress;
  }

  /** A wait for a release is one for the previous writer's call. */
  private Duration measureCallDuration() {
    if (isCalling) {
      return Duration.ofNanos(loop.getNanoTime() - callStartNanos);
    }
    return session == null || isTransactional
        ? Duration.ZERO
        : session.claims.measureWaitDuration();
  }

  /** The lag must be right while the target is down, too. */
  private void estimateOffsets(GroupRecord group, List<SinkPartition> partitions) {
    Map<Integer, SinkCursor> cursors = SinkCursor.decodeAll(group);
    Set<SinkPartition> claimed = session == null ? Set.of() : session.claims.getPartitions();
    partitions.stream()
        .filter(each -> !claimed.contains(each) && !writtenPartitions.contains(each))
        .forEach(each -> each.seekTo(cursors.getOrDefault(each.getIndex(), SinkCursor.START)));
  }

  private void advanceSession() {
    Session current = session;
    if (current == null) {
      if (!isCalling) {
        advanceWithoutSession();
      }
      return;
    }
    List<SinkPartition> leaving =
        current.claims.getPartitions().stream()
            .filter(
                each -> assigned.get(each.getIndex()) != each && !writtenPartitions.contains(each))
            .toList();
    if (!leaving.isEmpty()) {
      leaving.forEach(SinkPartition::cancelWait);
      current.claims.commitProgress(leaving);
    }
    current.claims.acquirePartitions(assigned.values());
    if (isStopping && !isCalling && (current.claims.isEmpty() || hasStopTimedOut)) {
      closeSession(WriterClaims::releasePartitions);
    } else if (!isCalling && !backoff.isWaiting()) {
      if (isVerificationDue && services.sink() instanceof TransactionalSink sink) {
        startVerification(current, sink);
      } else if (!isAwaitingInterval) {
        startWrite(current);
      }
    }
    scheduleCommit(current);
    scheduleVerification(current);
  }

  private void advanceWithoutSession() {
    SinkWriter closed = writerToClose;
    if (closed != null) {
      writerToClose = null;
      startCall(
          () -> {
            closed.close();
            return closed;
          },
          _ -> {},
          _ -> {});
    } else if (isStopping) {
      stopped.complete(null);
    } else if (!backoff.isWaiting()) {
      openSession();
    }
  }

  private void openSession() {
    String writerId = services.writerIds().get();
    startCall(
        () -> services.sink().openWriter(writerId),
        writer ->
            session =
                new Session(
                    writer,
                    new WriterClaims(services, writerId, advance::requestRun, this::replaceWriter)),
        this::recordFailure);
  }

  private void scheduleVerification(Session current) {
    if (isTransactional && !isVerificationScheduled && !current.claims.getPartitions().isEmpty()) {
      isVerificationScheduled = true;
      loop.schedule(
          VERIFICATION_INTERVAL,
          () -> {
            isVerificationDue = true;
            advance.requestRun();
          });
    }
  }

  private void startVerification(Session current, TransactionalSink sink) {
    isVerificationDue = false;
    var expectedOffsets = new HashMap<Integer, Long>();
    current
        .claims
        .getPartitions()
        .forEach(each -> expectedOffsets.put(each.getIndex(), each.toCursor(null).offset()));
    // The next owner of a released partition would advance it meanwhile.
    writtenPartitions = Set.copyOf(current.claims.getPartitions());
    startCall(
        () -> {
          if (sink.losesOffsetsWithRecords()) {
            TargetOffsets.verifyOffsets(
                sink.readPositions().get(services.clusterId()), expectedOffsets);
          }
          return sink;
        },
        _ -> isVerificationScheduled = false,
        failure -> {
          isVerificationScheduled = false;
          replaceWriter(failure);
        });
  }

  private void startWrite(Session current) {
    Map<SinkPartition, SinkBatch> batches = collectBatches(current.claims.getPartitions());
    if (batches.isEmpty()) {
      problem = current.claims.getPartitions().containsAll(assigned.values()) ? null : problem;
      return;
    }
    writtenPartitions = batches.keySet();
    batches.keySet().forEach(partition -> assigned.putLast(partition.getIndex(), partition));
    var first = batches.entrySet().iterator().next();
    if (first.getKey().isTrying() && current.writer instanceof TrialWriter writer) {
      startTrial(writer, first.getKey(), first.getValue());
      return;
    }
    List<SinkBatch> written =
        batches.values().stream()
            .filter(batch -> isTransactional || !batch.messages().isEmpty())
            .toList();
    startCall(
        () -> {
          if (!written.isEmpty()) {
            current.writer.writeBatches(written);
          }
          return batches;
        },
        this::finishWrite,
        failure -> failWrite(batches, failure, current.writer instanceof TrialWriter));
  }

  private void startTrial(TrialWriter writer, SinkPartition partition, SinkBatch batch) {
    startCall(
        () -> {
          writer.tryBatch(batch);
          return batch;
        },
        _ -> {
          partition.recordAcceptedTrial();
          copiedRecords += isTransactional ? 0 : 1;
        },
        failure -> {
          if (failure instanceof RejectedRecordException) {
            partition.recordRejectedTrial();
          } else if (isTransactional) {
            // It has stored nothing, and its record may fail in this way each time.
            partition.recordRejectedTrial();
            replaceWriter(failure);
          } else {
            recordFailure(failure);
          }
        });
  }

  private Map<SinkPartition, SinkBatch> collectBatches(Set<SinkPartition> claimed) {
    int maxBytes = getReadBytes(claimed);
    var batches = new LinkedHashMap<SinkPartition, SinkBatch>();
    if (services.policy() != null && isAwaitingReads(claimed, maxBytes)) {
      return batches;
    }
    limit.beginWrite();
    for (SinkPartition partition : assigned.values()) {
      if (claimed.contains(partition) && partition.pollRecords(maxBytes)) {
        if (partition.isSuspect() && !batches.isEmpty()) {
          continue;
        }
        batches.put(partition, partition.createBatch(limit));
        if (partition.isSuspect() || !limit.hasRoom()) {
          break;
        }
      }
    }
    return batches;
  }

  /** With a policy, the partitions that have records divide its size. */
  private int getReadBytes(Set<SinkPartition> claimed) {
    WritePolicy policy = services.policy();
    if (policy != null) {
      return Math.ceilDiv(
          policy.maxBytes(),
          Math.max(1, (int) claimed.stream().filter(each -> !each.isAtEnd()).count()));
    }
    int partitionCount = Math.max(1, claimed.size() * services.laneCount().getAsInt());
    return Math.min(MAX_READ_BYTES_PER_PARTITION, MAX_READ_BYTES / partitionCount);
  }

  /**
   * Starts all reads. A partition whose read ends after a write has begun would wait for the next.
   */
  private boolean isAwaitingReads(Set<SinkPartition> claimed, int maxBytes) {
    List<SinkPartition> readable = assigned.values().stream().filter(claimed::contains).toList();
    readable.forEach(partition -> partition.pollRecords(maxBytes));
    return readable.stream().anyMatch(SinkPartition::isReading);
  }

  private void awaitInterval(Duration elapsed) {
    WritePolicy policy = services.policy();
    if (policy != null
        && policy.interval().compareTo(elapsed) > 0
        && assigned.values().stream().noneMatch(SinkPartition::hasBacklog)) {
      isAwaitingInterval = true;
      loop.schedule(
          policy.interval().minus(elapsed),
          () -> {
            isAwaitingInterval = false;
            advance.requestRun();
          });
    }
  }

  private void finishWrite(Map<SinkPartition, SinkBatch> batches) {
    Duration duration = Duration.ofNanos(loop.getNanoTime() - callStartNanos);
    limit.recordDuration(duration);
    batches.forEach((partition, batch) -> skippedRecords += partition.recordSuccess(batch));
    awaitInterval(duration);
    copiedRecords += batches.values().stream().mapToInt(batch -> batch.messages().size()).sum();
    backoff.recordSuccess();
    problem = null;
  }

  private void failWrite(
      Map<SinkPartition, SinkBatch> batches, Throwable failure, boolean needsTrial) {
    boolean isAlone = batches.size() == 1;
    Problem cause = ConnectorException.toProblem(failure, Severity.RETRYING);
    if (failure instanceof RejectedRecordException rejection) {
      batches.forEach(
          (partition, batch) -> partition.recordRejection(batch, isAlone, rejection, needsTrial));
      problem = null;
    } else if (isTransactional) {
      limit.recordFailure();
      batches.forEach((partition, batch) -> partition.recordFailure(batch, isAlone, cause));
      replaceWriter(failure);
    } else {
      // Such a write has one record.
      SinkPartition partition = batches.keySet().iterator().next();
      if (!partition.trySkipRecord(/* isAtFault= */ false)) {
        recordFailure(failure);
        problem = partition.nameRecord(cause);
      }
    }
  }

  /** The next writer fences this one, and asks the target for the offsets. */
  private void replaceWriter(Throwable failure) {
    closeSession(WriterClaims::close);
    recordFailure(failure);
  }

  private void recordFailure(Throwable failure) {
    problem = ConnectorException.toProblem(failure, Severity.RETRYING);
    loop.schedule(backoff.recordFailure(), advance::requestRun);
  }

  /** The writer is closed after its current call, and before the next writer is opened. */
  private void closeSession(Consumer<WriterClaims> endClaims) {
    Session closed = session;
    if (closed != null) {
      session = null;
      closed.claims.getPartitions().forEach(SinkPartition::cancelWait);
      endClaims.accept(closed.claims);
      writerToClose = closed.writer;
      advance.requestRun();
    }
  }

  private void scheduleCommit(Session current) {
    if (isCommitScheduled || !current.claims.hasUncommittedProgress()) {
      return;
    }
    isCommitScheduled = true;
    loop.schedule(
        IDLE_COMMIT_DELAY,
        () -> {
          isCommitScheduled = false;
          long nowNanos = loop.getNanoTime();
          boolean isIdle = nowNanos - callStartNanos >= IDLE_COMMIT_DELAY.toNanos();
          if (session != null && (isIdle || nowNanos - commitNanos >= MAX_COMMIT_DELAY.toNanos())) {
            commitNanos = nowNanos;
            session.claims.commitProgress(List.of());
          }
          advance.requestRun();
        });
  }

  private <T> void startCall(
      Callable<T> call, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    isCalling = true;
    callStartNanos = loop.getNanoTime();
    loop.whenComplete(
        services.calls().startCall(call),
        result -> finishCall(() -> onSuccess.accept(result)),
        failure -> finishCall(() -> onFailure.accept(failure)));
  }

  private void finishCall(Runnable action) {
    isCalling = false;
    writtenPartitions = Set.of();
    action.run();
    advance.requestRun();
  }
}
