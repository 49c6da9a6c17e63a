package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.background.BackgroundScheduler;
import dev.ebb.cluster.background.TransferQueue.Transfer;
import dev.ebb.cluster.background.TransferQueue.Urgency;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import dev.ebb.state.ChangeFeed;
import dev.ebb.state.StandbyStore;
import dev.ebb.state.StoredState;
import dev.ebb.state.TaskStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Prints what deltas and checkpoints cost per row. The I/O is simulated, so one thread does all the
 * work. With the argument {@code false}, the tasks have no standbys.
 */
final class StandbyBenchmark {
  private static final int TASK_COUNT = 16;
  private static final int ROW_COUNT = 20_000;
  private static final int ROW_BYTES = 48;
  private static final int WRITES_PER_CUT = 5 * ROW_COUNT;
  private static final int CUTS_PER_CHECKPOINT = 5;
  private static final int ROUND_COUNT = 12;

  private record Task(TaskStore store, ChangeFeed feed, StandbyStore standby, byte[] versions) {}

  private final Simulation simulation = new Simulation(System.nanoTime());
  private final RandomGenerator random = new SplittableRandom();
  private final StateEngine ownerEngine = createEngine("owner");
  private final StateEngine standbyEngine = createEngine("standby");
  private final List<Task> tasks = new ArrayList<>();
  private final Encoder key = new Encoder();
  private final byte[] row = new byte[ROW_BYTES];
  private long writeNanos;
  private long cutNanos;
  private long applyNanos;
  private long checkpointNanos;
  private long deltaBytes;

  private StandbyBenchmark(boolean hasStandbys) {
    Transfer transfer =
        new BackgroundScheduler(simulation.addMachine("unused").getLoop())
            .getTransfers()
            .createTransfer(Urgency.RECOVERY);
    for (int shard = 0; shard < TASK_COUNT; shard++) {
      var id = new TaskId(0, shard);
      TaskStore store = ownerEngine.open(id, 1, List.of(), null).join();
      store.activate();
      ChangeFeed feed = hasStandbys ? store.openChangeFeed().orElseThrow() : null;
      StandbyStore standby =
          hasStandbys ? standbyEngine.openStandby(id, feed.getBase(), null, transfer).join() : null;
      tasks.add(new Task(store, feed, standby, new byte[ROW_COUNT]));
    }
  }

  static void main(String[] arguments) throws IOException {
    var benchmark =
        new StandbyBenchmark(arguments.length == 0 || Boolean.parseBoolean(arguments[0]));
    for (int pass = 0; pass < 3; pass++) {
      benchmark.runPass();
    }
    benchmark.tasks.forEach(benchmark::verifyRows);
  }

  private StateEngine createEngine(String name) {
    Machine machine = simulation.addMachine(name);
    return new StateEngine(
        machine.getLoop(),
        new BackgroundScheduler(machine.getLoop()),
        machine.getNetwork(),
        machine.getDisk("state"),
        simulation.getObjectStore(),
        1 << 30);
  }

  private void runPass() throws IOException {
    writeNanos = cutNanos = applyNanos = checkpointNanos = deltaBytes = 0;
    for (int cut = 1; cut <= ROUND_COUNT * CUTS_PER_CHECKPOINT; cut++) {
      tasks.forEach(this::writeRows);
      for (Task task : tasks) {
        if (cut % CUTS_PER_CHECKPOINT == 0) {
          takeCheckpoint(task);
        } else if (task.feed != null) {
          sendDelta(task, /* isCheckpoint= */ false);
        }
      }
    }
    double checkpointedRows = (double) ROUND_COUNT * TASK_COUNT * ROW_COUNT;
    double writes = (double) ROUND_COUNT * CUTS_PER_CHECKPOINT * TASK_COUNT * WRITES_PER_CUT;
    double sentRows = Math.max(1, deltaBytes / (ROW_BYTES + 5.0));
    System.out.printf(
        "write %.1f ns; per sent row: cut %.1f ns, apply %.1f ns; checkpoints and merges %.1f ns a"
            + " row%n",
        writeNanos / writes,
        cutNanos / sentRows,
        applyNanos / sentRows,
        checkpointNanos / checkpointedRows);
  }

  /** A tenth of the writes go to a hundredth of the rows. */
  private void writeRows(Task task) {
    writeNanos -= System.nanoTime();
    for (int count = 0; count < WRITES_PER_CUT; count++) {
      int id = random.nextInt(count % 10 == 0 ? ROW_COUNT / 100 : ROW_COUNT);
      selectKey(id);
      row[0] = ++task.versions[id];
      task.store.put(key, row, 0, ROW_BYTES);
      task.store.commit();
    }
    writeNanos += System.nanoTime();
  }

  private long sendDelta(Task task, boolean isCheckpoint) throws IOException {
    cutNanos -= System.nanoTime();
    long cut = isCheckpoint ? task.feed.cutAtCheckpoint() : task.feed.cut();
    var chunks = new ArrayList<Bytes>();
    while (task.feed.getLastReadCut() < cut) {
      chunks.add(task.feed.readChunk(256 << 10));
    }
    cutNanos += System.nanoTime();
    applyNanos -= System.nanoTime();
    chunks.forEach(task.standby::addChunk);
    task.standby.confirmCut(cut);
    applyNanos += System.nanoTime();
    deltaBytes += chunks.stream().mapToLong(Bytes::length).sum();
    return cut;
  }

  private void takeCheckpoint(Task task) throws IOException {
    long cut = task.feed == null ? 0 : sendDelta(task, /* isCheckpoint= */ true);
    checkpointNanos -= System.nanoTime();
    CompletableFuture<StoredState> upload =
        StoreClient.uploadCheckpoint(ownerEngine, task.store, random.nextLong());
    StoredState state = simulation.await(upload);
    task.store.confirmCheckpoint(state);
    simulation.runFor(Duration.ofMillis(600));
    checkpointNanos += System.nanoTime();
    if (task.standby != null) {
      applyNanos -= System.nanoTime();
      task.standby.rebase(cut, state);
      simulation.runFor(Duration.ofMillis(200));
      applyNanos += System.nanoTime();
    }
  }

  private void verifyRows(Task task) {
    TaskStore store =
        task.standby == null ? task.store : simulation.await(task.standby.promote(2, null));
    for (int id = 0; id < ROW_COUNT; id++) {
      selectKey(id);
      if (store.read(key, 0, row, 1) != ROW_BYTES || row[0] != task.versions[id]) {
        throw new AssertionError("wrong value for key " + id);
      }
    }
  }

  private void selectKey(int id) {
    key.clear();
    key.writeByte(1);
    key.writeInt(id);
  }
}
