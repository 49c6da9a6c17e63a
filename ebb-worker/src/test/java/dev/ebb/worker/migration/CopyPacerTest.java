package dev.ebb.worker.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.background.BackgroundScheduler;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

final class CopyPacerTest {
  private final Simulation simulation = new Simulation(1);
  private final List<String> chunks = new ArrayList<>();

  @Test
  void saturatedWorkerFinishesOneCopyAfterTheOtherAtTheGuaranteedRate() {
    var scheduler = new BackgroundScheduler(simulation.addMachine("worker").getLoop());
    scheduler.setWorkerLoad(1);
    var pacer = new CopyPacer(scheduler);
    Executor older = pacer.createChunkExecutor();
    sendChunks(pacer.createChunkExecutor(), "newer", 3);
    sendChunks(older, "older", 3);

    simulation.runFor(Duration.ofMillis(175));

    assertThat(chunks).containsExactly("older", "older", "older", "newer");
  }

  private void sendChunks(Executor executor, String copyName, int chunkCount) {
    if (chunkCount > 0) {
      executor.execute(
          () -> {
            chunks.add(copyName);
            sendChunks(executor, copyName, chunkCount - 1);
          });
    }
  }
}
