package dev.ebb.worker.external;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckSchedulerTest {
  private static final int WORKER_COUNT = 10;
  private static final Duration MAX_WAIT = Duration.ofSeconds(1);

  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = simulation.addMachine("worker").getLoop();
  private final CheckScheduler scheduler = new CheckScheduler(loop, () -> WORKER_COUNT);
  private int startedCount;
  private int runningCount;
  private int maxRunningCount;

  @ParameterizedTest
  @ValueSource(ints = {500, 10_000})
  void delaysATaskThatUsesManyValuesInTurnByAboutASecond(int responseMs) {
    long startNanos = loop.getNanoTime();
    for (int count = 0; count < 100; count++) {
      simulation.await(submitCheck(responseMs));
    }

    assertThat(Duration.ofNanos(loop.getNanoTime() - startNanos))
        .isBetween(MAX_WAIT, Duration.ofMillis(1200));
    simulation.runFor(Duration.ofMinutes(10));
    assertThat(startedCount).isEqualTo(100);
    assertThat(maxRunningCount).isEqualTo(2);
  }

  @Test
  void takesItsShareOfTheClustersRate() {
    for (int count = 0; count < 100; count++) {
      var _ = submitCheck(1);
    }
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(startedCount).isBetween(38, 40);
  }

  @Test
  void waitsForEachCheckOfAFastService() {
    for (int count = 0; count < 100; count++) {
      simulation.await(submitCheck(20));
      assertThat(runningCount).isZero();
      simulation.runFor(Duration.ofSeconds(1));
    }

    assertThat(startedCount).isEqualTo(100);
  }

  private CompletableFuture<Void> submitCheck(int responseMs) {
    return scheduler.submitCheck(
        () -> {
          startedCount++;
          maxRunningCount = Math.max(maxRunningCount, ++runningCount);
          var response = new CompletableFuture<Void>();
          loop.schedule(
              Duration.ofMillis(responseMs),
              () -> {
                runningCount--;
                response.complete(null);
              });
          return response;
        },
        MAX_WAIT);
  }
}
