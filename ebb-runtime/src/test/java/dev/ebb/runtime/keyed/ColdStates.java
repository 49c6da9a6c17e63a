package dev.ebb.runtime.keyed;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.background.BackgroundScheduler;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import dev.ebb.state.RunFile;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.state.StoredState;
import dev.ebb.state.TaskStore;
import dev.ebb.state.engine.StateEngine;
import dev.ebb.state.storage.Bundle;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One task's real store, which can fail over to a machine that has none of its files. */
public final class ColdStates {
  private final Simulation simulation = new Simulation(0);
  private StateEngine engine;
  private TaskState state;
  private int epoch;
  private int waitCount;

  public ColdStates() {
    state = new TaskState(openStore(List.of(), 64 << 20), List.of(), Map.of());
  }

  public TaskState getState() {
    return state;
  }

  /** Returns how often {@link #runUntilAvailable} has waited since the last failover. */
  public int getWaitCount() {
    return waitCount;
  }

  /** Takes a checkpoint, and opens it on a new machine with a cache of {@code cacheBytes}. */
  public void failOver(long cacheBytes) {
    var bundle = new Bundle(Bundle.PREFIX + epoch);
    StoredState stored = simulation.await(state.getStore().checkpoint(bundle));
    awaitCallback(action -> engine.uploadBundle(bundle, action));
    state.getStore().close();
    state =
        new TaskState(
            openStore(stored.runs(), cacheBytes),
            state.getTableNames(),
            state.getSchemas().takeSnapshot());
    waitCount = 0;
  }

  /** Repeats {@code attempt}, which must undo its own writes, until none of its reads misses. */
  public void runUntilAvailable(Runnable attempt) {
    while (true) {
      if (!state.getStore().isWritable()) {
        awaitCallback(state.getStore()::whenWritable);
      }
      try {
        attempt.run();
        return;
      } catch (StateUnavailableException _) {
        waitCount++;
        awaitCallback(state.getStore()::whenReadsComplete);
      }
    }
  }

  private TaskStore openStore(List<RunFile> runs, long cacheBytes) {
    Machine machine = simulation.addMachine("worker-" + ++epoch);
    // Without room for downloads, every block that is not cached is a remote read.
    if (!runs.isEmpty()) {
      machine.getDisk("state").setCapacityBytes(700 << 20);
    }
    engine =
        new StateEngine(
            machine.getLoop(),
            new BackgroundScheduler(machine.getLoop()),
            machine.getNetwork(),
            machine.getDisk("state"),
            simulation.getObjectStore(),
            cacheBytes);
    TaskStore store = simulation.await(engine.open(new TaskId(0, 0), epoch, runs, null));
    store.activate();
    return store;
  }

  private void awaitCallback(Consumer<Runnable> registrar) {
    var done = new CompletableFuture<Boolean>();
    registrar.accept(() -> done.complete(true));
    simulation.await(done);
  }
}
