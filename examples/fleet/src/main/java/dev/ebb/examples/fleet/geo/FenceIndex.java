package dev.ebb.examples.fleet.geo;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  private static final int BUCKETS_PER_FENCE = 8;
  private static final Fence[] NO_FENCES = {};

  private final int cellShift;

  /** The fences of each bucket, in the order of their ids. The length is a power of two. */
  private final Fence[][] buckets;

  private final @Nullable FenceIndex coarserIndex;

  public FenceIndex(List<Fence> fences) {
    int[] extents = fences.stream().mapToInt(Fence::getExtent).sorted().toArray();
    int medianExtent = fences.isEmpty() ? 0 : extents[extents.length / 2];
    cellShift = Integer.SIZE - Integer.numberOfLeadingZeros(medianExtent);
    buckets = new Fence[2 * Integer.highestOneBit(BUCKETS_PER_FENCE * fences.size() + 1)][];

    var fencesByBucket = new HashMap<Integer, List<Fence>>();
    var largeFences = new ArrayList<Fence>();
    for (Fence fence : fences.stream().sorted(Comparator.comparingInt(Fence::id)).toList()) {
      if (fence.getExtent() >> cellShift < MAX_EXTENT_IN_CELLS) {
        addFence(fence, fencesByBucket);
      } else {
        largeFences.add(fence);
      }
    }
    Arrays.fill(buckets, NO_FENCES);
    fencesByBucket.forEach((index, bucket) -> buckets[index] = bucket.toArray(NO_FENCES));
    coarserIndex = largeFences.isEmpty() ? null : new FenceIndex(largeFences);
  }

  /** Returns the fence with the lowest id among those that contain the point. */
  public @Nullable Fence findFence(int lat, int lon) {
    Fence large = coarserIndex == null ? null : coarserIndex.findFence(lat, lon);
    for (Fence fence : buckets[getBucketIndex(lat >> cellShift, lon >> cellShift)]) {
      if (fence.contains(lat, lon)) {
        return large != null && large.id() < fence.id() ? large : fence;
      }
    }
    return large;
  }

  private void addFence(Fence fence, Map<Integer, List<Fence>> fencesByBucket) {
    for (int row = fence.minLat() >> cellShift; row <= fence.maxLat() >> cellShift; row++) {
      for (int column = fence.minLon() >> cellShift;
          column <= fence.maxLon() >> cellShift;
          column++) {
        fencesByBucket
            .computeIfAbsent(getBucketIndex(row, column), _ -> new ArrayList<>())
            .add(fence);
      }
    }
  }

  /** Adjacent cells of a row get adjacent buckets, and so share cache lines. */
  private int getBucketIndex(int row, int column) {
    return ((int) ((row * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) + column) & (buckets.length - 1);
  }
}
