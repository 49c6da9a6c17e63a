package dev.ebb.worker.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoundTriggerTest {
  private final Simulation simulation = new Simulation(0);
  private final EventLoop loop = simulation.addMachine("worker").getLoop();
  private final long startNanos = loop.getNanoTime();
  private final List<Integer> runTimesMs = new ArrayList<>();
  private final RoundTrigger trigger =
      new RoundTrigger(
          loop,
          () -> Duration.ofMillis(90),
          () -> runTimesMs.add((int) ((loop.getNanoTime() - startNanos) / 1_000_000)));

  @Test
  void runsOnceWhenTheLastDueSenderHasDelivered() {
    scheduleInputs("a", 0, 90, 195);
    scheduleInputs("b", 0, 100, 180);

    assertThat(collectRunTimesMs()).containsExactly(0, 100, 195);
  }

  @Test
  void runsAtTheTimeoutAndAgainForAStraggler() {
    scheduleInputs("a", 0, 90);
    scheduleInputs("b", 0, 130);

    assertThat(collectRunTimesMs()).containsExactly(0, 120, 130);
  }

  @Test
  void waitsOnlyOnceForASenderThatHasStopped() {
    scheduleInputs("a", 0, 90, 180);
    scheduleInputs("b", 0);

    assertThat(collectRunTimesMs()).containsExactly(0, 120, 180);
  }

  @Test
  void runsThreeTimesPerIntervalForAContinuousSender() {
    scheduleInputs("a", IntStream.range(0, 900).toArray());

    assertThat(collectRunTimesMs()).hasSizeBetween(30, 32);
  }

  @Test
  void runsSoonerForAnInputThatIsOlderThanUsual() {
    scheduleInputs("a", 0);
    scheduleInputs("b", 0);
    loop.schedule(
        Duration.ofMillis(90).plusNanos(1),
        () -> trigger.onInput("a", Duration.ofMillis(20).toNanos()));

    assertThat(collectRunTimesMs()).containsExactly(0, 100);
  }

  private void scheduleInputs(String sender, int... timesMs) {
    for (int timeMs : timesMs) {
      loop.schedule(Duration.ofMillis(timeMs).plusNanos(1), () -> trigger.onInput(sender));
    }
  }

  private List<Integer> collectRunTimesMs() {
    simulation.runFor(Duration.ofSeconds(1));
    return runTimesMs;
  }
}
