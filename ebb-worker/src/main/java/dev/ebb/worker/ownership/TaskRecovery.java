package dev.ebb.worker.ownership;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.metadata.LogRange;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.cluster.metadata.RecoveryOverride;
import dev.ebb.cluster.metadata.TaskFaults;
import dev.ebb.log.recovery.LogReader;
import dev.ebb.log.recovery.PrefetchingReader;
import dev.ebb.state.TaskStore;
import dev.ebb.worker.format.LogParts;
import dev.ebb.worker.format.LogRecord;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.ingress.TransientState;
import dev.ebb.worker.task.Task;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds a task from its ownership record: promotes its standby or loads the checkpoint, then
 * replays what the log ranges have beyond that. While it cannot go on, it watches that record for
 * an operator's decision.
 *
 * <p>It can start speculatively, while the previous owner is only suspected. Until its route is
 * confirmed, the task then repeats what that owner has logged, stores nothing and admits nothing.
 */
final class TaskRecovery implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TaskRecovery.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int POLLS_PER_OWNERSHIP_READ = 10;

  /** A recovery that lasts longer is taken to wait, for an operator or for another task. */
  private static final Duration MIN_WAIT_DURATION = Duration.ofSeconds(10);

  /** A task that has waited for its store at this many polls no longer delays the others' reads. */
  private static final int MAX_STORE_WAIT_POLL_COUNT = 20;

  /** Learns of a recovery's progress. */
  interface Listener {
    /** Receives the task, which is still to replay. */
    void onLoaded(OwnedTask task);

    /** Reports that the previous owner has changed the ownership record during a speculation. */
    void onSpeculationFailed();

    /** Reports, with some delay, that the task serves. */
    void onRecovered(TaskId task);
  }

  private final Route route;
  private final WorkerServices worker;
  private final RecoveryReads logReads;
  private final Promotion.Source standbys;
  private final Listener listener;
  private @Nullable PrefetchingReader reader;
  private CompletableFuture<TaskStore> opening = new CompletableFuture<>();
  private @Nullable Task loadedTask;
  private @Nullable Promotion promotion;

  /** The previous owner's record from which the task is loaded, until the route is confirmed. */
  private @Nullable Ownership speculationBase;

  private @Nullable Cancellable poller;
  private @Nullable String manifestFailure;
  private TaskFaults faults = TaskFaults.NONE;
  private boolean isReadingOwnership;
  private boolean hasStartedLoading;
  private boolean isLogRead;
  private boolean isClosed;
  private final long startNanos;
  private long loadMs;
  private long logReadMs;
  private long pollCount;
  private long unreplayedBytes;
  private int storeWaitPollCount;

  TaskRecovery(
      Route route,
      WorkerServices worker,
      RecoveryReads logReads,
      Promotion.Source standbys,
      Listener listener) {
    this.standbys = standbys;
    this.route = route;
    this.worker = worker;
    this.logReads = logReads;
    this.listener = listener;
    startNanos = worker.loop().getNanoTime();
  }

  Route getRoute() {
    return route;
  }

  Optional<Task> findTask() {
    return Optional.ofNullable(loadedTask);
  }

  void startSpeculation() {
    whenSucceeded(
        worker.control().describeTask(route.task()),
        ownership -> {
          if (poller == null
              && ownership.epoch() == route.epoch() - 1
              && ownership.faults().equals(TaskFaults.NONE)) {
            speculationBase = ownership;
            loadCheckpoint(ownership);
          }
        });
  }

  /** Call it once the task has the route. */
  void start() {
    poller = worker.loop().schedulePeriodically(POLL_INTERVAL, this::poll);
    if (reader != null) {
      reader.retryNow();
    }
    worker
        .control()
        .findOwnRecord(route)
        .ifPresentOrElse(this::followOwnership, this::readOwnership);
  }

  /** Returns whether the task is still to be loaded, or to receive blocks. */
  boolean isReading() {
    return !isLogRead;
  }

  boolean isStoppedByCrashes() {
    return !hasStartedLoading && faults.isCrashLimitReached();
  }

  /** Returns whether the task serves. The recovery of a halted task lasts until it continues. */
  boolean isServing() {
    return loadedTask != null && loadedTask.isServing();
  }

  /** Returns whether the task waits, and has no entry in this worker's log. */
  boolean isWaitingUnlogged() {
    if (loadedTask != null && !loadedTask.getReplay().isOnlyRepeating()) {
      return false;
    }
    return isStoppedByCrashes()
        || (loadedTask != null && loadedTask.getLifecycle().isStopped())
        || getElapsedMs() >= MIN_WAIT_DURATION.toMillis();
  }

  String describeProgress() {
    if (isStoppedByCrashes()) {
      return faults.describeStop();
    }
    if (manifestFailure != null) {
      return manifestFailure;
    }
    return reader == null ? "loading the checkpoint" : reader.describeWait();
  }

  @Override
  public void close() {
    if (speculationBase != null && loadedTask != null && !isClosed) {
      loadedTask.close();
    }
    isClosed = true;
    setUnreplayedBytes(0);
    opening.cancel(false);
    if (poller != null) {
      poller.cancel();
    }
    if (reader != null) {
      reader.close();
    }
  }

  private void poll() {
    if (unreplayedBytes > 0 && loadedTask != null) {
      releaseReadsIfBlocked(loadedTask);
    }
    boolean isWaitingForLog = reader != null && !reader.describeWait().isEmpty();
    if (loadedTask != null && loadedTask.isServing() && !loadedTask.getInput().isHalted()) {
      if (findTransientState() == null) {
        LOG.info(
            "{} recovered in {} ms, with {} ms for its {}, {} ms for its log and {} ms of"
                + " execution",
            route.task(),
            getElapsedMs(),
            loadMs,
            promotion == null ? "checkpoint" : "standby",
            logReadMs,
            loadedTask.getTurns().getTotalExecutionNanos() / 1_000_000);
      }
      listener.onRecovered(route.task());
    } else if (++pollCount % POLLS_PER_OWNERSHIP_READ == 0
        && !isReadingOwnership
        && (faults.isCrashLimitReached()
            || isWaitingForLog
            || (loadedTask != null && loadedTask.getLifecycle().isStopped()))) {
      readOwnership();
    }
  }

  /** A blocked task may wait for another one, whose recovery needs to read. */
  private void releaseReadsIfBlocked(Task task) {
    if (task.getTurns().canProcess()) {
      storeWaitPollCount = 0;
    } else if (!task.getExecutor().isWaitingForStore()
        || ++storeWaitPollCount > MAX_STORE_WAIT_POLL_COUNT) {
      setUnreplayedBytes(0);
    }
  }

  private void setUnreplayedBytes(long byteCount) {
    logReads.addUnreplayedBytes(byteCount - unreplayedBytes);
    unreplayedBytes = byteCount;
    storeWaitPollCount = 0;
  }

  private void readOwnership() {
    isReadingOwnership = true;
    whenSucceeded(
        worker.control().describeTask(route.task()),
        ownership -> {
          isReadingOwnership = false;
          followOwnership(ownership);
        });
  }

  private void followOwnership(Ownership ownership) {
    // A later epoch means that this worker is fenced, which it is about to learn.
    if (ownership.epoch() != route.epoch()) {
      return;
    }
    if (speculationBase != null) {
      endSpeculation(speculationBase, ownership);
      return;
    }
    faults = ownership.faults();
    applyOverride();
    if (loadedTask != null && loadedTask.getInput().isHalted() && !faults.isCrashLimitReached()) {
      loadedTask.getInput().continueProcessing(faults.recordsToSkip());
    }
    if (!hasStartedLoading && faults.allowsReplay()) {
      Optional.ofNullable(standbys.promoteStandby(ownership))
          .ifPresentOrElse(
              promoted -> openStandby(ownership, promoted), () -> loadCheckpoint(ownership));
    }
  }

  private void endSpeculation(Ownership base, Ownership current) {
    if (!current.continues(base)) {
      listener.onSpeculationFailed();
      return;
    }
    speculationBase = null;
    if (loadedTask != null) {
      activateTask(loadedTask, current);
    }
  }

  private void activateTask(Task task, Ownership ownership) {
    task.getStore().activate();
    task.getReplay().setSpeculative(false);
    var owned = new OwnedTask(task, route.epoch(), ownership.checkpoint());
    List<Incarnation> writers = ownership.ranges().stream().map(range -> range.writer()).toList();
    if (promotion != null && promotion.transientState() != null) {
      owned.recordHandover(writers, promotion.storedObjects());
    } else {
      task.getInput()
          .watchPreviousOwners(
              new FailedOwners(worker, writers.stream().map(Incarnation::node).toList(), writers));
    }
    listener.onLoaded(owned);
    if (isLogRead) {
      markEndOfLog(task);
    }
  }

  /** A task that was handed over goes on where it was frozen, with the backlog that it had. */
  private void markEndOfLog(Task task) {
    TransientState transientState = findTransientState();
    if (transientState != null) {
      task.getInput().restoreTransientState(transientState);
      task.getInput()
          .watchPreviousOwners(
              new FailedOwners(worker, transientState.failoverWait().failedNodes(), List.of()));
      task.getReplay().serveBeforeBacklog(Objects.requireNonNull(promotion).onServing());
    }
    task.getReplay().markEndOfLog();
  }

  /** Returns null unless the previous owner has handed the task over. */
  private @Nullable TransientState findTransientState() {
    return promotion == null ? null : promotion.transientState();
  }

  private void applyOverride() {
    if (reader != null && faults.waiver() == RecoveryOverride.LOSS) {
      reader.acceptLoss();
    }
    if (loadedTask != null) {
      loadedTask.getReplay().grantOverride(faults.waiver());
    }
  }

  private void loadCheckpoint(Ownership ownership) {
    hasStartedLoading = true;
    worker
        .checkpointStore()
        .readManifest(
            ownership.checkpoint(),
            manifest -> openStore(ownership, manifest),
            reason -> manifestFailure = reason,
            () -> isClosed);
  }

  private void openStore(Ownership ownership, Manifest manifest) {
    manifestFailure = null;
    if (isClosed) {
      return;
    }
    // The open range in this worker's own log has nothing for the task yet.
    startReading(
        ownership.ranges().stream()
            .filter(
                range -> range.endIndex() != LogRange.OPEN || !range.writer().equals(route.owner()))
            .toList());
    opening = worker.stateEngine().open(route.task(), route.epoch(), manifest.runs(), null);
    whenOpened(
        store -> {
          store.adoptWorkingSet(manifest.workingSet());
          store.preloadState();
          startReplay(ownership, createTask(store, manifest.snapshot()));
        },
        /* onFailure= */ () -> {});
  }

  private void openStandby(Ownership ownership, Promotion promoted) {
    hasStartedLoading = true;
    promotion = promoted;
    Cut cut = promoted.cut();
    startReading(cut.listLaterRanges(ownership.ranges(), promoted.previousOwner()));
    opening = promoted.store();
    whenOpened(
        store -> {
          Task task = createTask(store, cut.snapshot());
          task.getReplay().startFromStandby(cut.seriesBase());
          startReplay(ownership, task);
        },
        () -> {
          promotion = null;
          Objects.requireNonNull(reader).close();
          reader = null;
          loadCheckpoint(ownership);
        });
  }

  private void startReading(List<LogRange> ranges) {
    reader =
        new PrefetchingReader(
            worker.loop(),
            logReads.getPrefetchBudget(),
            ranges.stream().map(this::createReader).toList());
  }

  private void whenOpened(Consumer<TaskStore> onOpened, Runnable onFailure) {
    worker
        .loop()
        .whenComplete(
            opening,
            store -> {
              if (isClosed) {
                store.close();
              } else {
                onOpened.accept(store);
              }
            },
            _ -> {
              if (!isClosed) {
                onFailure.run();
              }
            });
  }

  private Task createTask(TaskStore store, TaskSnapshot snapshot) {
    return new Task(route.task(), worker.resources(), worker.pipeline(), store, snapshot);
  }

  private void startReplay(Ownership ownership, Task task) {
    // The ownership record keeps a request until the next checkpoint, even if it has been met.
    TransientState transientState = findTransientState();
    if (transientState == null || transientState.isHalted()) {
      task.getTurns().getCallGuard().addRecordsToSkip(faults.recordsToSkip());
    }
    if (faults.isCrashLimitReached()) {
      task.getInput().haltProcessing(faults.describeStop(), faults.hasFailedAfterFirstKey());
    }
    loadedTask = task;
    loadMs = getElapsedMs();
    applyOverride();
    if (speculationBase == null) {
      activateTask(task, ownership);
    } else {
      task.getReplay().setSpeculative(true);
    }
    readBlocks(task);
  }

  private LogReader createReader(LogRange range) {
    return new LogReader(
        worker.loop(),
        logReads.getConnections(),
        worker.control(),
        range,
        LogParts.getTag(route.task()));
  }

  private void readBlocks(Task task) {
    long startMs = getElapsedMs();
    setUnreplayedBytes(0);
    whenSucceeded(
        Objects.requireNonNull(reader).readNext(),
        payloads -> {
          logReadMs += getElapsedMs() - startMs;
          if (payloads.isEmpty()) {
            isLogRead = true;
            if (speculationBase == null) {
              markEndOfLog(task);
            }
          } else {
            List<LogRecord> records = LogParts.decodeRecords(task.getId(), payloads);
            setUnreplayedBytes(records.stream().mapToLong(LogRecord::getSizeBytes).sum());
            task.getReplay().addRecords(records, () -> readBlocks(task));
          }
        });
  }

  private long getElapsedMs() {
    return (worker.loop().getNanoTime() - startNanos) / 1_000_000;
  }

  private <T> void whenSucceeded(CompletableFuture<T> future, Consumer<T> callback) {
    worker
        .loop()
        .whenSucceeded(
            future,
            result -> {
              if (!isClosed) {
                callback.accept(result);
              }
            });
  }
}
