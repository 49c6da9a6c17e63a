package dev.ebb.worker.execution;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.system.NettyEventLoop;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.Test;

class CallThreadsTest {
  private static final int ACTION_COUNT = 50;

  @Test
  void runsActionsThatAllBlockAtTheSameTime() throws InterruptedException {
    var allStarted = new Phaser(ACTION_COUNT);
    var finished = new CountDownLatch(ACTION_COUNT);
    try (var loop = new NettyEventLoop("test", Throwable::printStackTrace)) {
      var threads = new CallThreads(loop, () -> {});
      loop.execute(
          () -> {
            for (int count = 0; count < ACTION_COUNT; count++) {
              threads.execute(
                  () -> {
                    allStarted.arriveAndAwaitAdvance();
                    finished.countDown();
                  });
            }
            threads.startRunners();
          });

      assertThat(finished.await(1, MINUTES)).isTrue();
    } finally {
      allStarted.forceTermination();
    }
  }

  @Test
  void checksAfterEachActionThatDidNotNeedToWakeTheLoop() {
    var simulation = new Simulation(1);
    var events = new ArrayList<String>();
    var threads =
        new CallThreads(simulation.addMachine("worker").getLoop(), () -> events.add("check"));
    for (int count = 0; count < ACTION_COUNT; count++) {
      threads.execute(() -> events.add(threads.expectsCheck() ? "deferred" : "wakeup"));
    }

    threads.startRunners();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(events).filteredOn("deferred"::equals).hasSize(ACTION_COUNT - 1);
    assertThat(events).endsWith("wakeup", "check");
  }

  @Test
  void clearsTheInterruptOfACancelledAction() {
    var isInterrupted = new CompletableFuture<Boolean>();
    try (var loop = new NettyEventLoop("test", Throwable::printStackTrace)) {
      var threads = new CallThreads(loop, () -> {});
      threads.execute(() -> Thread.currentThread().interrupt());
      threads.execute(() -> isInterrupted.complete(Thread.interrupted()));

      loop.execute(threads::startRunners);

      assertThat(isInterrupted.join()).isFalse();
    }
  }
}
