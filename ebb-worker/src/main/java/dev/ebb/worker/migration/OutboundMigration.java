package dev.ebb.worker.migration;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.state.StateExport;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.migration.MigrationMessage.Pace;
import dev.ebb.worker.ownership.OwnedTask;
import dev.ebb.worker.ownership.TaskTable;
import dev.ebb.worker.ownership.WorkerServices;
import dev.ebb.worker.task.GroupCommit;
import dev.ebb.worker.task.Task;
import dev.ebb.worker.task.WarmUp;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The source's side of a migration. It copies the task's hot entries while the task runs, then
 * freezes it and sends the last delta and the queues.
 *
 * <p>Until the handover is sent, the source may simply resume. After that the target may commit at
 * any time, so the source resumes only by advancing the epoch itself, and exactly one side wins.
 */
final class OutboundMigration implements Receiver<MigrationMessage> {
  private static final Logger LOG = LoggerFactory.getLogger(OutboundMigration.class);

  private static final Duration SPILL_POLL_INTERVAL = Duration.ofMillis(1);
  private static final Duration COPY_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration ADMISSION_TIMEOUT = ArrivalGate.MAX_WAIT_PER_TASK.multipliedBy(4);
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);
  private static final Duration PAUSE_TIMEOUT = Duration.ofMillis(800);

  // A task takes no checkpoint during its copy, so the log cannot be truncated meanwhile.
  private static final Duration MAX_PACED_DURATION = Duration.ofSeconds(30);
  private static final Duration MAX_COPY_DURATION = Duration.ofMinutes(1);

  /** The handover is one message, and one block's outputs can exceed the outbox's limit. */
  private static final long MAX_QUEUED_BYTES = Network.MAX_MESSAGE_BYTES / 2;

  private enum Step {
    COPYING,
    FROZEN,
    HANDED_OVER,
    ENDED
  }

  private final WorkerServices worker;
  private final TaskTable table;
  private final OwnedTask owned;
  private final Task task;
  private final Member target;
  private final CopyPacer pacer;
  private final Supplier<WorkerLoad> load;
  private final Runnable onEnd;
  private final List<Cancellable> durationLimits = new ArrayList<>();
  private Step step = Step.COPYING;
  private boolean holdsLock;
  private @Nullable StateExport export;
  private @Nullable Connection<MigrationMessage> connection;
  private Cancellable timeout = () -> {};
  private @Nullable StateCopy copy;
  private long startNanos;
  private long offerNanos;
  private boolean hasSentSample;
  private boolean hasRequestedAdmission;
  private boolean isAwaitingAdmission;
  private boolean isChunkPaced;
  private long freezeNanos;
  private long handoverNanos;

  OutboundMigration(
      WorkerServices worker,
      TaskTable table,
      OwnedTask owned,
      Member target,
      CopyPacer pacer,
      Supplier<WorkerLoad> load,
      Runnable onEnd) {
    this.worker = worker;
    this.table = table;
    this.owned = owned;
    this.target = target;
    this.pacer = pacer;
    this.load = load;
    this.onEnd = onEnd;
    task = owned.getTask();
  }

  void start() {
    startNanos = worker.loop().getNanoTime();
    owned.lock(
        () -> {
          holdsLock = true;
          if (step == Step.ENDED || !task.isRunning()) {
            end();
          } else {
            worker.loop().whenSucceeded(task.getStore().startExport(), this::offer);
          }
        });
  }

  @Override
  public void onMessage(Connection<MigrationMessage> source, MigrationMessage message) {
    if (message instanceof MigrationMessage.Ready && step == Step.COPYING) {
      continueCopyWhenAllowed();
    } else if (message instanceof MigrationMessage.Admitted) {
      endAdmissionWait();
    } else if (message instanceof MigrationMessage.Resumed && step == Step.HANDED_OVER) {
      recordMove();
      end();
    }
  }

  @Override
  public void onClose(Connection<MigrationMessage> source) {
    abort("the connection closed");
  }

  /** Releases what the migration holds. It leaves a frozen task frozen. */
  void end() {
    step = Step.ENDED;
    timeout.cancel();
    durationLimits.forEach(Cancellable::cancel);
    if (connection != null) {
      connection.close();
    }
    if (export != null && !owned.isClosed()) {
      export.close();
    }
    export = null;
    if (holdsLock) {
      holdsLock = false;
      owned.unlock();
    }
    onEnd.run();
  }

  private void offer(StateExport startedExport) {
    export = startedExport;
    owned.addUploadedRuns(export.getRuns());
    if (step == Step.ENDED) {
      end();
      return;
    }
    copy = new StateCopy(export);
    offerNanos = worker.loop().getNanoTime();
    connection =
        worker
            .network()
            .connect(target.descriptor().address(), MigrationMessage.PROTOCOL, worker.loop(), this);
    send(
        new MigrationMessage.Offer(
            task.getId(),
            owned.getEpoch(),
            target.getIncarnation(),
            worker.network().getAddress(),
            export.getRuns()));
    setTimeout(COPY_TIMEOUT);
    durationLimits.add(worker.loop().schedule(MAX_PACED_DURATION, copy::markBehind));
    durationLimits.add(worker.loop().schedule(MAX_COPY_DURATION, this::abortIfCopying));
  }

  private void abortIfCopying() {
    if (step == Step.COPYING) {
      abort("the copy exceeded " + MAX_COPY_DURATION.toSeconds() + " s");
    }
  }

  private void continueCopyWhenAllowed() {
    if (isChunkPaced && copy != null && !owned.isClosed()) {
      timeout.cancel();
      pacer.whenAllowed(copy.getRemainingBytes(), this::continueCopy);
    } else {
      continueCopy();
    }
  }

  private void continueCopy() {
    if (step != Step.COPYING || copy == null) {
      return;
    }
    if (owned.isClosed()) {
      end();
      return;
    }
    if (!hasSentSample) {
      sendSample();
    }
    if (!hasRequestedAdmission && (copy.hasConverged() || !copy.hasBudget())) {
      // The task writes on while the request waits.
      hasRequestedAdmission = true;
      copy.renewBudget();
      copy.endThrottling();
      setTimeout(ADMISSION_TIMEOUT);
      send(new MigrationMessage.AdmissionRequest(ArrivalGate.weighTask(task.getId(), load.get())));
      isAwaitingAdmission = true;
      sendSamplesUntilAdmitted();
    } else if (copy.hasConverged()) {
      copy.endThrottling();
      setTimeout(COPY_TIMEOUT);
      task.runBetweenBlocks(this::freeze);
    } else if (trySendChunk(
        copy, copy.hasBudget() ? Pace.PACED : Pace.UNPACED, this::continueCopy)) {
      setTimeout(copy.isThrottling() ? PAUSE_TIMEOUT : COPY_TIMEOUT);
    }
  }

  private void sendSample() {
    hasSentSample = true;
    WarmUp.Sample sample = task.getSample();
    if (sample != null) {
      send(new MigrationMessage.Sample(sample));
    }
  }

  /**
   * The compiler omits the branches that no sample takes, and must start over when one is taken.
   */
  private void sendSamplesUntilAdmitted() {
    worker
        .loop()
        .schedule(
            SAMPLE_INTERVAL,
            () -> {
              if (isAwaitingAdmission && step == Step.COPYING) {
                sendSample();
                sendSamplesUntilAdmitted();
              }
            });
  }

  private void endAdmissionWait() {
    if (isAwaitingAdmission) {
      isAwaitingAdmission = false;
      continueCopy();
    }
  }

  /**
   * Returns false if it has aborted, or will run {@code retry} because a spill is being written.
   */
  private boolean trySendChunk(StateCopy source, Pace pace, Runnable retry) {
    boolean wasThrottling = source.isThrottling();
    Bytes entries;
    try {
      entries = source.readChunk();
    } catch (IOException e) {
      abort(e.toString());
      return false;
    }
    if (entries.length() > 0) {
      send(new MigrationMessage.Chunk(entries, pace));
      if (pace == Pace.PACED) {
        pacer.chargeChunk(entries.length());
      }
      isChunkPaced = pace == Pace.PACED;
      return true;
    }
    if (step == Step.COPYING && source.isThrottling() && !wasThrottling) {
      setTimeout(PAUSE_TIMEOUT);
    }
    worker.loop().schedule(SPILL_POLL_INTERVAL, retry);
    return false;
  }

  private void freeze() {
    if (step != Step.COPYING || export == null || !task.isRunning()) {
      return;
    }
    if (task.getQueuedBytes() > MAX_QUEUED_BYTES) {
      abort("its queues hold " + task.getQueuedBytes() + " bytes, over " + MAX_QUEUED_BYTES);
      return;
    }
    step = Step.FROZEN;
    freezeNanos = worker.loop().getNanoTime();
    setTimeout(PAUSE_TIMEOUT);
    task.freeze();
    sendLastDelta(task.takeSnapshot());
  }

  private void sendLastDelta(TaskSnapshot snapshot) {
    if (step != Step.FROZEN || copy == null || owned.isClosed()) {
      return;
    }
    while (!copy.isComplete()) {
      if (!trySendChunk(copy, Pace.LAST_DELTA, () -> sendLastDelta(snapshot))) {
        return;
      }
    }
    GroupCommit groupCommit = worker.taskServices().groupCommit();
    groupCommit.commitNow(
        logEndIndex -> {
          if (step == Step.FROZEN) {
            step = Step.HANDED_OVER;
            handoverNanos = worker.loop().getNanoTime();
            send(
                new MigrationMessage.Handover(
                    snapshot,
                    owned.getCheckpoint(),
                    logEndIndex,
                    task.getCallGuard().listRecordsToSkip()));
          }
        });
  }

  private void abort(String reason) {
    if (step == Step.ENDED) {
      return;
    }
    Step abortedStep = step;
    step = Step.ENDED;
    if (owned.isClosed()) {
      if (abortedStep == Step.HANDED_OVER) {
        recordMove();
      }
      end();
      return;
    }
    LOG.warn(
        "Aborting the migration of {} to {} while {}: {}",
        task.getId(),
        target.getNodeId(),
        abortedStep,
        reason);
    if (abortedStep == Step.HANDED_OVER) {
      retainTask();
      return;
    }
    if (abortedStep == Step.FROZEN) {
      recordPause();
      task.resume();
    }
    end();
  }

  private void retainTask() {
    table.claimNextEpoch(
        task.getId(),
        new Command.RetainTask(task.getId(), owned.getEpoch(), worker.getIncarnation()),
        outcome -> {
          if (outcome.isAccepted()) {
            owned.advanceEpoch();
            task.resume();
          }
          recordPause();
          end();
        });
  }

  private void recordMove() {
    recordPause();
    LOG.info(
        "Moved {} to {}: upload {} ms, copy {} ms for {} bytes, last commit {} ms, handover {} ms",
        task.getId(),
        target.getNodeId(),
        Duration.ofNanos(offerNanos - startNanos).toMillis(),
        Duration.ofNanos(freezeNanos - offerNanos).toMillis(),
        Objects.requireNonNull(copy).getCopiedBytes(),
        Duration.ofNanos(handoverNanos - freezeNanos).toMillis(),
        Duration.ofNanos(worker.loop().getNanoTime() - handoverNanos).toMillis());
  }

  private void recordPause() {
    worker
        .taskServices()
        .metrics()
        .addMigrationPause(Duration.ofNanos(worker.loop().getNanoTime() - freezeNanos));
  }

  private void setTimeout(Duration duration) {
    timeout.cancel();
    timeout =
        worker
            .loop()
            .schedule(duration, () -> abort("no progress for " + duration.toMillis() + " ms"));
  }

  private void send(MigrationMessage message) {
    Objects.requireNonNull(connection).send(message);
  }
}
