package dev.ebb.worker.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.NodeId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RelayMapTest {
  @ParameterizedTest
  @CsvSource({"1, 2, 0", "3, 3, 2", "80, 3, 16", "200, 4, 15", "442, 4, 20", "1000, 5, 22"})
  void boundsTheHopsAndTheNeighbors(int workerCount, int maxPathLength, int maxNeighborCount) {
    List<NodeId> workers = createWorkers(workerCount);
    var grid = new RelayMap(List.of(workers), _ -> true);
    var neighbors = new HashMap<NodeId, Set<NodeId>>();
    int longestPathLength = 0;
    for (NodeId source : workers) {
      for (NodeId target : workers) {
        List<NodeId> path =
            source.equals(target) ? List.of() : grid.findPath(source, target, false);
        longestPathLength = Math.max(longestPathLength, path.size());
        for (int hop = 1; hop < path.size(); hop++) {
          neighbors.computeIfAbsent(path.get(hop - 1), _ -> new HashSet<>()).add(path.get(hop));
        }
      }
    }
    assertThat(longestPathLength).isLessThanOrEqualTo(maxPathLength);
    assertThat(neighbors.values()).allMatch(nodes -> nodes.size() <= maxNeighborCount);
  }

  @ParameterizedTest
  @CsvSource({"40, 3, 18", "200, 4, 20", "1000, 5, 26"})
  void crossesZonesAtMostOnceAndAvoidsThirdZones(
      int workerCount, int maxPathLength, int maxNeighborCount) {
    List<NodeId> workers = createWorkers(workerCount);
    var zones = workers.stream().collect(Collectors.groupingBy(RelayMapTest::getZone));
    var map = new RelayMap(zones.values(), _ -> true);
    var neighbors = new HashMap<NodeId, Set<NodeId>>();
    for (NodeId source : workers) {
      for (NodeId target : workers) {
        for (boolean isAlternate : List.of(false, true)) {
          List<NodeId> path = map.findPath(source, target, isAlternate);
          int crossingCount = 0;
          for (int hop = 1; hop < path.size(); hop++) {
            crossingCount += getZone(path.get(hop - 1)) == getZone(path.get(hop)) ? 0 : 1;
            if (!isAlternate) {
              neighbors.computeIfAbsent(path.get(hop - 1), _ -> new HashSet<>()).add(path.get(hop));
            }
          }
          assertThat(crossingCount).isEqualTo(getZone(source) == getZone(target) ? 0 : 1);
          assertThat(path.size()).isLessThanOrEqualTo(maxPathLength);
        }
      }
    }
    assertThat(neighbors.values()).allMatch(nodes -> nodes.size() <= maxNeighborCount);
  }

  @Test
  void alternatePathUsesAnotherRelay() {
    List<NodeId> workers = createWorkers(9);
    var grid = new RelayMap(List.of(workers), _ -> true);
    assertThat(grid.findPath(workers.get(0), workers.get(8), false))
        .containsExactly(workers.get(0), workers.get(4), workers.get(8));
    assertThat(grid.findPath(workers.get(0), workers.get(8), true))
        .containsExactly(workers.get(0), workers.get(6), workers.get(8));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 7, 450})
  void connectsNodesOutsideTheGrid(int workerCount) {
    List<NodeId> nodes = IntStream.range(0, 4000).mapToObj(NodeId::new).toList();
    var grid = new RelayMap(List.of(nodes), Set.copyOf(createWorkers(workerCount))::contains);
    for (int id = 1; id < 1000; id += 2) {
      var source = new NodeId(id);
      var target = new NodeId(4001 - id * 2);
      assertThat(grid.findPath(source, target, id % 4 == 1))
          .startsWith(source)
          .endsWith(target)
          .doesNotHaveDuplicates();
    }
  }

  @ParameterizedTest
  @CsvSource({"200, 0.3", "1000, 0.1"})
  void lossOfTenWorkersChangesFewPaths(int workerCount, double maxChangedShare) {
    List<NodeId> workers = createWorkers(workerCount);
    List<NodeId> survivors = workers.subList(10, workerCount);
    var before = new RelayMap(List.of(workers), _ -> true);
    var after = new RelayMap(List.of(workers), Set.copyOf(survivors)::contains);
    double changedCount = 0;
    for (NodeId source : survivors) {
      for (NodeId target : survivors) {
        if (!before.findPath(source, target, false).equals(after.findPath(source, target, false))) {
          changedCount++;
        }
      }
    }

    assertThat(changedCount / survivors.size() / survivors.size()).isLessThan(maxChangedShare);
  }

  private static int getZone(NodeId node) {
    return node.value() % 3;
  }

  private static List<NodeId> createWorkers(int count) {
    return IntStream.range(0, count).mapToObj(index -> new NodeId(2 * index)).toList();
  }
}
