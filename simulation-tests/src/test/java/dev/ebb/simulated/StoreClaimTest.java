package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ebb.api.KeyType;
import dev.ebb.backup.Backup;
import dev.ebb.backup.StoreOwner;
import dev.ebb.backup.Transfers;
import dev.ebb.simulated.cluster.SimulatedSourceCluster;
import dev.ebb.simulation.SimulatedObjectStore;
import dev.ebb.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores and backups that fail, or that overlap at one destination. */
class StoreClaimTest extends RestoreFixture {
  private static final int KEY_COUNT = 20;
  private static final Duration RECORD_TIMEOUT = Duration.ofMinutes(1);

  /** Runs an action before one of the transfers. */
  private static final class InterruptingExecutor implements Executor {
    private final Executable action;
    private int remainingCount;

    InterruptingExecutor(int transferIndex, Executable action) {
      this.action = action;
      remainingCount = transferIndex;
    }

    @Override
    public void execute(Runnable transfer) {
      if (remainingCount-- == 0) {
        assertThatCode(action::execute).doesNotThrowAnyException();
      }
      transfer.run();
    }

    boolean hasInterrupted() {
      return remainingCount < 0;
    }
  }

  @BeforeEach
  void countKeys() {
    startCluster(createCountingPipeline(number -> number, KeyType.LONG));
    sendNumbers(0, LongStream.range(0, KEY_COUNT));
  }

  @ParameterizedTest(name = "{0} shards")
  @ValueSource(ints = {SHARD_COUNT, 3})
  void resumesARestoreThatFailedAtAnyTransfer(int shardCount) throws Exception {
    writeBackup();
    for (int transferIndex = 0; ; transferIndex++) {
      Simulation target = createTarget();
      SimulatedObjectStore store = target.getObjectStore();
      var executor = new InterruptingExecutor(transferIndex, () -> store.setLosingResponses(true));
      Throwable failure =
          catchThrowable(() -> restoreBackup(target, shardCount, RECORD_TIMEOUT, executor));
      store.setLosingResponses(false);
      assertThat(failure).isInstanceOf(IOException.class);
      if (store.inspectObject("restore/seed") != null) {
        return;
      }

      restoreBackup(target, shardCount, RECORD_TIMEOUT);

      assertThat(store.listWrittenNames())
          .filteredOn(name -> name.endsWith(".run"))
          .doesNotHaveDuplicates();
      verifyCounts(target);
    }
  }

  @Test
  void letsOneOfTwoOverlappingRestoresSucceed() throws Exception {
    writeBackup();
    InterruptingExecutor executor;
    int transferIndex = 0;
    do {
      Simulation target = createTarget();
      var failures = new ArrayList<Throwable>();
      InterruptingExecutor current =
          new InterruptingExecutor(
              transferIndex++,
              () -> failures.add(catchThrowable(() -> restoreBackup(target, 3, RECORD_TIMEOUT))));
      failures.add(
          catchThrowable(() -> restoreBackup(target, SHARD_COUNT, RECORD_TIMEOUT, current)));

      assertThat(failures).filteredOn(Objects::isNull).hasSize(1);
      verifyCounts(target);
      executor = current;
    } while (executor.hasInterrupted());
  }

  @Test
  void sharesNoStoreBetweenAClusterAndARestore() throws Exception {
    writeBackup();
    Simulation claimed = createTarget();
    StoreOwner.CLUSTER.claimStore(claimed.getObjectStore());
    Simulation restored = createTarget();
    restoreBackup(restored, SHARD_COUNT, RECORD_TIMEOUT);

    assertThatThrownBy(() -> restoreBackup(claimed, SHARD_COUNT, RECORD_TIMEOUT))
        .hasMessageContaining("holds a cluster");
    assertThatThrownBy(() -> StoreOwner.CLUSTER.claimStore(restored.getObjectStore()))
        .hasMessageContaining("holds a restore");
    assertThatThrownBy(() -> StoreOwner.CLUSTER.claimStore(backup))
        .hasMessageContaining("holds a backup");
  }

  @Test
  void keepsTheFirstCompleteOfTwoOverlappingBackups() throws Exception {
    var executor = new InterruptingExecutor(SHARD_COUNT + 1, this::writeBackup);
    var overtaken =
        new Backup(
            new SimulatedSourceCluster(cluster),
            cluster.getSimulation().getObjectStore(),
            backup,
            new Transfers(executor, directory));

    assertThatThrownBy(overtaken::writeBackup).hasMessageContaining("has finished first");

    Simulation target = createTarget();
    restoreBackup(target, SHARD_COUNT, RECORD_TIMEOUT);
    verifyCounts(target);
  }

  private Simulation createTarget() {
    var target = new Simulation(2);
    target.runFor(cluster.getSimulation().getElapsedTime());
    return target;
  }

  private void verifyCounts(Simulation target) throws IOException {
    startRestoredCluster(target);
    sendNumbers(0, LongStream.range(0, KEY_COUNT));
    target.runFor(Duration.ofSeconds(1));
    assertThat(consumer.listReceived("counts", 2)).hasSize(KEY_COUNT).containsOnly(2L);
  }
}
