package dev.ebb.worker.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.background.BackgroundScheduler;
import dev.ebb.simulation.Simulation;
import dev.ebb.state.TransferPacer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CopyPacerTest {
  private final Simulation simulation = new Simulation(1);
  private final List<String> chunks = new ArrayList<>();

  @Test
  void saturatedWorkerFinishesOneCopyAfterTheOtherAtTheGuaranteedRate() {
    var loop = simulation.addMachine("worker").getLoop();
    var scheduler = new BackgroundScheduler(loop);
    scheduler.setWorkerLoad(1);
    var pacer = new CopyPacer(loop, scheduler);
    TransferPacer older = pacer.addCopy();
    sendChunks(pacer.addCopy(), "newer", 3);
    sendChunks(older, "older", 3);

    simulation.runFor(Duration.ofMillis(75));

    assertThat(chunks).containsExactly("older", "older", "older");

    simulation.runFor(Duration.ofMillis(150));
    assertThat(chunks).endsWith("newer", "newer", "newer");
  }

  private void sendChunks(TransferPacer copy, String copyName, int chunkCount) {
    if (chunkCount > 0) {
      copy.submitStep(
          StateCopy.CHUNK_BYTES,
          () -> {
            chunks.add(copyName);
            sendChunks(copy, copyName, chunkCount - 1);
          });
    }
  }
}
