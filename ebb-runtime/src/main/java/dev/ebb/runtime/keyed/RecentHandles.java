package dev.ebb.runtime.keyed;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The handles of a stage's states by their descriptors. A stage has few, so a scan beats hashing.
 */
final class RecentHandles {
  private static final int CAPACITY = 8;

  private final Object[] descriptors = new Object[CAPACITY];
  private final Object[] handles = new Object[CAPACITY];
  private final UseRate[] useRates = new UseRate[CAPACITY];
  private int size;

  RecentHandles() {
    Arrays.setAll(useRates, _ -> new UseRate());
  }

  // A descriptor fixes its handle's type, and a miss on an equal descriptor only costs time.
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals", "ReferenceEquality"})
  <H> @Nullable H findHandle(Object descriptor) {
    for (int index = 0; index < size; index++) {
      if (descriptors[index] == descriptor) {
        useRates[index].addUse();
        return (H) handles[index];
      }
    }
    return null;
  }

  /** A handle has no state of its own, so one that does not fit is simply created again. */
  <H> H addHandle(Object descriptor, H handle) {
    if (size == CAPACITY) {
      clear();
    }
    descriptors[size] = descriptor;
    useRates[size].addUse();
    handles[size++] = handle;
    return handle;
  }

  /** Returns the states outside the rows that many of a batch's {@code keyCount} keys will use. */
  List<Prefetchable> selectPrefetches(int keyCount) {
    var selected = new ArrayList<Prefetchable>();
    for (int index = 0; index < size; index++) {
      if (useRates[index].isFrequent()
          && handles[index] instanceof Prefetchable handle
          && !(handle instanceof StoredValue<?> value && !value.hasOwnEntries())) {
        selected.add(handle);
      }
      useRates[index].addKeys(keyCount);
    }
    return selected;
  }

  void clear() {
    size = 0;
  }
}
