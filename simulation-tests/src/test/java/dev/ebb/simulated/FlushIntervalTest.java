package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FlushIntervalTest {
  /** With one shard, no record arrives at a partition that does not own its key. */
  @Test
  void shortensForMisroutedKeysAndAgainForShortTimers() {
    double directMs = measureIntervalMs(/* shardCount= */ 1, /* timerDelayMs= */ 1000);
    double misroutedMs = measureIntervalMs(/* shardCount= */ 4, /* timerDelayMs= */ 1000);
    double delayedMs = measureIntervalMs(/* shardCount= */ 4, /* timerDelayMs= */ 10);

    assertThat(misroutedMs).isStrictlyBetween(delayedMs, directMs);
  }

  private static double measureIntervalMs(int shardCount, long timerDelayMs) {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("numbers")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .keyBy(number -> number, KeyType.LONG)
        .process(
            "delay",
            (_, context) -> context.setTimer(context.getTimeMs() + timerDelayMs),
            Codecs.LONG)
        .sinkTo("results", NumberClient::toMessage);
    var simulation = new Simulation(1);
    var config = new ClusterConfig(1, false, 3, shardCount, true, 1 << 20);
    var cluster = new SimulatedCluster(simulation, config, pipeline);
    var _ = new NumberClient(cluster);
    simulation.runFor(Duration.ofSeconds(5));
    return cluster.findStatus().orElseThrow().plan().flushIntervalMs();
  }
}
