package dev.ebb.state.engine;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.background.BackgroundScheduler;
import dev.ebb.cluster.background.TransferQueue.Transfer;
import dev.ebb.cluster.background.TransferQueue.Urgency;
import dev.ebb.cluster.io.Disk;
import dev.ebb.cluster.io.DiskFile;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.SimulatedDisk;
import dev.ebb.simulation.Simulation;
import dev.ebb.state.RunFile;
import dev.ebb.state.StandbyStore;
import dev.ebb.state.StoredState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;

/** Engines on simulated machines that share an object store. */
final class TestCluster {
  static final TaskId TASK = new TaskId(1, 2);
  static final int MAX_RUN_BYTES = 256 << 10;
  static final Duration TIMEOUT = Duration.ofMinutes(10);

  final Simulation simulation;
  private int nodeCount;

  TestCluster(long seed) {
    simulation = new Simulation(seed);
  }

  Node addNode(long cacheBytes) {
    return addNode(cacheBytes, IndexLimits.createDefault(cacheBytes));
  }

  Node addNode(long cacheBytes, IndexLimits indexLimits) {
    return new Node(simulation.addMachine("node-" + nodeCount++), cacheBytes, indexLimits);
  }

  void setObjectStoreAvailable(boolean isAvailable) {
    simulation.getObjectStore().setAvailable(isAvailable);
  }

  static long sumSizes(List<RunFile> runs) {
    return runs.stream().mapToLong(RunFile::sizeBytes).sum();
  }

  final class Node {
    final Machine machine;
    private final long cacheBytes;
    private final IndexLimits indexLimits;
    int maxRunBytes = MAX_RUN_BYTES;
    BackgroundScheduler scheduler;
    StateEngine engine;

    Node(Machine machine, long cacheBytes, IndexLimits indexLimits) {
      this.indexLimits = indexLimits;
      this.machine = machine;
      this.cacheBytes = cacheBytes;
      startEngine();
    }

    void startEngine() {
      startEngine(getDisk());
    }

    void startEngine(Disk disk) {
      scheduler = new BackgroundScheduler(machine.getLoop());
      engine =
          new StateEngine(
              machine.getLoop(),
              scheduler,
              machine.getNetwork(),
              disk,
              simulation.getObjectStore(),
              cacheBytes,
              maxRunBytes,
              indexLimits);
    }

    StoreClient openInactive(TaskId task, int epoch, List<RunFile> runs, Node peer) {
      Address address = peer == null ? null : peer.machine.getNetwork().getAddress();
      return new StoreClient(
          simulation, engine, simulation.await(engine.open(task, epoch, runs, address)));
    }

    StandbyStore openStandby(TaskId task, StoredState base, Address owner) {
      Transfer transfer = scheduler.getTransfers().createTransfer(Urgency.STANDBY);
      return simulation.await(engine.openStandby(task, base, owner, transfer));
    }

    StoreClient open(TaskId task, List<RunFile> runs) {
      StoreClient client = openInactive(task, 1, runs, null);
      client.store.activate();
      return client;
    }

    SimulatedDisk getDisk() {
      return machine.getDisk("state");
    }

    /** Inverts one byte of the local copy of {@code run}, if that byte exists. */
    void corruptFile(RunFile run, long position) throws IOException {
      String name = run.name().replace('/', '_');
      if (!getDisk().listFiles().contains(name)) {
        return;
      }
      try (DiskFile file = getDisk().open(name)) {
        if (position < file.getSize()) {
          byte[] content = new byte[1];
          file.read(ByteBuffer.wrap(content), position);
          content[0] ^= -1;
          file.write(ByteBuffer.wrap(content), position);
        }
      }
    }
  }
}
