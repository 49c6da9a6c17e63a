package dev.ebb.gateway.handler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.simulation.Simulation;
import java.time.Duration;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.junit.jupiter.api.Test;

final class ForeignOffsetsTest {
  private final Simulation simulation = new Simulation(1);
  private final ForeignOffsets offsets =
      new ForeignOffsets(simulation.addMachine("worker").getLoop());

  @Test
  void failsAFetchOnlyAfterAMembersDefaultSessionHasExpired() {
    assertThat(offsets.allowsRetry(1, "consumer")).isTrue();

    simulation.runFor(getDefaultDuration(ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG));
    simulation.runFor(getDefaultDuration(ConsumerConfig.HEARTBEAT_INTERVAL_MS_CONFIG));
    assertThat(offsets.allowsRetry(1, "consumer")).isTrue();

    simulation.runFor(Duration.ofSeconds(15));
    assertThat(offsets.allowsRetry(1, "consumer")).isFalse();
  }

  private static Duration getDefaultDuration(String setting) {
    return Duration.ofMillis((int) ConsumerConfig.configDef().defaultValues().get(setting));
  }
}
