package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.control.ControlMessage.Migrate;
import dev.ebb.cluster.control.ControlMessage.Overloaded;
import org.junit.jupiter.api.Test;

class LoadShedderTest {
  private static final Overloaded SHORT_OVERLOAD = new Overloaded(300, 90);

  @Test
  void movesOneTaskToItsStandbyForAShortQueue() {
    SchedulingCluster cluster = createCluster(0.08);

    cluster.shedder.shedLoad(cluster.getWorker(0), SHORT_OVERLOAD);

    Migrate request = assertThat(cluster.requests).singleElement().actual();
    assertThat(cluster.listRoutes(cluster.getWorker(0)))
        .filteredOn(route -> route.task().equals(request.task()))
        .extracting(cluster.standbys::findReadyStandby)
        .containsExactly(request.target());
  }

  @Test
  void spreadsTheTasksOfALongQueueOverTheTargets() {
    SchedulingCluster cluster = createCluster(0.08);

    cluster.shedder.shedLoad(cluster.getWorker(0), new Overloaded(600, 330));

    assertThat(cluster.requests).extracting(Migrate::target).hasSize(3).doesNotHaveDuplicates();
  }

  @Test
  void movesASmallTaskOnlyOnceTheOverloadHasLasted() {
    SchedulingCluster cluster = createCluster(0.02);

    cluster.shedder.shedLoad(cluster.getWorker(0), SHORT_OVERLOAD);
    assertThat(cluster.requests).isEmpty();

    cluster.shedder.shedLoad(cluster.getWorker(0), new Overloaded(900, 80));
    assertThat(cluster.requests).hasSize(3);
  }

  @Test
  void movesNothingToWorkersWithoutRoom() {
    SchedulingCluster cluster = createCluster(0.08);
    cluster.workerLoad = 0.7;
    cluster.runSeconds(1);

    cluster.shedder.shedLoad(cluster.getWorker(0), SHORT_OVERLOAD);

    assertThat(cluster.requests).isEmpty();
  }

  @Test
  void returnsNoTaskToAWorkerThatHasJustBeenOverloaded() {
    SchedulingCluster cluster = SchedulingCluster.createSettled(2, 6, 0.08, 1 << 10);
    cluster.seedStandbys();
    Incarnation first = cluster.getWorker(0);
    Incarnation second = cluster.getWorker(1);
    cluster.shedder.shedLoad(first, SHORT_OVERLOAD);
    cluster.finishMoves();
    cluster.runSeconds(1);

    cluster.shedder.shedLoad(second, SHORT_OVERLOAD);
    assertThat(cluster.requests).isEmpty();

    cluster.runSeconds(1);
    cluster.shedder.shedLoad(second, SHORT_OVERLOAD);
    assertThat(cluster.requests).extracting(Migrate::target).containsExactly(first);
  }

  private static SchedulingCluster createCluster(double taskLoad) {
    SchedulingCluster cluster = SchedulingCluster.createSettled(4, 6, taskLoad, 1 << 10);
    cluster.seedStandbys();
    return cluster;
  }
}
