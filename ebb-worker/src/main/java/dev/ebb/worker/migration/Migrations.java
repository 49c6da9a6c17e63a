package dev.ebb.worker.migration;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.worker.commit.GroupCommit;
import dev.ebb.worker.ownership.OwnedTask;
import dev.ebb.worker.ownership.TaskTable;
import dev.ebb.worker.ownership.WorkerServices;
import dev.ebb.worker.standby.StandbyFeed;
import dev.ebb.worker.standby.StandbyFeeds;
import dev.ebb.worker.task.Task;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The migrations from one worker. */
public final class Migrations implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Migrations.class);

  private final WorkerServices worker;
  private final TaskTable table;
  private final StandbyFeeds feeds;
  private final Map<TaskId, Attempt> attempts = new LinkedHashMap<>();

  private final OverloadDetector overloads = new OverloadDetector();

  /** Rounds then leave no idle time for a handover. */
  private boolean isSaturated;

  public Migrations(WorkerServices worker, TaskTable table, StandbyFeeds feeds) {
    this.worker = worker;
    this.table = table;
    this.feeds = feeds;
  }

  /** Starts to move a task, unless the request is stale or a repeat. */
  public void startMigration(ControlMessage.Migrate request) {
    Member target = worker.control().findLiveMember(request.target());
    if (target != null) {
      table.transferWaitingTask(request.task(), request.epoch(), request.target());
    }
    OwnedTask owned = table.getOwnedTask(request.task());
    if (owned == null || target == null || owned.getEpoch() != request.epoch()) {
      return;
    }
    Attempt previous = attempts.get(request.task());
    // A migration could not end then, and its commit would queue behind the log.
    boolean isLogStalled = worker.resources().groupCommit().isStalled();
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
      StandbyFeed feed = feeds.openFeed(owned, target);
      if (worker.stateEngine().isDiskFull() && (!feed.isSeeded() || previous != null)) {
        transferWithoutStandby(owned, attempt);
        return;
      }
      var migration = new Migration(worker, table, owned, feed, attempt);
      attempt.migration = migration;
      migration.start(
          Duration.ofMillis(request.timeoutMs()), isSaturated || overloads.isOverloaded());
    }
  }

  /** Asks the leader for moves while this worker falls behind. */
  public void tick() {
    Duration busyTime = worker.resources().scheduler().getBusyTime();
    if (overloads.isReportDue(busyTime, worker.control().getFlushInterval())) {
      worker
          .control()
          .reportOverload(
              new ControlMessage.Overloaded(busyTime.toMillis(), table.getQueueDelay().toMillis()));
    }
  }

  public void observeLoad(WorkerReport report) {
    isSaturated = report.showsSaturation();
  }

  /** Forgets the failed attempt of a task that has left. */
  public void onRouteChanged(Route route) {
    Attempt attempt = attempts.get(route.task());
    if (attempt != null
        && attempt.abortReason != null
        && !route.owner().equals(worker.getIncarnation())) {
      attempts.remove(route.task());
    }
  }

  @Override
  public void close() {
    for (Attempt attempt : attempts.values()) {
      if (attempt.migration != null) {
        attempt.migration.end();
      }
    }
  }

  /** A seed needs a flush. Without one, the target recovers the task as after a failure. */
  private void transferWithoutStandby(OwnedTask owned, Attempt attempt) {
    Task task = owned.getTask();
    LOG.warn("The disk is full, so {} recovers {}", attempt.request.target().node(), task.getId());
    task.freeze();
    GroupCommit groupCommit = worker.resources().groupCommit();
    var logEndIndex = new AtomicLong();
    groupCommit.commitTasks(
        List.of(task.getLog()), () -> submitTransfer(owned, attempt, logEndIndex.get()));
    logEndIndex.set(groupCommit.getNextIndex());
  }

  private void submitTransfer(OwnedTask owned, Attempt attempt, long logEndIndex) {
    if (owned.isClosed()) {
      return;
    }
    TaskId id = owned.getTask().getId();
    table.claimNextEpoch(
        id,
        new Command.TransferTask(id, owned.getEpoch(), attempt.request.target(), logEndIndex, 0),
        outcome -> {
          if (!outcome.isAccepted() && !owned.isClosed()) {
            owned.getTask().resume();
            attempt.onAborted("the transfer was rejected");
          }
        });
  }

  /** A task's latest migration. It outlasts that, so that a repeated request starts no other. */
  private final class Attempt implements Migration.Listener {
    final ControlMessage.Migrate request;
    @Nullable Migration migration;
    @Nullable String abortReason;

    Attempt(ControlMessage.Migrate request) {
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
            .reportAbort(
                new ControlMessage.MigrationAborted(
                    request.task(), request.attemptId(), abortReason));
      }
    }
  }
}
