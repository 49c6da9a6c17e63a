package dev.ebb.state.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.Address;
import dev.ebb.simulation.Simulation;
import dev.ebb.state.ChangeFeed;
import dev.ebb.state.StandbyStore;
import dev.ebb.state.StoredState;
import dev.ebb.state.TaskStore;
import dev.ebb.state.engine.TestCluster.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares standbys with maps under random cuts, delays, commits, moves and failovers. */
final class StandbyModelTest {
  private static final int STEP_COUNT = 500;

  private ModelCluster cluster;
  private Simulation simulation;
  private RandomGenerator random;
  private int promotionCount;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 24));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void standbysMatchTheModelAtTheirCuts(long seed) throws IOException {
    cluster = new ModelCluster(seed);
    simulation = cluster.simulation;
    random = cluster.random;
    List<ReplicatedTask> tasks = cluster.tasks.stream().map(ReplicatedTask::new).toList();
    // With few writes, deltas stay on the heap. With many, they go through runs.
    int maxTransactionCount = seed % 3 == 0 ? 150 : 12;

    for (int step = 0; step < STEP_COUNT; step++) {
      ReplicatedTask replicated = cluster.choose(tasks);
      replicated.runRandomStep(maxTransactionCount);
      if (seed % 2 == 1 && step % 50 == 0) {
        replicated.finishCheckpoint();
        replicated.task.saveWorkingSet();
        replicated.cutAtCheckpoint();
      }
    }

    assertThat(promotionCount).isPositive();
    tasks.forEach(ReplicatedTask::disconnect);
    cluster.verifyAndCloseTasks();
  }

  private static Address getAddress(Node node) {
    return node.machine.getNetwork().getAddress();
  }

  /** A feed, its standby, and the messages between them. */
  private static final class Link {
    final Node node;
    final ChangeFeed feed;
    final StandbyStore standby;
    final ArrayDeque<Bytes> chunks = new ArrayDeque<>();
    final Map<Long, Map<Integer, Bytes>> modelsByCut = new HashMap<>();
    long lastCut;
    long confirmedCut;
    long pendingCheckpointCut;
    long committedCheckpointCut;
    boolean isEvicted;

    Link(Node node, ChangeFeed feed, StandbyStore standby) {
      this.node = node;
      this.feed = feed;
      this.standby = standby;
      standby.setEvictionListener(() -> isEvicted = true);
    }
  }

  private final class ReplicatedTask {
    final ModelTask task;
    Link link;

    ReplicatedTask(ModelTask task) {
      this.task = task;
    }

    void runRandomStep(int maxTransactionCount) throws IOException {
      if (link != null && link.isEvicted) {
        disconnect();
      }
      if (link == null && random.nextInt(3) == 0) {
        connect();
      }
      switch (random.nextInt(link == null ? 12 : 33)) {
        case 0, 1 -> startCheckpoint();
        case 2, 3 -> finishCheckpoint();
        case 4 -> simulation.runFor(Duration.ofMillis(random.nextInt(1000)));
        case 5 -> rejectCheckpointOrInterruptObjectStore();
        case 12, 13, 14, 15 -> recordCut(link.feed.cut());
        case 16, 17, 18, 19, 20 -> transferChunks(random.nextInt(100));
        case 21, 22, 23 -> confirmCut(random.nextLong(link.confirmedCut, link.lastCut + 1));
        case 24 -> link.standby.rebase(link.committedCheckpointCut, task.committedState);
        case 25 -> readStandby();
        case 26 -> failOver();
        case 27 -> move();
        case 28 -> link.standby.setRequired(random.nextInt(4) > 0);
        case 29 -> transferNewlyHotEntries();
        default -> task.runTransactions(random.nextInt(maxTransactionCount), true);
      }
    }

    void startCheckpoint() throws IOException {
      finishCheckpoint();
      task.startCheckpoint();
      cutAtCheckpoint();
    }

    void transferNewlyHotEntries() {
      Bytes chunk = link.feed.readNewlyHotEntries(1 + random.nextInt(4000));
      if (chunk.length() > 0) {
        link.standby.addChunk(chunk);
      }
    }

    void cutAtCheckpoint() {
      if (link != null) {
        recordCut(link.feed.cutAtCheckpoint());
        link.pendingCheckpointCut = link.lastCut;
      }
    }

    /** The standby may learn of the commit at once, later, or only at its promotion. */
    void finishCheckpoint() throws IOException {
      if (task.pendingState == null) {
        return;
      }
      if (link != null && random.nextBoolean()) {
        link.standby.prepareRebase(simulation.await(task.pendingState));
      }
      task.finishCheckpoint();
      if (link != null) {
        link.committedCheckpointCut = link.pendingCheckpointCut;
        link.confirmedCut = Math.max(link.confirmedCut, link.committedCheckpointCut);
        if (random.nextInt(4) > 0) {
          link.standby.rebase(link.committedCheckpointCut, task.committedState);
        }
      }
    }

    void disconnect() {
      if (link != null) {
        link.feed.close();
        link.standby.close();
        link = null;
      }
    }

    private void rejectCheckpointOrInterruptObjectStore() {
      if (task.pendingState == null) {
        cluster.interruptObjectStore();
        return;
      }
      StoredState rejected = simulation.await(task.pendingState);
      task.abandonCheckpoint();
      if (link != null) {
        link.standby.prepareRebase(rejected);
      }
    }

    private void connect() throws IOException {
      ChangeFeed feed = task.client.store.openChangeFeed().orElseThrow();
      assertThat(feed.getBase()).isEqualTo(task.committedState);
      if (random.nextBoolean()) {
        task.finishCheckpoint();
      }
      Node node = cluster.chooseNode();
      StandbyStore standby = node.openStandby(task.id, task.committedState, getAddress(task.node));
      standby.setRequired(random.nextBoolean());
      link = new Link(node, feed, standby);
    }

    private void recordCut(long cut) {
      link.lastCut = cut;
      link.modelsByCut.put(cut, new HashMap<>(task.model));
    }

    private void confirmCut(long cut) {
      link.confirmedCut = cut;
      link.standby.confirmCut(cut);
    }

    private void transferChunks(int count) throws IOException {
      for (int index = 0; index < count; index++) {
        Bytes chunk = link.feed.readChunk(random.nextInt(6000));
        if (chunk.length() > 0) {
          link.chunks.add(chunk);
        }
        while (!link.chunks.isEmpty() && link.standby.isWritable() && random.nextInt(4) > 0) {
          link.standby.addChunk(link.chunks.remove());
        }
        simulation.runFor(Duration.ofNanos(random.nextInt(300_000)));
      }
    }

    /** Leaves reads in flight and entries in the cache, as a warm-up does. */
    private void readStandby() {
      TaskStore store = link.standby.getStore();
      for (int index = 0; index < 50; index++) {
        store.preload(task.chooseKey());
      }
      store.remove(task.chooseKey());
      store.rollback();
    }

    /** The changes after the standby's cut are lost, since the model has no log. */
    private void failOver() {
      link.standby.rebase(link.committedCheckpointCut, task.committedState);
      long cut = link.standby.getAppliedCut();
      if (cut == StandbyStore.NO_CUT) {
        return;
      }
      assertThat(cut).isBetween(link.committedCheckpointCut, link.confirmedCut);
      task.abandonCheckpoint();
      task.client.store.close();
      task.model = link.modelsByCut.get(cut);
      promoteStandby(null);
    }

    private void move() throws IOException {
      link.standby.setRequired(true);
      recordCut(link.feed.cut());
      confirmCut(link.lastCut);
      for (int round = 0;
          link.standby.getAppliedCut() != link.lastCut && !link.isEvicted;
          round++) {
        assertThat(round).as("transfer rounds").isLessThan(100_000);
        transferChunks(10);
      }
      if (link.isEvicted) {
        return;
      }
      assertThat(link.feed.getBacklogBytes()).isZero();
      Node source = task.node;
      TaskStore sourceStore = task.client.store;
      if (random.nextBoolean()) {
        finishCheckpoint();
      }
      task.abandonCheckpoint();
      Optional<StandbyStore> demoted = sourceStore.demote();
      link.standby.rebase(link.committedCheckpointCut, task.committedState);
      promoteStandby(getAddress(source));
      if (demoted.isPresent()) {
        link = new Link(source, task.client.store.resumeChangeFeed(), demoted.get());
        recordCut(0);
      }
    }

    private void promoteStandby(Address peer) {
      CompletableFuture<TaskStore> promotion = link.standby.promote(++task.epoch, peer);
      task.node = link.node;
      task.client = new StoreClient(simulation, link.node.engine, simulation.await(promotion));
      task.client.store.activate();
      disconnect();
      promotionCount++;
      if (random.nextBoolean()) {
        task.assertAllKeys();
      }
    }
  }
}
