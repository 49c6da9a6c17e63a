package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.ControlMessage.Migrate;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Member;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArrivalLimitsTest {
  private static final long LARGE_BYTES = 20 << 20;

  /** Each task may add 0.2, and a worker has room up to 0.92. */
  @ParameterizedTest(name = "at the load {0}")
  @CsvSource({"0.1, 4", "0.5, 2", "0.75, 1"})
  void startsTheMovesForWhichTheTargetHasRoomAndMoreAfterItsNextReport(
      double load, int expectedCount) {
    var cluster = SchedulingCluster.createSettled(4, 4, 0.1, 1000);
    cluster.workerLoad = load;
    IntStream.range(0, 12)
        .forEach(shard -> cluster.planMove(new TaskId(0, shard), cluster.getWorker(3)));

    cluster.runSeconds(5);
    assertThat(cluster.requests).hasSize(expectedCount);
    cluster.finishMoves();
    assertThat(cluster.requests).isEmpty();
    cluster.runSeconds(1);
    assertThat(cluster.requests).hasSize(expectedCount);
  }

  @Test
  void movesNothingToABusierWorkerUntilThatHasLastedTenSeconds() {
    var cluster = SchedulingCluster.createSettled(2, 4, 0.1, 1000);
    cluster.saturatedWorkers.add(cluster.getWorker(1));
    planDrain(cluster, 0, 1, 1);

    cluster.runSeconds(10);
    assertThat(cluster.requests).isEmpty();
    cluster.runSeconds(1);
    assertThat(cluster.requests).hasSize(1);
  }

  @Test
  void limitsTheLargeSeedsToOneTarget() {
    var cluster = SchedulingCluster.createSettled(4, 4, 0.001, LARGE_BYTES);
    IntStream.range(0, 12)
        .forEach(shard -> cluster.planMove(new TaskId(0, shard), cluster.getWorker(3)));

    cluster.runSeconds(5);

    assertThat(cluster.requests).hasSize(2);
  }

  @Test
  void givesANewWorkerHundredsOfSmallTasksOfASaturatedOneWithinSeconds() {
    var cluster = SchedulingCluster.createSettled(1, 600, 0.001, 1000);
    cluster.saturatedWorkers.add(cluster.getWorker(0));
    cluster.workerLoad = 0.2;
    Incarnation target = cluster.addWorker();
    IntStream.range(0, 300).forEach(shard -> cluster.planMove(new TaskId(0, shard), target));

    for (int second = 0; second < 6; second++) {
      cluster.runSeconds(1);
      // A handover takes a quarter of a second.
      IntStream.range(0, 4).forEach(_ -> cluster.finishMoves());
    }

    assertThat(cluster.listRoutes(target)).hasSize(300);
  }

  @Test
  void letsNoStalledMoveBlockItsTargetUntilItsDeadline() {
    var cluster = SchedulingCluster.createSettled(2, 2, 0.3, LARGE_BYTES);
    planDrain(cluster, 0, 1, 1);

    cluster.runSeconds(10);
    assertThat(cluster.requests).hasSize(1);
    cluster.runSeconds(10);
    assertThat(cluster.requests).hasSize(2);
  }

  @Test
  void limitsTheMovesFromOneSource() {
    var cluster = SchedulingCluster.createSettled(24, 8, 0.001, LARGE_BYTES);
    planDrain(cluster, 0, 1, 8);

    cluster.runSeconds(3);

    assertThat(cluster.requests).hasSize(4);
  }

  @Test
  void halvesTheMovesOfTheClusterOncePerRoundOfFailuresAndRegainsThemSlowly() {
    var cluster = createRotatingCluster();

    for (int expectedCount : List.of(50, 25, 12, 6, 3, 2, 2)) {
      cluster.runSeconds(1);
      assertThat(cluster.requests).hasSize(expectedCount);
      cluster.abortMoves();
    }
    for (int second = 0; second < 10; second++) {
      cluster.runSeconds(1);
      cluster.finishMoves();
    }
    assertThat(cluster.requests).hasSizeBetween(4, 8);
  }

  @Test
  void startsNoMoveWhileTheLeaderCommitsSlowly() {
    var cluster = createRotatingCluster();
    cluster.commitDelay = Duration.ofMillis(400);

    cluster.runSeconds(3);
    assertThat(cluster.requests).isEmpty();
    cluster.commitDelay = Duration.ofMillis(20);
    cluster.runSeconds(1);
    assertThat(cluster.requests).isNotEmpty();
  }

  @Test
  void endsAnOperatorsDrainOfManyLargeTasksWithinASpotNotice() {
    var cluster = SchedulingCluster.createSettled(3, 40, 0.1, LARGE_BYTES);
    cluster.state.apply(new Command.DrainMember(cluster.getWorker(0), false));
    planDrain(cluster, 0, 1, 1);

    for (int second = 0; second < 15; second++) {
      cluster.runSeconds(1);
      cluster.finishMoves();
    }

    assertThat(cluster.listRoutes(cluster.getWorker(0))).isEmpty();
  }

  @Test
  void givesANewWorkerAllItsStateAtOnceAndThenItsLoadInSteps() {
    var cluster = SchedulingCluster.createSettled(3, 8, 0.08, LARGE_BYTES);
    cluster.seedStandbys();
    Incarnation target = cluster.addWorker();
    List<TaskId> tasks = IntStream.range(0, 6).mapToObj(step -> new TaskId(0, 4 * step)).toList();
    tasks.forEach(task -> cluster.planMove(task, target));

    cluster.runSeconds(2);
    assertThat(cluster.seeds).containsOnlyKeys(tasks);
    assertThat(cluster.requests).isEmpty();

    cluster.finishSeeds();
    for (int step = 0; step < tasks.size(); step++) {
      cluster.runSeconds(1);
      assertThat(cluster.requests).extracting(Migrate::target).containsExactly(target);
      cluster.finishMoves();
    }
    cluster.runSeconds(9);
    assertThat(cluster.seeds).as("the seeds that follow the scale-out").isEmpty();

    int seedCount = 0;
    for (int second = 0; second < 300; second++) {
      cluster.runSeconds(1);
      assertThat(cluster.seeds).hasSizeLessThanOrEqualTo(1);
      seedCount += cluster.seeds.size();
      cluster.finishSeeds();
    }
    assertThat(seedCount).as("the relocations").isLessThanOrEqualTo(tasks.size());
  }

  @Test
  void interruptsAWarmUpOnlyForASourceThatNeedsRelief() {
    var cluster = SchedulingCluster.createSettled(2, 4, 0.001, 1000);
    cluster.warmingWorkers.add(cluster.addWorker());
    planDrain(cluster, 0, 2, 1);

    cluster.runSeconds(10);
    assertThat(cluster.requests).isEmpty();

    cluster.saturatedWorkers.add(cluster.getWorker(0));
    cluster.runSeconds(1);
    assertThat(cluster.requests).hasSize(1);
  }

  @Test
  void waitsLongerForANewWorkerThatItsFirstTaskSaturates() {
    var cluster = SchedulingCluster.createSettled(2, 4, 0.04, 1000);
    Incarnation target = cluster.addWorker();
    planDrain(cluster, 0, 2, 1);
    cluster.runSeconds(1);
    cluster.finishMoves();

    cluster.saturatedWorkers.add(target);
    cluster.runSeconds(9);
    assertThat(cluster.requests).isEmpty();

    cluster.saturatedWorkers.clear();
    cluster.runSeconds(1);
    assertThat(cluster.requests).hasSize(3);
  }

  @Test
  void replacesTheStandbysOfADrainingWorkerOnePerHolderAndCountsThemUntilThen() {
    var cluster = SchedulingCluster.createSettled(6, 10, 0.01, LARGE_BYTES);
    cluster.seedStandbys();
    Incarnation released = cluster.getWorker(0);
    cluster.state.apply(new Command.SetStatus(released, Member.Status.DRAINING));
    planDrain(cluster, 0, 1, 5);

    int seedCount = 0;
    for (int second = 0; second < 60; second++) {
      cluster.runSeconds(1);
      assertThat(cluster.seeds.values()).hasSizeLessThanOrEqualTo(3).doesNotHaveDuplicates();
      for (Route route : cluster.state.getOwnerships().listLiveRoutes()) {
        if (!cluster.seeds.containsKey(route.task())
            && cluster.migrations.findTarget(route.task()) == null) {
          assertThat(cluster.standbys.findReadyStandby(route)).isNotNull();
        }
      }
      seedCount +=
          (int)
              cluster.seeds.keySet().stream()
                  .filter(task -> cluster.migrations.findTarget(task) == null)
                  .count();
      cluster.finishSeeds();
      cluster.finishMoves();
    }

    assertThat(seedCount).as("the seeds for its 10 tasks and its 10 standbys").isEqualTo(20);
    assertThat(cluster.state.getOwnerships().listLiveRoutes())
        .extracting(cluster.standbys::findReadyStandby)
        .doesNotContain(released, (Incarnation) null);
  }

  @Test
  void defersLargeSeedsWhileWorkersAreSaturated() {
    var cluster = SchedulingCluster.createSettled(2, 4, 0.1, LARGE_BYTES);
    cluster.saturatedWorkers.add(cluster.getWorker(0));
    cluster.keepsStandbys = true;

    cluster.runSeconds(15);
    assertThat(cluster.seeds).isEmpty();

    cluster.runSeconds(10);
    assertThat(cluster.seeds.values())
        .containsExactlyInAnyOrder(cluster.getWorker(0), cluster.getWorker(1));
  }

  /** Plans to move the task of each of 200 workers to the next one. */
  private static SchedulingCluster createRotatingCluster() {
    var cluster = SchedulingCluster.createSettled(200, 1, 0.1, 1000);
    for (int index = 0; index < 200; index++) {
      cluster.planMove(new TaskId(0, index), cluster.getWorker((index + 1) % 200));
    }
    return cluster;
  }

  /** Plans to spread one worker's tasks over {@code targetCount} consecutive workers. */
  private static void planDrain(
      SchedulingCluster cluster, int sourceIndex, int firstTargetIndex, int targetCount) {
    for (Route route : cluster.listRoutes(cluster.getWorker(sourceIndex))) {
      int targetIndex = firstTargetIndex + route.task().shard() % targetCount;
      cluster.planMove(route.task(), cluster.getWorker(targetIndex));
    }
  }
}
