package dev.ebb.worker.relay;

import dev.ebb.cluster.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Arranges workers in a square or a cube. A path changes one coordinate per hop, so a worker
 * exchanges messages only with those that differ from it in one coordinate.
 */
public final class Grid {
  /** A third hop costs latency and bytes, so it is used only where a square has 40 neighbors. */
  private static final int MAX_SQUARE_SIZE = 441;

  private final List<NodeId> workers;
  private final int dimensionCount;
  private final int sideLength;

  /** Takes the {@code workers} that may relay, in ascending order. */
  public Grid(List<NodeId> workers) {
    this.workers = workers;
    dimensionCount = workers.size() <= MAX_SQUARE_SIZE ? 2 : 3;
    int length = 1;
    while (Math.powExact(length, dimensionCount) < workers.size()) {
      length++;
    }
    sideLength = length;
  }

  /** Returns the neighbors of a worker in a full grid. */
  public int getNeighborCount() {
    return dimensionCount * (sideLength - 1);
  }

  /**
   * Returns the nodes from {@code source} to {@code target}, both included. Neither has to be in
   * the grid.
   *
   * @param isAlternate changes the coordinates in reverse order, which uses other relays
   */
  public List<NodeId> findPath(NodeId source, NodeId target, boolean isAlternate) {
    var path = new ArrayList<>(List.of(source));
    int index = findIndex(source);
    int targetIndex = findIndex(target);
    for (int step = 0; step < dimensionCount - 1 && !workers.isEmpty(); step++) {
      int stride = Math.powExact(sideLength, isAlternate ? dimensionCount - 1 - step : step);
      index += (targetIndex / stride % sideLength - index / stride % sideLength) * stride;
      if (index >= workers.size()) {
        // The last layer is incomplete, so the one before it relays in its place.
        index -= Math.powExact(sideLength, dimensionCount - 1);
      }
      NodeId relay = workers.get(index);
      if (!relay.equals(target) && !path.contains(relay)) {
        path.add(relay);
      }
    }
    path.add(target);
    return List.copyOf(path);
  }

  private int findIndex(NodeId node) {
    int index = Collections.binarySearch(workers, node);
    return index >= 0 ? index : Math.floorMod(node.value(), Math.max(1, workers.size()));
  }
}
