package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.ControlMessage.Migrate;
import dev.ebb.cluster.control.ControlMessage.MigrationAborted;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MigrationSchedulerTest {
  @Test
  void startsWithTheTasksThatHaveTheMostLoadPerByte() {
    var cluster = new SchedulingCluster(4);
    cluster.addWorker(
        Fixtures.createTaskReport(0, 0.10, 40 << 20),
        Fixtures.createTaskReport(1, 0.05, 10 << 20),
        Fixtures.createTaskReport(2, 0.10, 10 << 20),
        Fixtures.createTaskReport(3, 0.02, 1 << 10));
    Incarnation target = cluster.addWorker();
    IntStream.range(0, 4).forEach(shard -> cluster.planMove(new TaskId(0, shard), target));

    var shards = new ArrayList<Integer>();
    for (int second = 0; second < 4; second++) {
      cluster.runSeconds(1);
      cluster.requests.forEach(request -> shards.add(request.task().shard()));
      cluster.finishMoves();
    }

    assertThat(shards).containsExactly(3, 2, 1, 0);
  }

  @Test
  void reportsAnAbortAndDoublesTheDelayBeforeEachRetry() {
    var cluster = new SchedulingCluster(1);
    MigrationScheduler scheduler = cluster.migrations;
    cluster.workerLoad = 0.1;
    cluster.addWorker(Fixtures.createTaskReport(0, 0.01, 0));
    cluster.planMove(new TaskId(0, 0), cluster.addWorker());
    cluster.runSeconds(1);

    for (int backoffMs : List.of(500, 1000, 2000)) {
      Migrate request = cluster.requests.removeLast();
      scheduler.recordAbort(new MigrationAborted(request.task(), request.attemptId(), "no disk"));
      cluster.simulation.runFor(Duration.ofMillis(backoffMs - 10));
      scheduler.startMigrations();
      assertThat(cluster.requests).isEmpty();
      assertThat(scheduler.describeWaits())
          .singleElement()
          .asString()
          .contains("task-0-0", "no disk");

      cluster.simulation.runFor(Duration.ofMillis(20));
      scheduler.startMigrations();
      assertThat(cluster.requests).hasSize(1);
    }
  }
}
