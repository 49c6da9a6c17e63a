package dev.ebb.simulated;

import static dev.ebb.worker.WorkerEnvironment.MAX_CHECKPOINT_INTERVAL;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReshardingLimitTest extends RestoreFixture {
  @Test
  void rejectsTooFewShardsForIngressChainsAsAUsageError() throws Exception {
    var pipeline = new Pipeline();
    readNumbers(pipeline)
        .keyBy(number -> number, KeyType.LONG)
        .<Long>process("echo", (number, context) -> context.emit(number), Codecs.LONG)
        .sinkTo("results", NumberClient::toMessage);
    int shardCount = 4;
    int partitionCount = 2;
    var config =
        new ClusterConfig(
            1,
            false,
            3,
            shardCount,
            true,
            1 << 20,
            3,
            1,
            1,
            partitionCount,
            true,
            MAX_CHECKPOINT_INTERVAL);
    cluster = new SimulatedCluster(new Simulation(1), config, pipeline);
    sendNumbers(0, LongStream.of(1));
    writeBackup();

    assertThatThrownBy(() -> restoreBackup(new Simulation(2), 1, Duration.ofMinutes(1)))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("at least 3");
  }
}
