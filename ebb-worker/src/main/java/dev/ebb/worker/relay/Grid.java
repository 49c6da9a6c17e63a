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
 * Arranges workers in two to four dimensions. A path changes one coordinate per hop, so a worker
 * exchanges messages only with those that differ from it in one coordinate.
 *
 * <p>A worker that changes its cell must replace all of its connections. So the grid grows by one
 * layer at a time, and the workers with the highest ids fill the cells that others have left.
 */
public final class Grid {
  // A further hop costs latency and bytes, so it is added only above 20 neighbors.
  private static final int MAX_SQUARE_SIZE = 11 * 11;
  private static final int MAX_CUBE_SIZE = 8 * 8 * 7;

  /** A cell is a number whose digits in this base are its coordinates. */
  private static final int RADIX = 1 << 7;

  /** A commit takes longer than a hop, since it ends a block and waits for three disks. */
  private static final double COMMIT_TURNS = 1.3;

  private final int dimensionCount;

  /** In the order in which a growing grid fills them. */
  private final List<Integer> cells = new ArrayList<>(List.of(0));

  private final Map<NodeId, Integer> cellsByWorker = new HashMap<>();
  private final Map<Integer, NodeId> workersByCell = new HashMap<>();
  private int addedLayerCount;

  /** Takes all {@code workers} that ever joined, in ascending order, and arranges the active. */
  public Grid(List<NodeId> workers, Predicate<NodeId> isActive) {
    int size = (int) workers.stream().filter(isActive).count();
    dimensionCount = size <= MAX_SQUARE_SIZE ? 2 : size <= MAX_CUBE_SIZE ? 3 : 4;
    while (cells.size() < size) {
      addLayer();
    }
    Iterator<NodeId> substitutes = workers.reversed().stream().filter(isActive).iterator();
    for (int index = 0; index < size; index++) {
      NodeId worker = isActive.test(workers.get(index)) ? workers.get(index) : substitutes.next();
      cellsByWorker.put(worker, cells.get(index));
      workersByCell.put(cells.get(index), worker);
    }
  }

  public int getWorkerCount() {
    return workersByCell.size();
  }

  /**
   * Returns the nodes from {@code source} to {@code target}, both included. Neither has to be in
   * the grid.
   *
   * @param isAlternate changes the coordinates in reverse order, which uses other relays
   */
  public List<NodeId> findPath(NodeId source, NodeId target, boolean isAlternate) {
    var path = new ArrayList<>(List.of(source));
    int cell = findCell(source);
    int targetCell = findCell(target);
    for (int step = 0; step < dimensionCount - 1 && !workersByCell.isEmpty(); step++) {
      int stride = getStride(isAlternate ? dimensionCount - 1 - step : step);
      cell += (targetCell / stride % RADIX - cell / stride % RADIX) * stride;
      NodeId relay = findRelay(cell);
      if (!relay.equals(target) && !path.contains(relay)) {
        path.add(relay);
      }
    }
    path.add(target);
    return List.copyOf(path);
  }

  /**
   * Returns the fraction of a flush interval after each tick at which {@code source} sends to
   * {@code neighbor}. The commit and the dimensions take turns, so a whole path fits between two
   * ticks.
   */
  public double getPhase(NodeId source, NodeId neighbor) {
    int sourceCell = findCell(source);
    int neighborCell = findCell(neighbor);
    int dimension = 0;
    while (dimension < dimensionCount - 1
        && (sourceCell - neighborCell) % getStride(dimension + 1) == 0) {
      dimension++;
    }
    return (COMMIT_TURNS + dimension) / (dimensionCount + 1);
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

  private int findCell(NodeId node) {
    return cellsByWorker.getOrDefault(node, cells.get(Math.floorMod(node.value(), cells.size())));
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
