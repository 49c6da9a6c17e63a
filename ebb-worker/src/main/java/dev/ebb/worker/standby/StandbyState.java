package dev.ebb.worker.standby;

import dev.ebb.api.codec.DecodingException;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.background.TransferQueue.Transfer;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.state.RunFile;
import dev.ebb.state.StandbyStore;
import dev.ebb.state.TaskStore;
import dev.ebb.state.engine.StateEngine;
import dev.ebb.worker.output.OutputPartition;
import dev.ebb.worker.ownership.Checkpoint;
import dev.ebb.worker.ownership.Cut;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a worker has of another's task: a store on a committed checkpoint, and the task at the cut
 * whose rows that store has applied. It decides whether they fit an ownership record.
 */
final class StandbyState {
  /** A checkpoint, and the cut of its capture. The store fits it from that cut on. */
  private record Capture(long cutNumber, Checkpoint checkpoint) {}

  /** Learns what becomes of the store. */
  interface Listener {
    void onOpened();

    void onLost(String reason);
  }

  private final EventLoop loop;
  private final StateEngine engine;
  private final TaskId task;
  private final Address ownerAddress;
  private final Transfer transfer;
  private final Listener listener;
  private final NavigableMap<Long, Cut> cuts = new TreeMap<>();
  private Capture base;
  private @Nullable Capture uploaded;
  private CompletableFuture<StandbyStore> opening = new CompletableFuture<>();
  private @Nullable StandbyStore store;
  private int attemptCount;
  private int markedTableCount;
  private boolean isResumed;
  private boolean isRequired;
  private boolean isClosed;

  StandbyState(
      EventLoop loop,
      StateEngine engine,
      TaskId task,
      Address ownerAddress,
      Checkpoint base,
      Transfer transfer,
      Listener listener) {
    this.transfer = transfer;
    this.loop = loop;
    this.engine = engine;
    this.task = task;
    this.ownerAddress = ownerAddress;
    this.base = new Capture(0, base);
    this.listener = listener;
  }

  /** Opens the store on the base. The engine would retry the runs of an earlier one forever. */
  void openStore() {
    opening.cancel(false);
    awaitStore(engine.openStandby(task, base.checkpoint.state(), ownerAddress, transfer));
  }

  /** Uses the store of the task's previous stay here, in place of {@link #openStore}. */
  void resumeStore(CompletableFuture<StandbyStore> demoted) {
    isResumed = true;
    awaitStore(demoted);
  }

  /** Returns the store, which the owner must have been told is open. */
  StandbyStore getStore() {
    if (store == null) {
      throw new DecodingException("the standby of " + task + " is not open");
    }
    return store;
  }

  /** See {@link StandbyStore#setRequired}. */
  void setRequired(boolean isRequired) {
    this.isRequired = isRequired;
    if (store != null) {
      store.setRequired(isRequired);
    }
  }

  void confirmCut(long number, Cut cut) {
    cuts.put(number, cut);
    getStore().confirmCut(number);
    if (markedTableCount < cut.snapshot().tableNames().size()) {
      markedTableCount = cut.snapshot().tableNames().size();
      OutputPartition.markArchivalTables(getStore().getStore(), cut.snapshot().tableNames());
    }
    cuts.headMap(getStore().getAppliedCut()).clear();
  }

  void addUploadedCheckpoint(long cutNumber, Checkpoint checkpoint) {
    uploaded = new Capture(cutNumber, checkpoint);
    if (store != null) {
      store.prepareRebase(checkpoint.state());
    }
  }

  /** Makes the uploaded checkpoint the base. */
  void commitCheckpoint() {
    if (uploaded == null) {
      throw new DecodingException("the standby of " + task + " has no uploaded checkpoint");
    }
    base = uploaded;
    uploaded = null;
    if (store != null) {
      store.rebase(base.cutNumber, base.checkpoint.state());
    } else if (!isResumed) {
      openStore();
    }
  }

  /** Returns the cut that the store is at, or null if it is at none that fits its base. */
  @Nullable Cut findAppliedCut() {
    return store == null || store.getAppliedCut() < base.cutNumber
        ? null
        : cuts.get(store.getAppliedCut());
  }

  /**
   * Makes the checkpoint {@code name} the base, if the owner has named it. Returns whether the
   * store is then at or after the cut of that checkpoint.
   */
  boolean tryRebase(@Nullable String name) {
    if (store != null && uploaded != null && Objects.equals(uploaded.checkpoint.name(), name)) {
      commitCheckpoint();
    }
    return Objects.equals(base.checkpoint.name(), name) && findAppliedCut() != null;
  }

  /** Returns the task's own objects that the base lists. */
  Set<String> listBaseObjects() {
    return RunFile.listUnbundledNames(base.checkpoint.state().runs());
  }

  /** See {@link StandbyStore#promote}. */
  CompletableFuture<TaskStore> promoteStore(int epoch, boolean isOwnerAlive) {
    StandbyStore promoted = getStore();
    store = null;
    promoted.setRequired(true);
    return promoted.promote(epoch, isOwnerAlive ? ownerAddress : null);
  }

  void close() {
    isClosed = true;
    opening.cancel(false);
    if (store != null) {
      store.close();
    }
  }

  private void awaitStore(CompletableFuture<StandbyStore> future) {
    opening = future;
    int attempt = ++attemptCount;
    loop.whenComplete(
        future,
        opened -> {
          if (isClosed || attempt != attemptCount) {
            opened.close();
          } else {
            adoptStore(opened);
          }
        },
        failure -> {
          if (!isClosed && attempt == attemptCount) {
            listener.onLost("cannot open its store: " + failure);
          }
        });
  }

  private void adoptStore(StandbyStore opened) {
    store = opened;
    opened.setRequired(isRequired);
    opened.setEvictionListener(() -> listener.onLost("its worker needs the memory or the disk"));
    if (isResumed) {
      opened.rebase(base.cutNumber, base.checkpoint.state());
    }
    if (uploaded != null) {
      opened.prepareRebase(uploaded.checkpoint.state());
    }
    listener.onOpened();
  }
}
