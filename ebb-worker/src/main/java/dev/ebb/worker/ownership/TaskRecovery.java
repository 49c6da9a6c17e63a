package dev.ebb.worker.ownership;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.metadata.LogRange;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.log.LogReader;
import dev.ebb.worker.task.Block;
import dev.ebb.worker.task.Task;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Rebuilds a task from its ownership record: loads the checkpoint, then replays the log ranges. */
final class TaskRecovery implements AutoCloseable {
  /** Learns of a recovery's progress. */
  interface Listener {
    /** Receives the task, which is still to replay. */
    void onLoaded(OwnedTask task);

    void onLogRead(TaskId task);
  }

  private final Route route;
  private final WorkerServices worker;
  private final Listener listener;
  private final ArrayDeque<LogRange> ranges = new ArrayDeque<>();
  private @Nullable LogReader reader;
  private boolean isClosed;

  TaskRecovery(Route route, WorkerServices worker, Listener listener) {
    this.route = route;
    this.worker = worker;
    this.listener = listener;
  }

  void start() {
    whenSucceeded(
        worker.control().describeTask(route.task()),
        ownership -> {
          // A later epoch means that this worker is fenced, which it is about to learn.
          if (ownership.epoch() == route.epoch()) {
            // The last range is in this worker's own log, and has nothing for the task yet.
            ranges.addAll(ownership.ranges().subList(0, ownership.ranges().size() - 1));
            worker
                .checkpointStore()
                .readManifest(ownership.checkpoint(), manifest -> openStore(ownership, manifest));
          }
        });
  }

  String describeProgress() {
    return reader == null ? "loading the checkpoint" : reader.describeWait();
  }

  @Override
  public void close() {
    isClosed = true;
    if (reader != null) {
      reader.close();
    }
  }

  private void openStore(Ownership ownership, Manifest manifest) {
    if (isClosed) {
      return;
    }
    whenSucceeded(
        worker.stateEngine().open(route.task(), route.epoch(), manifest.runs(), null),
        store -> {
          store.activate();
          var task = new Task(route.task(), worker.taskServices(), store, manifest.snapshot());
          listener.onLoaded(new OwnedTask(task, route.epoch(), ownership.checkpoint()));
          replayNextRange(task);
        });
  }

  private void replayNextRange(Task task) {
    LogRange range = ranges.poll();
    if (range == null) {
      task.finishReplay();
      listener.onLogRead(task.getId());
      return;
    }
    reader =
        new LogReader(
            worker.loop(),
            worker.network(),
            worker.control(),
            range,
            Block.getLogTag(task.getId()));
    readBlocks(task, reader);
  }

  private void readBlocks(Task task, LogReader rangeReader) {
    whenSucceeded(
        rangeReader.readNext(),
        payloads -> {
          if (payloads.isEmpty()) {
            rangeReader.close();
            replayNextRange(task);
          } else {
            task.replay(
                payloads.stream().map(Block::decode).toList(), () -> readBlocks(task, rangeReader));
          }
        });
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
