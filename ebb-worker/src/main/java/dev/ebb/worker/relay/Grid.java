package dev.ebb.worker.relay;

import dev.ebb.cluster.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Arranges one zone's workers in one to four dimensions. A path changes one coordinate per hop, so
 * a worker exchanges messages only with those that differ from it in one coordinate.
 *
 * <p>A worker that changes its cell must replace all of its connections. So the grid grows by one
 * layer at a time, and the workers with the highest ids fill the cells that others have left.
 */
final class Grid {
  /** A cell is a number whose digits in this base are its coordinates. */
  private static final int RADIX = 1 << 7;

  private final int dimensionCount;

  /** In the order in which a growing grid fills them. */
  private final List<Integer> cells = new ArrayList<>(List.of(0));

  private final Map<NodeId, Integer> indexesByWorker = new HashMap<>();
  private final Map<Integer, NodeId> workersByCell = new HashMap<>();
  private int addedLayerCount;

  /** Takes all {@code workers} that ever joined, in ascending order, and arranges the active. */
  Grid(List<NodeId> workers, Predicate<NodeId> isActive, int dimensionCount) {
    int size = (int) workers.stream().filter(isActive).count();
    this.dimensionCount = dimensionCount;
    while (cells.size() < size) {
      addLayer();
    }
    Iterator<NodeId> substitutes = workers.reversed().stream().filter(isActive).iterator();
    for (int index = 0; index < size; index++) {
      NodeId worker = isActive.test(workers.get(index)) ? workers.get(index) : substitutes.next();
      indexesByWorker.put(worker, index);
      workersByCell.put(cells.get(index), worker);
    }
  }

  /** Returns the index of the cell of {@code node}, which an inactive node shares with another. */
  int findIndex(NodeId node) {
    return indexesByWorker.getOrDefault(node, node.value());
  }

  /** Returns the workers between two cells, both included, or none if the grid is empty. */
  List<NodeId> findPath(int sourceIndex, int targetIndex, boolean isReversed) {
    if (workersByCell.isEmpty()) {
      return List.of();
    }
    int cell = getCell(sourceIndex);
    int targetCell = getCell(targetIndex);
    var path = new ArrayList<>(List.of(findRelay(cell)));
    for (int step = 0; step < dimensionCount; step++) {
      int stride = getStride(isReversed ? dimensionCount - 1 - step : step);
      cell += (targetCell / stride % RADIX - cell / stride % RADIX) * stride;
      path.add(findRelay(cell));
    }
    return path;
  }

  /** Returns the first dimension in which the coordinates of two nodes differ, or the last. */
  int findDimension(NodeId source, NodeId neighbor) {
    int difference = getCell(findIndex(source)) - getCell(findIndex(neighbor));
    int dimension = 0;
    while (dimension < dimensionCount - 1 && difference % getStride(dimension + 1) == 0) {
      dimension++;
    }
    return dimension;
  }

  /** Extends the dimensions in turn, each time by a copy of its first layer. */
  private void addLayer() {
    int stride = getStride(addedLayerCount % dimensionCount);
    int offset = (1 + addedLayerCount / dimensionCount) * stride;
    cells.addAll(
        cells.stream()
            .filter(cell -> cell / stride % RADIX == 0)
            .map(cell -> cell + offset)
            .toList());
    addedLayerCount++;
  }

  private int getCell(int index) {
    return cells.get(Math.floorMod(index, Math.max(1, workersByCell.size())));
  }

  /** Where the last layer is incomplete, the one before it relays instead. */
  private NodeId findRelay(int cell) {
    return Objects.requireNonNullElseGet(
        workersByCell.get(cell),
        () -> workersByCell.get(cell - getStride((addedLayerCount - 1) % dimensionCount)));
  }

  private static int getStride(int dimension) {
    return Math.powExact(RADIX, dimension);
  }
}
