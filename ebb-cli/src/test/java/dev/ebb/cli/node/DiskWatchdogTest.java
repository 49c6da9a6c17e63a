package dev.ebb.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.system.PendingWrites;
import dev.ebb.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class DiskWatchdogTest {
  private final Simulation simulation = new Simulation(0);
  private final PendingWrites writes = new PendingWrites();
  private final AtomicInteger stallCount = new AtomicInteger();
  private final List<String> reports = new ArrayList<>();
  private final DiskWatchdog watchdog =
      new DiskWatchdog(
          simulation.addMachine("node").getLoop(),
          writes,
          stallCount::incrementAndGet,
          reports::add);

  @Test
  void reportsAHungWriteUntilItReturns() throws IOException {
    writes.runWrite(
        () -> {
          simulation.runFor(DiskWatchdog.TIMEOUT.multipliedBy(3));
          assertThat(watchdog.findProblem()).isPresent();
        });
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(stallCount).hasValue(1);
    assertThat(watchdog.findProblem()).isEmpty();
  }

  @Test
  void acceptsADiskThatIsAlwaysBusy() throws IOException {
    for (int index = 0; index < 10; index++) {
      writes.runWrite(() -> simulation.runFor(DiskWatchdog.TIMEOUT.dividedBy(2)));
    }

    assertThat(stallCount).hasValue(0);
  }

  @Test
  void describesASlowWriteBeforeTheNodeLeaves() throws IOException {
    writes.runWrite(() -> simulation.runFor(Duration.ofSeconds(2)));
    assertThat(reports).isEmpty();

    writes.runWrite(() -> simulation.runFor(Duration.ofSeconds(6)));

    assertThat(reports).isNotEmpty().allMatch(report -> report.contains("--data"));
    assertThat(stallCount).hasValue(0);
  }
}
