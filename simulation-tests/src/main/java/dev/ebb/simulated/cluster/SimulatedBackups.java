package dev.ebb.simulated.cluster;

import dev.ebb.api.codec.Decoder;
import dev.ebb.backup.Backup;
import dev.ebb.backup.Restore;
import dev.ebb.backup.RestoredStore;
import dev.ebb.backup.Transfers;
import dev.ebb.simulation.SimulatedObjectStore;
import dev.ebb.simulation.Simulation;
import java.io.IOException;

/** The steps that take a simulated cluster into another simulation. */
public final class SimulatedBackups {
  private SimulatedBackups() {}

  /** Runs the simulation of {@code source} until its backup is in {@code store}. */
  public static void writeBackup(
      SimulatedCluster source, SimulatedObjectStore store, Transfers transfers)
      throws IOException, InterruptedException {
    new Backup(
            new SimulatedSourceCluster(source),
            source.getSimulation().getObjectStore(),
            store,
            transfers)
        .writeBackup();
  }

  public static void reshardTasks(
      Restore restore, SimulatedCluster source, int shardCount, Restore.Timing timing)
      throws IOException {
    restore.reshardTasks(
        source::loadPipeline,
        payload -> SimulatedNode.BATCH_CODEC.decode(new Decoder(payload)),
        shardCount,
        timing);
  }

  /** Starts the cluster that was restored into the object store of {@code simulation}. */
  public static SimulatedCluster startCluster(Simulation simulation, SimulatedCluster source)
      throws IOException {
    return new SimulatedCluster(
        simulation,
        source,
        new RestoredStore(simulation.getObjectStore()).findSeed().orElseThrow());
  }
}
