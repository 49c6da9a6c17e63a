package dev.ebb.worker.serving;

import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.worker.commit.GroupCommit;
import dev.ebb.worker.execution.TaskLog;
import dev.ebb.worker.task.Task;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes reads linearizable. No task gets a new owner before it is frozen or its owner's log is
 * sealed. So a read of a running task was current if a later log entry becomes durable. One entry
 * is in flight at a time, and the next confirms all reads that have arrived meanwhile.
 */
public final class ReadBarrier implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

  private final EventLoop loop;
  private final GroupCommit groupCommit;
  private final ArrayDeque<CompletableFuture<Boolean>> queuedReads = new ArrayDeque<>();
  private final Set<Task> tasksToCommit = new LinkedHashSet<>();
  private List<CompletableFuture<Boolean>> readsInFlight = List.of();
  private boolean isCommitting;
  private boolean isClosed;

  public ReadBarrier(EventLoop loop, GroupCommit groupCommit) {
    this.loop = loop;
    this.groupCommit = groupCommit;
  }

  @Override
  public void close() {
    isClosed = true;
    Stream.concat(readsInFlight.stream(), queuedReads.stream())
        .toList()
        .forEach(read -> read.complete(false));
  }

  /**
   * Passes {@code result}, which the caller has just read from the durable part of {@code task}, to
   * {@code callback}. It passes nothing if the task may have had another owner.
   */
  <T> void confirmRead(Task task, T result, Consumer<Optional<T>> callback) {
    if (!task.isRunning() || isClosed) {
      callback.accept(Optional.empty());
      return;
    }
    var read = new CompletableFuture<Boolean>();
    Cancellable timeout = loop.schedule(TIMEOUT, () -> read.complete(false));
    loop.whenSucceeded(
        read,
        isConfirmed -> {
          timeout.cancel();

          callback.accept(isConfirmed ? Optional.of(result) : Optional.empty());
        });
    while (!queuedReads.isEmpty() && queuedReads.getFirst().isDone()) {
      var _ = queuedReads.removeFirst(); // It has timed out.
    }
    queuedReads.add(read);
    if (!isCommitting) {
      isCommitting = true;
      loop.execute(this::commitReads);
    }
  }

  /**
   * Like {@link #confirmRead}, for state, which may be behind the log or ahead of it. It calls
   * {@code read} once the logged inputs are processed, and {@code callback} once the processed ones
   * are durable. It repeats a {@code read} that returns null.
   */
  <T> void readState(Task task, Supplier<@Nullable T> read, Consumer<Optional<T>> callback) {
    new StateRead<>(task, task.getLog().getLoggedEndBlockNumber(), read, callback).poll();
  }

  /**
   * Like {@link #readState}, for state that changes before its input is acknowledged. It awaits no
   * backlog, so a halted task can serve it.
   */
  <T> void readAcknowledgedState(
      Task task, Supplier<@Nullable T> read, Consumer<Optional<T>> callback) {
    new StateRead<>(task, task.getLog().getReleasedEndBlockNumber(), read, callback).poll();
  }

  private void commitReads() {
    readsInFlight = List.copyOf(queuedReads);
    List<TaskLog> tasks = tasksToCommit.stream().map(Task::getLog).toList();
    queuedReads.clear();
    tasksToCommit.clear();
    isCommitting = !readsInFlight.isEmpty() && !isClosed;
    if (isCommitting) {
      groupCommit.commitTasks(
          tasks,
          () -> {
            readsInFlight.forEach(read -> read.complete(true));
            loop.execute(this::commitReads);
          });
    }
  }

  private final class StateRead<T> {
    private final Task task;
    private final Supplier<@Nullable T> read;
    private final Consumer<Optional<T>> callback;
    private final long endBlockNumber;
    private final long deadlineNanos = loop.getNanoTime() + TIMEOUT.toNanos();

    StateRead(
        Task task,
        long endBlockNumber,
        Supplier<@Nullable T> read,
        Consumer<Optional<T>> callback) {
      this.task = task;
      this.read = read;
      this.callback = callback;
      this.endBlockNumber = endBlockNumber;
    }

    void poll() {
      T result = tryRead();
      if (result != null) {
        if (task.getLog().mayHaveUnloggedState()) {
          tasksToCommit.add(task);
        }
        confirmRead(task, result, callback);
      } else if (task.isServing() && loop.getNanoTime() - deadlineNanos < 0) {
        loop.schedule(POLL_INTERVAL, this::poll);
      } else {
        callback.accept(Optional.empty());
      }
    }

    private @Nullable T tryRead() {
      try {
        return task.isRunning() && !task.getLog().hasUnprocessedBlockBefore(endBlockNumber)
            ? read.get()
            : null;
      } catch (StateUnavailableException _) {
        return null;
      }
    }
  }
}
