package dev.ebb.benchmarks.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The area in which the fleet drives: a square grid with one fence per cell. The area grows with
 * the fleet, so a truck crosses fences equally often at every scale.
 */
public final class Geography {
  private static final Point ORIGIN = new Point(38_000_000, -98_000_000);

  // A cell is about 4 km by 4 km.
  private static final int CELL_HEIGHT = 36_000;
  private static final int CELL_WIDTH = 47_000;

  private static final int TRUCKS_PER_FENCE = 20;
  private static final int MIN_FENCE_COUNT = 64;

  /** The side of the square in which one truck drives, in cells. */
  private static final int TERRITORY_CELLS = 6;

  private final Seed seed;
  private final int fenceCount;
  private final int columnCount;

  public Geography(long seed, int truckCount) {
    this.seed = new Seed(seed).derive("geography");
    this.fenceCount = Math.max(MIN_FENCE_COUNT, truckCount / TRUCKS_PER_FENCE);
    this.columnCount = (int) Math.ceil(Math.sqrt(fenceCount));
  }

  public List<Fence> createFences() {
    return IntStream.range(0, fenceCount).mapToObj(this::createFence).toList();
  }

  /** Returns the stop with the given index on the route that {@code routeSeed} identifies. */
  Point getStop(Seed routeSeed, int index) {
    Point territory =
        getRandomPoint(routeSeed.derive("territory"), ORIGIN, columnCount - TERRITORY_CELLS);
    return getRandomPoint(routeSeed.derive("stops").derive(index), territory, TERRITORY_CELLS);
  }

  /** Creates a star-shaped polygon. Most are concave, and some overlap a neighbor. */
  private Fence createFence(int index) {
    Seed fenceSeed = seed.derive(index);
    Point cell =
        ORIGIN.translate(index / columnCount * CELL_HEIGHT, index % columnCount * CELL_WIDTH);
    Point center = getRandomPoint(fenceSeed.derive("center"), cell, 1);
    SplittableRandom random = fenceSeed.createRandom();
    int vertexCount = random.nextInt(5, 13);
    var ring = new ArrayList<Point>();
    for (int i = 0; i < vertexCount; i++) {
      double angle = 2 * Math.PI * i / vertexCount;
      double radiusCells = random.nextDouble(0.14, 0.32);
      ring.add(
          center.translate(
              (int) (radiusCells * CELL_HEIGHT * StrictMath.sin(angle)),
              (int) (radiusCells * CELL_WIDTH * StrictMath.cos(angle))));
    }
    ring.add(ring.getFirst());
    return new Fence(
        index + 1,
        10 * random.nextInt(7, 13),
        List.of(new Fence.Polygon(List.copyOf(ring), List.of())));
  }

  private static Point getRandomPoint(Seed seed, Point corner, int sideCells) {
    return corner.translate(
        seed.derive(0).toInt(sideCells * CELL_HEIGHT),
        seed.derive(1).toInt(sideCells * CELL_WIDTH));
  }
}
