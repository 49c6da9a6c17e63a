package dev.ebb.benchmarks.reference;

import dev.ebb.benchmarks.workload.Fence;
import dev.ebb.benchmarks.workload.Point;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Finds the fence that contains a point, through a grid over the fences' bounding boxes. */
public final class FenceIndex {
  private static final int CELL_BITS = 13;

  /** The fences whose bounding box overlaps each cell, by ascending id. */
  private final Long2ObjectMap<List<Fence>> cells = new Long2ObjectOpenHashMap<>();

  public FenceIndex(List<Fence> fences) {
    fences.stream().sorted(Comparator.comparingInt(Fence::id)).forEach(this::addFence);
  }

  /** Returns the fence with the lowest id that contains {@code point}. */
  @Nullable Fence findFence(Point point) {
    long cell = getCellKey(point.latitude() >> CELL_BITS, point.longitude() >> CELL_BITS);
    for (Fence fence : cells.getOrDefault(cell, List.of())) {
      if (containsPoint(fence, point)) {
        return fence;
      }
    }
    return null;
  }

  private void addFence(Fence fence) {
    fence.polygons().forEach(polygon -> addToCells(fence, polygon.shell()));
  }

  private void addToCells(Fence fence, List<Point> shell) {
    IntSummaryStatistics rows = getCellRange(shell, Point::latitude);
    IntSummaryStatistics columns = getCellRange(shell, Point::longitude);
    for (int row = rows.getMin(); row <= rows.getMax(); row++) {
      for (int column = columns.getMin(); column <= columns.getMax(); column++) {
        cells.computeIfAbsent(getCellKey(row, column), _ -> new ArrayList<>(1)).add(fence);
      }
    }
  }

  private static IntSummaryStatistics getCellRange(
      List<Point> ring, ToIntFunction<Point> coordinate) {
    return ring.stream().mapToInt(coordinate).map(value -> value >> CELL_BITS).summaryStatistics();
  }

  private static long getCellKey(int row, int column) {
    return ((long) row << Integer.SIZE) + column;
  }

  private static boolean containsPoint(Fence fence, Point point) {
    for (Fence.Polygon polygon : fence.polygons()) {
      boolean inside = enclosesPoint(polygon.shell(), point, /* includesBoundary= */ true);
      for (List<Point> hole : polygon.holes()) {
        inside = inside && !enclosesPoint(hole, point, /* includesBoundary= */ false);
      }
      if (inside) {
        return true;
      }
    }
    return false;
  }

  /** Counts the edges that cross a ray from {@code point} to the east. */
  private static boolean enclosesPoint(List<Point> ring, Point point, boolean includesBoundary) {
    boolean inside = false;
    for (int i = 1; i < ring.size(); i++) {
      long startX = (long) ring.get(i - 1).longitude() - point.longitude();
      long startY = (long) ring.get(i - 1).latitude() - point.latitude();
      long endX = (long) ring.get(i).longitude() - point.longitude();
      long endY = (long) ring.get(i).latitude() - point.latitude();
      long crossProduct = startX * endY - endX * startY;
      if (crossProduct == 0 && startX * endX + startY * endY <= 0) {
        return includesBoundary;
      }
      if ((startY > 0) != (endY > 0) && (crossProduct > 0) == (endY > startY)) {
        inside = !inside;
      }
    }
    return inside;
  }
}
