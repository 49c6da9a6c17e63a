package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A replay that gives other outputs than the first run must stop its task, and say where. */
class DivergenceTest {
  private long hiddenCounter;

  @Test
  void stopsTaskWithNondeterministicStage() {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("input")
        .map("impure", _ -> hiddenCounter++, Codecs.LONG)
        .keyBy(value -> value, KeyType.LONG)
        .startNewChain()
        .sinkTo("output", value -> new Message(null, Bytes.encodeUtf8(value.toString())));
    var cluster = new SimulatedCluster(1, pipeline, true);
    var client = new SimulatedClient(cluster);
    client
        .getLoop()
        .schedulePeriodically(Duration.ofMillis(10), () -> client.send(0, new Message(null, null)));
    cluster.getSimulation().runFor(Duration.ofSeconds(6));

    cluster.restartAll();

    cluster.waitUntil(status -> status.tasks().stopped() == 1);
    assertThat(cluster.getStatus().waits()).anyMatch(reason -> reason.contains("stage 'impure'"));
  }
}
