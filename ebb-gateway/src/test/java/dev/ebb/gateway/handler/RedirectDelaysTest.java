package dev.ebb.gateway.handler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.simulation.Simulation;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.function.Supplier;
import org.apache.kafka.common.message.ProduceResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Models the timers of a librdkafka 2.0.2 producer that retries a batch at its former leader. */
final class RedirectDelaysTest {
  private static final int MAX_METADATA_LATENCY_MS = 80;

  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = simulation.addMachine("worker").getLoop();
  private final RedirectDelays delays = new RedirectDelays(loop);
  private boolean isBatchInFlight;

  @ParameterizedTest
  @ValueSource(ints = {5, 30, 50, 100})
  void leavesNoRetryInFlightWhenTheMetadataArrives(int commitMs) {
    assertNoRetryInFlightAtMetadata(100, 250, commitMs);
  }

  @Test
  @ExpectedToFail(
      value = "A short retry backoff cannot cover the latency of the metadata",
      withExceptions = AssertionError.class)
  void leavesNoRetryInFlightWithTheDocumentedSettings() {
    assertNoRetryInFlightAtMetadata(20, 50, 30);
  }

  private void assertNoRetryInFlightAtMetadata(int backoffMs, int metadataDelayMs, int commitMs) {
    loop.execute(() -> sendBatch(backoffMs, commitMs));
    simulation.runFor(Duration.ofMillis(commitMs).plusMillis(metadataDelayMs));
    for (int latencyMs = 0; latencyMs <= MAX_METADATA_LATENCY_MS; latencyMs++) {
      assertThat(isBatchInFlight).as("at a metadata latency of %d ms", latencyMs).isFalse();
      simulation.runFor(Duration.ofMillis(1));
    }
  }

  /** The response follows the acknowledgement for another partition, after {@code commitMs}. */
  private void sendBatch(int backoffMs, int commitMs) {
    isBatchInFlight = true;
    long commitNanos = loop.getNanoTime() + Duration.ofMillis(commitMs).toNanos();
    Object exchange =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Exchange.class},
            (_, method, arguments) -> {
              if (method.getName().equals("getConnectionId")) {
                return 1L;
              }
              return loop.schedule(
                  Duration.ofNanos(Math.max(0, commitNanos - loop.getNanoTime())),
                  () -> {
                    if (arguments[0] instanceof Supplier<?> responseFactory) {
                      assertThat(responseFactory.get()).isNotNull();
                    }
                    isBatchInFlight = false;
                    loop.schedule(
                        Duration.ofMillis(backoffMs), () -> sendBatch(backoffMs, commitMs));
                  });
            });
    delays.sendRedirect((Exchange) exchange, new ProduceResponseData());
  }
}
