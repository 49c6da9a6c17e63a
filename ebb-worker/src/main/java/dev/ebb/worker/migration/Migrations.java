package dev.ebb.worker.migration;

import dev.ebb.api.codec.DecodingException;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.ControlMessage.Migrate;
import dev.ebb.cluster.control.ControlMessage.MigrationAborted;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.worker.ownership.OwnedTask;
import dev.ebb.worker.ownership.TaskTable;
import dev.ebb.worker.ownership.WorkerServices;
import dev.ebb.worker.warmup.WarmUpController;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The migrations from and to one worker. */
public final class Migrations implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Migrations.class);

  /** One report may show only a burst. */
  private static final int MIN_SATURATED_REPORTS = 2;

  /** On a ramp, a source whose work waits for this part of a second is late a few seconds later. */
  private static final double NEAR_SATURATION_FRACTION = 0.05;

  /** A worker's first task of a chain needs its core for new connections and cold code. */
  private static final Duration FIRST_TASK_DURATION = Duration.ofSeconds(1);

  private final WorkerServices worker;
  private final TaskTable table;
  private final Map<TaskId, Attempt> attempts = new LinkedHashMap<>();
  private final Map<Connection<MigrationMessage>, InboundMigration> inbound = new LinkedHashMap<>();
  private final WarmUpController warmUp;

  private final CopyPacer pacer;
  private final Cancellable listener;
  private int saturatedReportCount;

  public Migrations(WorkerServices worker, TaskTable table, WarmUpController warmUp) {
    this.worker = worker;
    this.table = table;
    this.warmUp = warmUp;

    pacer = new CopyPacer(worker.loop(), worker.background());
    listener =
        worker.network().listen(MigrationMessage.PROTOCOL, worker.loop(), new InboundReceiver());
  }

  /** Starts to move a task, unless the request is stale or a repeat. */
  public void startMigration(Migrate request) {
    Member target = worker.control().findLiveMember(request.target());
    if (target != null) {
      table.transferWaitingTask(request.task(), request.epoch(), request.target());
    }
    OwnedTask owned = table.getOwnedTask(request.task());
    if (owned == null || target == null || owned.getEpoch() != request.epoch()) {
      return;
    }
    Attempt previous = attempts.get(request.task());
    // A migration could not end then, and would exclude the checkpoints that free the disks.
    boolean isLogStalled = worker.taskServices().groupCommit().isStalled();
    if (isLogStalled && previous != null && previous.migration != null) {
      previous.migration.abort("its source's log has stalled");
    }
    if (previous != null && previous.request.attemptId() == request.attemptId()) {
      previous.reportAbort();
      return;
    }
    if (previous != null && previous.migration != null) {
      previous.migration.abort("the leader has replaced the request");
    }
    // Otherwise a repeat of the request will start it.
    if (owned.getTask().isRunning()
        && !isLogStalled
        && (previous == null || previous.migration == null)) {
      var attempt = new Attempt(request);
      attempts.put(request.task(), attempt);
      attempt.migration =
          new OutboundMigration(
              worker,
              table,
              owned,
              target,
              () -> saturatedReportCount >= MIN_SATURATED_REPORTS,
              pacer.addCopy(),
              attempt);
      attempt.migration.start(Duration.ofMillis(request.timeoutMs()));
    }
  }

  public void observeLoad(WorkerReport report) {
    boolean isSaturated = 2 * report.saturatedNanos() > report.intervalNanos() * report.coreCount();
    saturatedReportCount = isSaturated ? saturatedReportCount + 1 : 0;
    boolean isNearSaturation =
        report.saturatedNanos()
            > NEAR_SATURATION_FRACTION * report.intervalNanos() * report.coreCount();
    for (Attempt attempt : attempts.values()) {
      if (isNearSaturation && attempt.migration != null) {
        attempt.migration.endTargetWarmUp();
      }
    }
  }

  /** Cancels the copies that can no longer commit, such as one whose source has gone silent. */
  public void onRouteChanged(Route route) {
    Attempt attempt = attempts.get(route.task());
    if (attempt != null
        && attempt.abortReason != null
        && !route.owner().equals(worker.getIncarnation())) {
      attempts.remove(route.task());
    }
    cancelInbound(
        migration ->
            migration.getTask().equals(route.task()) && migration.getSourceEpoch() < route.epoch());
  }

  @Override
  public void close() {
    listener.cancel();
    cancelInbound(_ -> true);
    for (Attempt attempt : attempts.values()) {
      if (attempt.migration != null) {
        attempt.migration.end();
      }
    }
  }

  private void cancelInbound(Predicate<InboundMigration> predicate) {
    List<InboundMigration> cancelled = inbound.values().stream().filter(predicate).toList();
    inbound.values().removeAll(cancelled);
    cancelled.forEach(InboundMigration::cancel);
  }

  /**
   * A task's latest outbound migration. It outlasts that, so that a repeated request starts no
   * other.
   */
  private final class Attempt implements OutboundMigration.Listener {
    final Migrate request;
    @Nullable OutboundMigration migration;
    @Nullable String abortReason;

    Attempt(Migrate request) {
      this.request = request;
    }

    @Override
    public void onAborted(String reason) {
      LOG.warn(
          "Aborting the migration of {} to {}: {}",
          request.task(),
          request.target().node(),
          reason);
      abortReason = reason;
      reportAbort();
    }

    @Override
    public void onEnded() {
      migration = null;
    }

    void reportAbort() {
      if (abortReason != null) {
        worker
            .control()
            .reportAbort(new MigrationAborted(request.task(), request.attemptId(), abortReason));
      }
    }
  }

  private final class InboundReceiver implements Receiver<MigrationMessage> {
    @Override
    public void onMessage(Connection<MigrationMessage> connection, MigrationMessage message) {
      InboundMigration migration = inbound.get(connection);
      switch (message) {
        case MigrationMessage.Offer offer when migration == null -> accept(connection, offer);
        case MigrationMessage.EndWarmUp _ when migration != null -> warmUp.endWarmUp();
        case MigrationMessage.Chunk chunk when migration != null ->
            importChunk(connection, migration, chunk);

        case MigrationMessage.Handover handover when migration != null -> {
          inbound.remove(connection);
          int chain = migration.getTask().chain();
          if (table.listTasks().stream().noneMatch(task -> task.getId().chain() == chain)) {
            pacer.suspendCopies(FIRST_TASK_DURATION);
          }
          migration.commit(handover);
        }
        default -> refuse(connection);
      }
    }

    @Override
    public void onClose(Connection<MigrationMessage> connection) {
      InboundMigration migration = inbound.remove(connection);
      if (migration != null) {
        migration.cancel();
      }
    }

    private void importChunk(
        Connection<MigrationMessage> connection,
        InboundMigration migration,
        MigrationMessage.Chunk chunk) {
      try {
        migration.importChunk(chunk);
      } catch (DecodingException e) {
        LOG.warn("Refusing the migration of {}: {}", migration.getTask(), e.getMessage());
        refuse(connection);
      }
    }

    private void refuse(Connection<MigrationMessage> connection) {
      onClose(connection);
      connection.close();
    }

    private void accept(Connection<MigrationMessage> connection, MigrationMessage.Offer offer) {
      if (!offer.target().equals(worker.getIncarnation())
          || !worker.taskServices().versions().getLayout().hasTask(offer.task())
          || !table.isAbsent(offer.task())) {
        connection.close();
        return;
      }
      if (offer.isUrgent()) {
        warmUp.endWarmUp();
      }
      cancelInbound(earlier -> earlier.getTask().equals(offer.task()));
      var migration = new InboundMigration(worker, table, connection, offer, pacer.addCopy());
      inbound.put(connection, migration);
      warmUp.whenEnded(migration::start);
    }
  }
}
