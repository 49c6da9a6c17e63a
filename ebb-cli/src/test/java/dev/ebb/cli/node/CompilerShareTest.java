package dev.ebb.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CompilerShareTest {
  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = simulation.addMachine("worker").getLoop();
  private long busyNanos;
  private long compilerNanos;
  private int pauseCount;
  private int loweringCount;

  @BeforeEach
  void startShare() {
    var share =
        new CompilerShare(
            loop, () -> busyNanos, () -> compilerNanos, _ -> pauseCount++, () -> loweringCount++);
    loop.execute(share::start);
  }

  @Test
  void lowersTheCompilerOnceItHasBeenQuietUnderLoad() {
    runSeconds(10, 0.02, 0.01);
    runSeconds(10, 1, 0.25);
    assertThat(loweringCount).isZero();
    assertThat(pauseCount).isZero();

    runSeconds(20, 0.5, 0.04);
    assertThat(loweringCount).isOne();
  }

  @Test
  void pausesALoopThatStaysSaturatedForHalfOfTheTime() {
    runSeconds(10, 0.5, 0.04);
    runSeconds(3, 1, 0.06);
    assertThat(pauseCount).isPositive();

    runSeconds(1.2, 1, 0.4);
    pauseCount = 0;
    runSeconds(1.5, 1, 0.06);
    assertThat(pauseCount).isZero();

    runSeconds(1, 1, 0.06);
    assertThat(pauseCount).isPositive();
  }

  @Test
  void ignoresAShortBacklog() {
    runSeconds(10, 0.5, 0.04);
    runSeconds(1.5, 1, 0.06);
    runSeconds(10, 0.75, 0.25);

    assertThat(pauseCount).isZero();
  }

  @Test
  void leavesASaturatedLoopAloneOnceTheCodeIsCompiled() {
    runSeconds(10, 1, 0.01);

    assertThat(pauseCount).isZero();
  }

  private void runSeconds(double seconds, double busyShare, double compilerShare) {
    Duration step = Duration.ofMillis(10);
    for (int index = 0; index < seconds * 100; index++) {
      busyNanos += (long) (busyShare * step.toNanos());
      compilerNanos += (long) (compilerShare * step.toNanos());
      simulation.runFor(step);
    }
  }
}
