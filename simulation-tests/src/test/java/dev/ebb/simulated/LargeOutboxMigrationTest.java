package dev.ebb.simulated;

import dev.ebb.api.Context;
import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.fault.MigrationStep;
import dev.ebb.simulated.workload.Event;
import dev.ebb.simulated.workload.Workload;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** One block's outputs can exceed the largest message, and a handover must never carry them. */
class LargeOutboxMigrationTest {
  private static final int SHARD_COUNT = 2;

  @Test
  void migratesOnceOutboxHasDrained() {
    var simulation = new Simulation(1);
    var workload = new BurstWorkload();
    var scenario =
        new Scenario(
            simulation, new ClusterConfig(1, false, 4, SHARD_COUNT, true, 1 << 20), workload);
    SimulatedCluster cluster = scenario.getCluster();
    cluster.scale(1);
    MigrationStep.Migration migration = MigrationStep.OFFER.runUntilReached(cluster).orElseThrow();

    Cancellable block =
        simulation.blockLink(migration.target().getMachine(), migration.source().getMachine());
    workload.isBursting = true;
    simulation.runFor(Duration.ofSeconds(1));
    block.cancel();

    cluster.waitForStatus("1 worker remains", status -> status.workers() == 1);
    scenario.verifyCompletion();
  }

  /** Has one chain, whose tasks each send one burst to all tasks. No task is ever replayed. */
  private static final class BurstWorkload implements Workload {
    private static final int BURST_RECORD_COUNT = 1500;
    private static final Message PADDING = new Message(null, Bytes.wrap(new byte[100 << 10]));

    private final Set<Integer> sourcesWithBurst = new HashSet<>();
    private int nextKey;
    boolean isBursting;

    @Override
    public void defineStages(Stream<Event> events) {
      events
          .flatMap("burst", this::emitBurst, Message.CODEC)
          .keyBy(_ -> nextKey++, KeyType.INT)
          .filter("discard", _ -> false)
          .sinkTo("results", message -> message);
    }

    @Override
    public void verifyOutput(String topic, Message message) {
      throw new AssertionError("unexpected record in " + topic);
    }

    @Override
    public boolean isComplete(int[] sentCounts) {
      return true;
    }

    /** While batches are unacknowledged, the remainder of a key identifies its partition. */
    private void emitBurst(Event event, Context<Message> context) {
      if (isBursting && sourcesWithBurst.add(event.key() % SHARD_COUNT)) {
        Collections.nCopies(BURST_RECORD_COUNT, PADDING).forEach(context::emit);
      }
    }
  }
}
