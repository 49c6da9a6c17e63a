package dev.ebb.worker.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.background.BackgroundScheduler;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SeedPacerTest {
  private final Simulation simulation = new Simulation(1);
  private final List<String> chunks = new ArrayList<>();

  @Test
  void saturatedWorkerFinishesOneSeedAfterTheOtherAtTheGuaranteedRate() {
    var loop = simulation.addMachine("worker").getLoop();
    var scheduler = new BackgroundScheduler(loop);
    scheduler.setWorkerLoad(1);
    var pacer = new SeedPacer(loop, scheduler);
    SeedPacer.Seed older = pacer.addSeed();
    sendChunks(pacer.addSeed(), "newer", 3);
    sendChunks(older, "older", 3);

    simulation.runFor(Duration.ofMillis(75));

    assertThat(chunks).containsExactly("older", "older", "older");

    simulation.runFor(Duration.ofMillis(150));
    assertThat(chunks).endsWith("newer", "newer", "newer");
  }

  private void sendChunks(SeedPacer.Seed seed, String seedName, int chunkCount) {
    if (chunkCount > 0) {
      seed.submitStep(
          ChunkSender.CHUNK_BYTES,
          () -> {
            chunks.add(seedName);
            sendChunks(seed, seedName, chunkCount - 1);
          });
    }
  }
}
