package dev.ebb.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.Route;
import java.util.List;
import org.junit.jupiter.api.Test;

class NarrowChainsTest {
  @Test
  void findsTheOwnChainsThatAtMostHalfOfTheWorkersRun() {
    List<Route> routes =
        List.of(
            createRoute(0, 1),
            createRoute(0, 2),
            createRoute(0, 3),
            createRoute(1, 3),
            createRoute(1, 4),
            createRoute(2, 4));

    assertThat(NarrowChains.findNarrowChains(routes, createWorker(1))).isEmpty();
    assertThat(NarrowChains.findNarrowChains(routes, createWorker(3))).containsOnly(1);
    assertThat(NarrowChains.findNarrowChains(routes, createWorker(4))).containsOnly(1, 2);
  }

  private static Route createRoute(int chain, int worker) {
    return new Route(new TaskId(chain, worker), 1, createWorker(worker));
  }

  private static Incarnation createWorker(int id) {
    return new Incarnation(new NodeId(id), 0);
  }
}
