package dev.ebb.state.engine;

import static dev.ebb.state.engine.TestCluster.TASK;

import dev.ebb.api.codec.Bytes;
import dev.ebb.simulation.Simulation;
import dev.ebb.state.ChangeFeed;
import dev.ebb.state.StandbyStore;
import dev.ebb.state.StoredState;
import dev.ebb.state.TaskStore;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Connects a store to a new standby, as two workers do. */
final class StandbyLink {
  final ChangeFeed feed;
  final StandbyStore standby;
  boolean isEvicted;

  private final Simulation simulation;
  private final StoreClient owner;
  private final TestCluster.Node node;

  StandbyLink(Simulation simulation, StoreClient owner, TestCluster.Node node) {
    this.simulation = simulation;
    this.owner = owner;
    this.node = node;
    feed = owner.store.openChangeFeed().orElseThrow();
    standby = node.openStandby(TASK, feed.getBase(), null);
    standby.setEvictionListener(() -> isEvicted = true);
  }

  /** Cuts, transfers and confirms a delta. Returns the size of the chunks. */
  long sendDelta() throws IOException {
    long cut = feed.cut();
    long byteCount = transferChunks(cut);
    Bytes hotEntries = feed.readNewlyHotEntries(1 << 20);
    if (hotEntries.length() > 0) {
      standby.addChunk(hotEntries);
    }
    standby.confirmCut(cut);
    return byteCount + hotEntries.length();
  }

  /** Transfers the hot entries and the deltas up to {@code cut}. Returns the size of the chunks. */
  long transferChunks(long cut) throws IOException {
    long byteCount = 0;
    while (!isEvicted && (feed.getLastReadCut() < cut || feed.getRemainingHotBytes() > 0)) {
      Bytes chunk = standby.isWritable() ? feed.readChunk(4 << 10) : Bytes.EMPTY;
      if (chunk.length() == 0) {
        simulation.runFor(Duration.ofMillis(1));
      } else {
        standby.addChunk(chunk);
      }
      byteCount += chunk.length();
    }
    return byteCount;
  }

  /** Takes a checkpoint, runs {@code beforeCommit}, and makes the checkpoint the base. */
  void commitCheckpoint(IoAction beforeCommit) throws IOException {
    CompletableFuture<StoredState> upload = owner.startCheckpoint();
    long cut = feed.cutAtCheckpoint();
    transferChunks(cut);
    StoredState state = simulation.await(upload);
    standby.prepareRebase(state);
    beforeCommit.run();
    owner.store.confirmCheckpoint(state);
    standby.rebase(cut, state);
  }

  StoreClient promote() {
    TaskStore store = simulation.await(standby.promote(2, null));
    store.activate();
    return new StoreClient(simulation, node.engine, store);
  }

  interface IoAction {
    void run() throws IOException;
  }
}
