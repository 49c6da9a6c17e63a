package dev.ebb.cluster.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class NettyEventLoopTest {
  private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
  private final NettyEventLoop loop = new NettyEventLoop("test", events::add);

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void passesAnEscapedExceptionToTheFatalHandler() throws Exception {
    var failure = new IllegalStateException();
    loop.schedule(
        Duration.ofMillis(1),
        () -> {
          throw failure;
        });
    assertThat(takeEvent()).isSameAs(failure);
  }

  @Test
  void runsAZeroDelayTimerAfterQueuedActionsUnlessCancelled() throws Exception {
    loop.execute(
        () -> {
          loop.schedule(Duration.ZERO, () -> events.add("cancelled")).cancel();
          loop.schedule(Duration.ZERO, () -> events.add("timer"));
          loop.execute(() -> events.add("action"));
        });
    assertThat(List.of(takeEvent(), takeEvent())).containsExactly("action", "timer");
  }

  @Test
  void runsActionsInParallelAndWaitsForAll() throws Exception {
    var barrier = new Phaser(3);
    Runnable action =
        () -> {
          barrier.arriveAndAwaitAdvance();
          events.add("action");
        };
    loop.execute(
        () -> {
          loop.runInParallel(List.of(action, action, action));
          events.add("end");
        });
    assertThat(List.of(takeEvent(), takeEvent(), takeEvent(), takeEvent())).endsWith("end");
  }

  @Test
  void countsWorkAsBusyTimeButNotWaiting() throws Exception {
    long startNanos = System.nanoTime();
    loop.execute(
        () -> {
          long endNanos = System.nanoTime() + 50_000_000;
          while (System.nanoTime() < endNanos) {
            Thread.onSpinWait();
          }
          loop.schedule(Duration.ofMillis(400), () -> events.add(loop.getBusyNanos()));
        });
    long busyNanos = (Long) takeEvent();
    assertThat(busyNanos).isGreaterThanOrEqualTo(50_000_000);
    assertThat(System.nanoTime() - startNanos - busyNanos).isPositive();
    long settledNanos = loop.getBusyNanos();
    Thread.sleep(400);
    loop.schedule(Duration.ZERO, () -> events.add(loop.getBusyNanos()));
    assertThat((Long) takeEvent() - settledNanos).isLessThan(400_000_000);
  }

  @Test
  void nicesOnlyLowPriorityWork() {
    int normal = loop.offload(NettyEventLoopTest::readNiceValue).join();
    int low = loop.offloadAtLowPriority(NettyEventLoopTest::readNiceValue).join();
    assertThat(low).isEqualTo(Math.min(19, normal + 10));
  }

  @Test
  void discardsActionsAfterClose() {
    loop.close();
    loop.execute(() -> events.add("action"));
    loop.schedule(Duration.ofMillis(1), () -> events.add("timer")).cancel();
    assertThat(events).isEmpty();
  }

  private Object takeEvent() throws InterruptedException {
    return Objects.requireNonNull(events.poll(20, TimeUnit.SECONDS));
  }

  private static int readNiceValue() throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ")[16]);
  }
}
