package dev.ebb.state.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.background.BackgroundScheduler;
import dev.ebb.cluster.background.BackgroundScheduler.Foreground;
import dev.ebb.cluster.background.TransferQueue.Transfer;
import dev.ebb.cluster.background.TransferQueue.Urgency;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class TransferQueueTest {
  private static final int CHUNK_BYTES = 256 << 10;

  private final Simulation simulation = new Simulation(1);
  private final BackgroundScheduler scheduler =
      new BackgroundScheduler(simulation.addMachine("worker").getLoop());
  private final List<String> chunks = new ArrayList<>();

  @BeforeEach
  void saturateWorker() {
    scheduler.setWorkerLoad(1);
    scheduler.setForeground(() -> Foreground.RUNNABLE);
  }

  @Test
  void saturatedWorkerFinishesOneSeedAfterTheOtherAtTheGuaranteedRate() {
    Transfer older = createTransfer(Urgency.STANDBY);
    sendChunks(createTransfer(Urgency.STANDBY), "newer", 3);
    sendChunks(older, "older", 3);

    simulation.runFor(Duration.ofMillis(125));
    assertThat(chunks).containsExactly("older", "older", "older");
    simulation.runFor(Duration.ofMillis(170));
    assertThat(chunks).endsWith("newer", "newer", "newer");
  }

  @Test
  void prefetchWaitsOnASaturatedWorkerUntilItBecomesUrgent() {
    Transfer transfer = createTransfer(Urgency.PREFETCH);
    sendChunks(transfer, "part", 100);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(chunks).isEmpty();

    transfer.setUrgency(Urgency.MIGRATION);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(chunks).hasSizeBetween(17, 20);

    transfer.setUrgency(Urgency.RECOVERY);
    assertThat(chunks).hasSize(100);
  }

  @Test
  void onlyAMigrationTakesIdleTimeBeyondTheBudget() {
    scheduler.setForeground(() -> Foreground.IDLE);
    Transfer transfer = createTransfer(Urgency.STANDBY);
    sendChunks(transfer, "part", 1000);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(chunks).hasSizeBetween(17, 20);

    chunks.clear();
    transfer.setUrgency(Urgency.MIGRATION);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(chunks).hasSizeBetween(150, 170);
  }

  @Test
  void workerWithoutTasksIsNotPaced() {
    scheduler.setForeground(() -> Foreground.NO_TASKS);
    sendChunks(createTransfer(Urgency.PREFETCH), "part", 100);

    simulation.runFor(Duration.ofMillis(20));

    assertThat(chunks).hasSize(100);
  }

  private Transfer createTransfer(Urgency urgency) {
    return scheduler.getTransfers().createTransfer(urgency);
  }

  private void sendChunks(Transfer transfer, String name, int chunkCount) {
    if (chunkCount > 0) {
      transfer.submitStep(
          () -> {
            transfer.addBytes(CHUNK_BYTES);
            chunks.add(name);
            sendChunks(transfer, name, chunkCount - 1);
          });
    }
  }
}
