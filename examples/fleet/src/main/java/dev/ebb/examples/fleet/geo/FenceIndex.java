package dev.ebb.examples.fleet.geo;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the fence that contains a point. Immutable, so all tasks of a worker share one.
 *
 * <p>The index is a uniform grid whose cells are about as large as the median fence. Cells are
 * hashed into buckets, so memory does not depend on the area that the fences cover. Much larger
 * fences would fill too many cells, and go into a coarser index.
 */
public final class FenceIndex {
  private static final int MAX_EXTENT_IN_CELLS = 8;
  private static final int BUCKETS_PER_FENCE = 4;
  private static final int SUBCELL_BITS = 2;
  private static final int SUBCELL_MASK = (1 << SUBCELL_BITS) - 1;

  private record Entry(int bucket, Fence fence) {}

  private final int subcellShift;
  private final int bucketMask;

  /** The index of each bucket's first entry. A bucket's entries are in the order of their ids. */
  private final int[] bucketStarts;

  /**
   * For each bucket, a bit for each of a cell's 4 by 4 subcells that a bounding box overlaps. Most
   * points are in none, and then cost one load from memory.
   */
  private final char[] coveredSubcells;

  private final Fence[] entryFences;
  private final @Nullable FenceIndex coarserIndex;

  public FenceIndex(List<Fence> fences) {
    int[] extents = fences.stream().mapToInt(Fence::getExtent).sorted().toArray();
    int medianExtent = fences.isEmpty() ? 0 : extents[extents.length / 2];
    subcellShift = Integer.SIZE - Integer.numberOfLeadingZeros((medianExtent / 2) >> SUBCELL_BITS);
    bucketMask = 2 * Integer.highestOneBit(BUCKETS_PER_FENCE * fences.size() + 1) - 1;

    coveredSubcells = new char[bucketMask + 1];
    var entries = new ArrayList<Entry>();
    var largeFences = new ArrayList<Fence>();
    for (Fence fence : fences) {
      if (fence.getExtent() >> (subcellShift + SUBCELL_BITS) < MAX_EXTENT_IN_CELLS) {
        addEntries(fence, entries);
      } else {
        largeFences.add(fence);
      }
    }
    coarserIndex = largeFences.isEmpty() ? null : new FenceIndex(largeFences);

    entries.sort(
        Comparator.comparingInt(Entry::bucket).thenComparingInt(entry -> entry.fence.id()));
    entryFences = entries.stream().map(Entry::fence).toArray(Fence[]::new);
    bucketStarts = new int[bucketMask + 2];
    for (Entry entry : entries) {
      bucketStarts[entry.bucket + 1]++;
    }
    for (int bucket = 1; bucket < bucketStarts.length; bucket++) {
      bucketStarts[bucket] += bucketStarts[bucket - 1];
    }
  }

  /** Returns the fence with the lowest id among those that contain the point. */
  public @Nullable Fence findFence(int lat, int lon) {
    Fence large = coarserIndex == null ? null : coarserIndex.findFence(lat, lon);
    int row = lat >> subcellShift;
    int column = lon >> subcellShift;
    int bucket = getBucketIndex(row, column);
    if ((coveredSubcells[bucket] & getSubcellBit(row, column)) == 0) {
      return large;
    }
    for (int index = bucketStarts[bucket]; index < bucketStarts[bucket + 1]; index++) {
      Fence fence = entryFences[index];
      if (fence.contains(lat, lon)) {
        return large != null && large.id() < fence.id() ? large : fence;
      }
    }
    return large;
  }

  /**
   * Reads the memory that {@code count} points need, and returns a meaningless number. Each level
   * has a short loop of its own, so that the waits overlap.
   */
  int loadCandidates(int[] lats, int[] lons, int count) {
    int[] buckets = new int[count];
    int bucketCount = 0;
    for (int point = 0; point < count; point++) {
      int row = lats[point] >> subcellShift;
      int column = lons[point] >> subcellShift;
      int bucket = getBucketIndex(row, column);
      buckets[bucketCount] = bucket;
      bucketCount += Integer.bitCount(coveredSubcells[bucket] & getSubcellBit(row, column));
    }
    var candidates = new Fence[2 * bucketCount];
    for (int index = 0; index < bucketCount; index++) {
      candidates[2 * index] = entryFences[bucketStarts[buckets[index]]];
      candidates[2 * index + 1] = entryFences[bucketStarts[buckets[index] + 1] - 1];
    }
    int sum = 0;
    for (Fence fence : candidates) {
      sum += fence.ring()[fence.ring().length - 1];
    }
    return sum;
  }

  private void addEntries(Fence fence, List<Entry> entries) {
    var buckets = new HashSet<Integer>();
    for (int row = fence.minLat() >> subcellShift; row <= fence.maxLat() >> subcellShift; row++) {
      for (int column = fence.minLon() >> subcellShift;
          column <= fence.maxLon() >> subcellShift;
          column++) {
        int bucket = getBucketIndex(row, column);
        coveredSubcells[bucket] |= getSubcellBit(row, column);
        buckets.add(bucket);
      }
    }
    buckets.forEach(bucket -> entries.add(new Entry(bucket, fence)));
  }

  private static char getSubcellBit(int row, int column) {
    return (char) (1 << (((row & SUBCELL_MASK) << SUBCELL_BITS) | (column & SUBCELL_MASK)));
  }

  /** Adjacent cells of a row get adjacent buckets, and so share cache lines. */
  private int getBucketIndex(int row, int column) {
    return ((int) (((row >> SUBCELL_BITS) * 0x9E3779B97F4A7C15L) >>> Integer.SIZE)
            + (column >> SUBCELL_BITS))
        & bucketMask;
  }
}
