package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.Pipeline;
import dev.ebb.backup.Backup;
import dev.ebb.backup.SourceCluster;
import dev.ebb.backup.Transfers;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.metadata.ClusterDescription;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedSourceCluster;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.ownership.CutService;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupTimeoutTest {
  /** Each poll takes 4 s, and finds every task waiting for an earlier checkpoint. */
  private record UnlockableCluster(
      ClusterDescription describeCluster, RandomGenerator getRandom, AtomicLong timeNanos)
      implements SourceCluster {
    @Override
    public List<CutService.TaskProgress> runSteps(long cutId, List<CutService.Step> steps) {
      sleep(Duration.ofSeconds(4));
      return describeCluster.deployment().listTasks().stream()
          .map(task -> new CutService.TaskProgress(task, null, 1, true, 0))
          .toList();
    }

    @Override
    public Cancellable startRenewals(long cutId) {
      return () -> {};
    }

    @Override
    public long getNanoTime() {
      return timeNanos.get();
    }

    @Override
    public void sleep(Duration duration) {
      timeNanos.addAndGet(duration.toNanos());
    }
  }

  @Test
  void failsAfterOneSlowAttemptThatLocksNoTask(@TempDir Path directory) {
    var pipeline = new Pipeline();
    pipeline.readFrom("input").sinkTo("output", message -> message);
    var cluster =
        new SimulatedCluster(
            new Simulation(1), new ClusterConfig(1, false, 3, 2, true, 1 << 20), pipeline);
    cluster.getSimulation().runFor(Duration.ofSeconds(5));
    var source =
        new UnlockableCluster(
            new SimulatedSourceCluster(cluster).describeCluster(),
            cluster.getLoop().getRandom(),
            new AtomicLong());
    var backup =
        new Backup(
            source,
            cluster.getSimulation().getObjectStore(),
            new Simulation(0).getObjectStore(),
            new Transfers(Runnable::run, directory));

    assertThatThrownBy(backup::writeBackup).hasMessageContaining("has not finished its checkpoint");
    assertThat(Duration.ofNanos(source.getNanoTime())).isLessThan(Duration.ofMinutes(5));
  }
}
