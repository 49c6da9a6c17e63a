package dev.ebb.worker.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.NodeId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GridTest {
  @ParameterizedTest
  @CsvSource({"1, 2, 0", "3, 3, 2", "80, 3, 24", "200, 3, 42", "442, 4, 30", "1000, 4, 27"})
  void boundsTheHopsAndTheNeighbors(int workerCount, int maxPathLength, int maxNeighborCount) {
    List<NodeId> workers = createWorkers(workerCount);
    var grid = new Grid(workers);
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

  @Test
  void alternatePathUsesAnotherRelay() {
    List<NodeId> workers = createWorkers(9);
    var grid = new Grid(workers);
    assertThat(grid.findPath(workers.get(0), workers.get(8), false))
        .containsExactly(workers.get(0), workers.get(2), workers.get(8));
    assertThat(grid.findPath(workers.get(0), workers.get(8), true))
        .containsExactly(workers.get(0), workers.get(6), workers.get(8));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 7, 450})
  void connectsNodesOutsideTheGrid(int workerCount) {
    var grid = new Grid(createWorkers(workerCount));
    for (int id = 1; id < 1000; id += 2) {
      var source = new NodeId(id);
      var target = new NodeId(4001 - id * 2);
      assertThat(grid.findPath(source, target, id % 4 == 1))
          .startsWith(source)
          .endsWith(target)
          .doesNotHaveDuplicates();
    }
  }

  private static List<NodeId> createWorkers(int count) {
    return IntStream.range(0, count).mapToObj(index -> new NodeId(2 * index)).toList();
  }
}
