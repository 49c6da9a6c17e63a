package dev.ebb.examples.fleet.geo;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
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
  private static final int BOX_LENGTH = 4;

  private record Entry(int bucket, Fence fence) {}

  private final int cellShift;
  private final int bucketMask;

  /** The index of each bucket's first entry. A bucket's entries are in the order of their ids. */
  private final int[] bucketStarts;

  /** The bounding box of each entry, so that rejecting one does not load its fence from memory. */
  private final int[] boxes;

  private final Fence[] entryFences;
  private final @Nullable FenceIndex coarserIndex;

  public FenceIndex(List<Fence> fences) {
    int[] extents = fences.stream().mapToInt(Fence::getExtent).sorted().toArray();
    int medianExtent = fences.isEmpty() ? 0 : extents[extents.length / 2];
    cellShift = Integer.SIZE - Integer.numberOfLeadingZeros(medianExtent);
    bucketMask = 2 * Integer.highestOneBit(BUCKETS_PER_FENCE * fences.size() + 1) - 1;

    var entries = new ArrayList<Entry>();
    var largeFences = new ArrayList<Fence>();
    for (Fence fence : fences) {
      if (fence.getExtent() >> cellShift < MAX_EXTENT_IN_CELLS) {
        addEntries(fence, entries);
      } else {
        largeFences.add(fence);
      }
    }
    coarserIndex = largeFences.isEmpty() ? null : new FenceIndex(largeFences);

    entries.sort(
        Comparator.comparingInt(Entry::bucket).thenComparingInt(entry -> entry.fence.id()));
    entryFences = entries.stream().map(Entry::fence).toArray(Fence[]::new);
    boxes =
        Arrays.stream(entryFences)
            .flatMapToInt(
                fence ->
                    IntStream.of(fence.minLat(), fence.maxLat(), fence.minLon(), fence.maxLon()))
            .toArray();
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
    int bucket = getBucketIndex(lat >> cellShift, lon >> cellShift);
    Fence large = coarserIndex == null ? null : coarserIndex.findFence(lat, lon);
    for (int index = bucketStarts[bucket]; index < bucketStarts[bucket + 1]; index++) {
      if (isInBox(index * BOX_LENGTH, lat, lon) && entryFences[index].contains(lat, lon)) {
        Fence fence = entryFences[index];
        return large != null && large.id() < fence.id() ? large : fence;
      }
    }
    return large;
  }

  /** Tests the four signs at once, since each of four branches would be unpredictable. */
  private boolean isInBox(int offset, int lat, int lon) {
    return ((lat - boxes[offset])
            | (boxes[offset + 1] - lat)
            | (lon - boxes[offset + 2])
            | (boxes[offset + 3] - lon))
        >= 0;
  }

  private void addEntries(Fence fence, List<Entry> entries) {
    for (int row = fence.minLat() >> cellShift; row <= fence.maxLat() >> cellShift; row++) {
      for (int column = fence.minLon() >> cellShift;
          column <= fence.maxLon() >> cellShift;
          column++) {
        entries.add(new Entry(getBucketIndex(row, column), fence));
      }
    }
  }

  /** Adjacent cells of a row get adjacent buckets, and so share cache lines. */
  private int getBucketIndex(int row, int column) {
    return ((int) ((row * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) + column) & bucketMask;
  }
}
