package dev.ebb.state.engine;

import dev.ebb.state.cache.Snapshot;
import dev.ebb.state.cache.TaskCache;
import dev.ebb.state.storage.Background;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes snapshots of a task's dirty entries as runs, in the order in which they were taken. */
final class Flusher implements RunBuilder.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Flusher.class);

  /** The store that uses the flusher at present. */
  interface Listener {
    /** Returns whether flushes compete with the loop for the CPU. */
    boolean isFlushUrgent();

    /** Called while the entries of {@code output} are still dirty. */
    void onFlushStarting(FlushOutput output);

    /** Called before the actions that wait for the flush. */
    void onRunsAdded(List<Run> runs);

    void onFlushed();
  }

  private final StateServices services;
  private final TaskCache cache;
  private final RunSet runSet;
  private final FlushHistory history;
  private final Deque<Flush> flushes = new ArrayDeque<>();
  private @Nullable Listener listener;
  private Expiry expiry = Expiry.NONE;
  private long pendingBytes;
  private long totalBytes;
  private int failureCount;
  private boolean isClosed;

  Flusher(StateServices services, TaskCache cache, RunSet runSet, FlushHistory history) {
    this.services = services;
    this.cache = cache;
    this.runSet = runSet;
    this.history = history;
  }

  /** Replaces the listener, and discards the actions that wait for flushes. */
  void setListener(Listener newListener) {
    listener = newListener;
    flushes.forEach(flush -> flush.actions().clear());
  }

  /** Takes a snapshot of the dirty entries, if there are any. */
  void flush() {
    if (cache.getDirtyBytes() == 0) {
      return;
    }
    totalBytes += cache.getDirtyBytes();
    FlushOutput output = history.addFlush(cache.getDirtyBytes());
    getListener().onFlushStarting(output);
    Snapshot snapshot = cache.startFlush();
    pendingBytes += snapshot.getByteCount();
    flushes.add(new Flush(snapshot, output, expiry, new ArrayList<>()));
    if (flushes.size() == 1) {
      writeFirstSnapshot();
    }
  }

  /** Runs {@code action} when the runs hold the snapshots taken so far, and no later one. */
  void whenFlushed(Runnable action) {
    if (isIdle()) {
      action.run();
    } else {
      flushes.getLast().actions().add(action);
    }
  }

  void updateExpiry(UnaryOperator<Expiry> update) {
    expiry = update.apply(expiry);
  }

  /**
   * Returns the expiry that a merge may apply. A checkpoint that waits for a flush may list the
   * merge's output, and its replay starts at the time of its capture.
   */
  Expiry getSettledExpiry() {
    return isIdle() ? expiry : flushes.element().expiry();
  }

  boolean isIdle() {
    return flushes.isEmpty();
  }

  /** Returns the size of the snapshots that are not yet written. */
  long getPendingBytes() {
    return pendingBytes;
  }

  /** Returns the size of the dirty entries of all snapshots so far. */
  long getTotalBytes() {
    return totalBytes;
  }

  /** Cancels the flushes. The snapshots are freed once no other thread reads them. */
  void close() {
    isClosed = true;
  }

  @Override
  public boolean isUrgent() {
    return getListener().isFlushUrgent();
  }

  @Override
  public boolean isCancelled() {
    return isClosed;
  }

  /** A snapshot pins memory, so a flush uses the budget and never waits for it. */
  @Override
  public Duration getTimeout() {
    return Duration.ZERO;
  }

  @Override
  public void onSuccess(List<Run> runs) {
    services.flushPermits().release();
    failureCount = 0;
    Flush flush = flushes.remove();
    pendingBytes -= flush.snapshot().getByteCount();
    flush.snapshot().free();
    flush.output().setRuns(runs);
    if (flush.output().isSuperseded) {
      runs.forEach(run -> run.localFile.discard());
    } else {
      runSet.append(runs);
    }
    cache.finishFlush();
    getListener().onRunsAdded(runs);
    if (!isIdle()) {
      writeFirstSnapshot();
    }
    flush.actions().forEach(Runnable::run);
    getListener().onFlushed();
  }

  @Override
  public void onAbort(@Nullable IOException failure) {
    services.flushPermits().release();
    if (failure == null) {
      flushes.forEach(flush -> flush.snapshot().free());
      flushes.clear();
      return;
    }
    if (Background.shouldLog(++failureCount)) {
      LOG.warn("Cannot write a run of {}, retrying: {}", runSet, failure.toString());
    }
    services.background().scheduleRetry(failureCount, this::writeFirstSnapshot);
  }

  private void writeFirstSnapshot() {
    Snapshot snapshot = flushes.element().snapshot();
    List<Run> olderRuns = runSet.getRuns();
    LongPredicate needsTombstone =
        flushes.element().output().keepsTombstones
            ? _ -> true
            : hash -> Run.mayContain(olderRuns, hash);
    var builder =
        new RunBuilder(
            services,
            snapshot.openSource(),
            snapshot.getByteCount(),
            needsTombstone,
            flushes.element().expiry(),
            runSet::createName,
            RunBuilder.Kind.FLUSH);
    services.flushPermits().acquire(() -> builder.start(this));
  }

  private Listener getListener() {
    return Objects.requireNonNull(listener);
  }

  private record Flush(
      Snapshot snapshot, FlushOutput output, Expiry expiry, List<Runnable> actions) {}
}
