package dev.ebb.state.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.ebb.cluster.background.BackgroundJob;
import dev.ebb.cluster.background.BackgroundScheduler;
import dev.ebb.cluster.background.BackgroundScheduler.Foreground;
import dev.ebb.cluster.background.BackgroundScheduler.Priority;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BackgroundSchedulerTest {
  private static final long STEP_NANOS = 1_000_000;
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final Simulation simulation = new Simulation(1);
  private final BackgroundScheduler scheduler =
      new BackgroundScheduler(simulation.addMachine("worker").getLoop());

  @ParameterizedTest
  @ValueSource(doubles = {0.3, 1, 3})
  void fillsTheSpareCapacityWhateverAStepReallyCosts(double costRatio) {
    var job = new EndlessJob(scheduler.createJob(Priority.MERGE));
    double load = 0.4;
    for (int second = 0; second < 40; second++) {
      scheduler.setWorkerLoad(load);
      simulation.runFor(SECOND);
      load = 0.4 + costRatio * job.takeShare();
    }

    assertThat(load).isCloseTo(0.7, within(0.03));
  }

  @Test
  void saturatedWorkerGivesTheReservedShareToTheHighestPriority() {
    scheduler.setWorkerLoad(1);
    var download = new EndlessJob(scheduler.createJob(Priority.CACHING));
    var copy = new EndlessJob(scheduler.createJob(Priority.MIGRATION));

    simulation.runFor(SECOND);

    assertThat(copy.takeShare()).isCloseTo(BackgroundScheduler.RESERVED_SHARE, within(0.005));
    assertThat(download.takeShare()).isZero();
  }

  @Test
  void runnableTasksLeaveOnlyTheReservedShareAndNothingForPrefetches() {
    scheduler.setForeground(() -> Foreground.RUNNABLE);
    var prefetch = new EndlessJob(scheduler.createJob(Priority.PREFETCH));
    var warmUp = new EndlessJob(scheduler.createJob(Priority.WARM_UP));
    var merge = new EndlessJob(scheduler.createJob(Priority.MERGE));
    simulation.runFor(SECOND);

    assertThat(prefetch.takeShare() + warmUp.takeShare()).isZero();
    assertThat(merge.takeShare()).isCloseTo(BackgroundScheduler.RESERVED_SHARE, within(0.006));
  }

  @Test
  void fillsTheSpareCapacityBetweenWaves() {
    var job = new EndlessJob(scheduler.createJob(Priority.PREFETCH));
    double load = 0.4;
    for (int second = 0; second < 40; second++) {
      scheduler.setWorkerLoad(load);
      double share = 0;
      for (int wave = 0; wave < 10; wave++) {
        scheduler.setForeground(() -> Foreground.RUNNABLE);
        simulation.runFor(Duration.ofMillis(40));
        assertThat(job.takeShare()).isZero();
        scheduler.setForeground(() -> Foreground.IDLE);
        simulation.runFor(Duration.ofMillis(60));
        share += job.takeShare();
      }
      load = 0.4 + share;
    }
    assertThat(load).isCloseTo(0.7, within(0.03));
  }

  @Test
  void jobExceedsTheBudgetEvenlyToMeetItsDeadline() {
    scheduler.setWorkerLoad(1);
    BackgroundJob job = scheduler.createJob(Priority.MERGE);
    job.setDeadline(Duration.ofSeconds(5), SECOND.toNanos());
    var merge = new EndlessJob(job);

    for (int second = 0; second < 4; second++) {
      simulation.runFor(SECOND);
      assertThat(merge.takeShare()).isCloseTo(0.2, within(0.01));
    }
  }

  private static final class EndlessJob {
    private final BackgroundJob job;
    private long costNanos;

    EndlessJob(BackgroundJob job) {
      this.job = job;
      job.submitStep(STEP_NANOS, this::runStep);
    }

    /** Returns the CPU seconds since the last call. */
    double takeShare() {
      double share = costNanos / 1e9;
      costNanos = 0;
      return share;
    }

    private void runStep() {
      costNanos += STEP_NANOS;
      job.submitStep(STEP_NANOS, this::runStep);
    }
  }
}
