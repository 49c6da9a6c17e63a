package dev.ebb.state.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.simulation.Simulation;
import dev.ebb.state.RunFile;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.state.StoredState;
import dev.ebb.state.TaskStore;
import dev.ebb.state.storage.Bundle;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Uses a store as a task does: it waits while it is not writable, and retries after a fetch. */
final class StoreClient {
  final TaskStore store;
  private final Simulation simulation;
  private final StateEngine engine;
  int retryCount;

  StoreClient(Simulation simulation, StateEngine engine, TaskStore store) {
    this.engine = engine;
    this.simulation = simulation;
    this.store = store;
  }

  static Encoder encodeKey(long id) {
    var key = new Encoder(1);
    key.writeVarLong(id);
    return key;
  }

  /** Returns incompressible bytes that depend on {@code id}. */
  static Bytes createValue(long id, int length) {
    byte[] value = new byte[length];
    new SplittableRandom(id).nextBytes(value);
    return Bytes.wrap(value);
  }

  void runTransaction(Runnable body) {
    while (true) {
      try {
        body.run();
        store.commit();
        return;
      } catch (StateUnavailableException _) {
        store.rollback();
        retryCount++;
        awaitCallback(store::whenReadsComplete);
      }
    }
  }

  void awaitWritable() {
    while (!store.isWritable()) {
      awaitCallback(store::whenWritable);
    }
  }

  /** Returns the value or null, and throws if a block must be fetched. */
  Bytes getNow(Encoder key) {
    var value = new Encoder(1);
    value.writeByte(1);
    return store.get(key, value) ? value.asBytes() : null;
  }

  Bytes get(Encoder key) {
    Bytes[] result = new Bytes[1];
    runTransaction(() -> result[0] = getNow(key));
    return result[0];
  }

  void put(Encoder key, Bytes value) {
    awaitWritable();
    runTransaction(() -> store.put(key, value.array(), value.offset(), value.length()));
  }

  void putRange(int start, int end, int valueLength) {
    for (int id = start; id < end; id++) {
      put(encodeKey(id), createValue(id, valueLength));
    }
  }

  void removeRange(int start, int end) {
    for (int id = start; id < end; id++) {
      Encoder key = encodeKey(id);
      runTransaction(() -> store.remove(key));
    }
  }

  /** Asserts that the store holds what {@link #putRange} wrote. */
  void assertRange(int start, int end, int valueLength) {
    for (int id = start; id < end; id++) {
      assertThat(get(encodeKey(id))).as("key %d", id).isEqualTo(createValue(id, valueLength));
    }
  }

  List<RunFile> checkpoint() {
    StoredState state = simulation.await(startCheckpoint());
    store.confirmCheckpoint(state);
    return state.runs();
  }

  CompletableFuture<StoredState> startCheckpoint() {
    return uploadCheckpoint(engine, store, simulation.getRandom().nextLong());
  }

  /** Takes a checkpoint with a bundle of its own. Cancel it if the store closes first. */
  static CompletableFuture<StoredState> uploadCheckpoint(
      StateEngine engine, TaskStore store, long bundleId) {
    var bundle = new Bundle(Bundle.PREFIX + bundleId);
    var result = new CompletableFuture<StoredState>();
    CompletableFuture<StoredState> capture = store.checkpoint(bundle);
    var _ = capture.thenAccept(state -> engine.uploadBundle(bundle, () -> result.complete(state)));
    var _ =
        result.whenComplete(
            (_, _) -> {
              if (capture.cancel(false)) {
                bundle.releaseSections();
              }
            });
    return result;
  }

  private void awaitCallback(Consumer<Runnable> registrar) {
    var done = new CompletableFuture<Boolean>();
    registrar.accept(() -> done.complete(true));
    simulation.await(done);
  }
}
