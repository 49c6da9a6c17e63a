package dev.ebb.worker.migration;

import dev.ebb.api.codec.DecodingException;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.state.TaskStore;
import dev.ebb.state.TransferPacer;
import dev.ebb.worker.ownership.OwnedTask;
import dev.ebb.worker.ownership.TaskTable;
import dev.ebb.worker.ownership.WorkerServices;
import dev.ebb.worker.task.Task;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The target's side of a migration. It builds the task's store, then commits the next epoch. */
final class InboundMigration {
  private final WorkerServices worker;
  private final TaskTable table;
  private final Connection<MigrationMessage> connection;
  private final MigrationMessage.Offer offer;
  private final TransferPacer pacer;
  private @Nullable CompletableFuture<TaskStore> opening;
  private @Nullable TaskStore store;
  private boolean isEnded;

  InboundMigration(
      WorkerServices worker,
      TaskTable table,
      Connection<MigrationMessage> connection,
      MigrationMessage.Offer offer,
      TransferPacer pacer) {
    this.worker = worker;
    this.table = table;
    this.connection = connection;
    this.offer = offer;
    this.pacer = pacer;
  }

  TaskId getTask() {
    return offer.task();
  }

  int getSourceEpoch() {
    return offer.epoch();
  }

  void start() {
    if (isEnded) {
      return;
    }
    opening =
        worker
            .stateEngine()
            .open(offer.task(), offer.epoch() + 1, offer.state().runs(), offer.source());
    worker
        .loop()
        .whenComplete(
            opening,
            opened -> {
              if (isEnded) {
                opened.close();
              } else {
                store = opened;
                importWorkingSet(opened);
              }
            },
            failure -> {
              if (!isEnded) {
                throw new IllegalStateException(
                    "cannot open the store of " + offer.task(), failure);
              }
            });
  }

  private void importWorkingSet(TaskStore opened) {
    try {
      opened.importWorkingSet(
          offer.workingSetDirectory(), pacer, () -> connection.send(new MigrationMessage.Ready()));
    } catch (DecodingException _) {
      cancel();
    }
  }

  void importChunk(MigrationMessage.Chunk chunk) {
    if (store == null) {
      return;
    }
    store.importChunk(chunk.entries());
    Runnable answer = () -> connection.send(new MigrationMessage.Ready());
    if (chunk.pace() == MigrationMessage.Pace.PACED) {
      store.whenWritable(() -> pacer.submitStep(chunk.entries().length(), answer));
    } else if (chunk.pace() == MigrationMessage.Pace.UNPACED) {
      store.whenWritable(answer);
    }
  }

  /** From here on only the command's outcome decides, so {@link #cancel} must not follow. */
  void commit(MigrationMessage.Handover handover) {
    TaskStore filledStore = store;
    if (filledStore == null || !table.isAbsent(offer.task())) {
      cancel();
      return;
    }
    isEnded = true;
    var command =
        new Command.TransferTask(
            offer.task(),
            offer.epoch(),
            worker.getIncarnation(),
            handover.logEndIndex(),
            worker.taskServices().groupCommit().getNextIndex());
    table.claimNextEpoch(
        offer.task(),
        command,
        outcome -> {
          if (!outcome.isAccepted()) {
            cancel();
            return;
          }
          filledStore.adoptWorkingSet(offer.state().workingSet());
          filledStore.activate();
          var task =
              new Task(offer.task(), worker.taskServices(), filledStore, handover.snapshot());
          task.restoreTransientState(handover.transientState());
          table.add(new OwnedTask(task, offer.epoch() + 1, handover.checkpoint()));
          task.resume();
          connection.send(new MigrationMessage.Resumed());
        });
  }

  void cancel() {
    isEnded = true;
    connection.close();
    if (opening != null) {
      // The runs may be deleted from now on, and the engine would retry them without limit.
      opening.cancel(false);
    }
    if (store != null) {
      store.close();
      store = null;
    }
  }
}
