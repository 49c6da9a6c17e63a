package dev.ebb.runtime.keyed;

import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ValueState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The handles of a stage's states by their descriptors. A stage has few, so a scan beats hashing.
 */
final class RecentHandles {
  private static final int CAPACITY = 8;

  /** The most used kinds of handle have typed fields, since a cast to an interface is a search. */
  static final class Slot {
    final Object handle;
    final @Nullable ValueState<?> value;
    final @Nullable BlobState<?> blobs;
    private final Object descriptor;
    private final UseRate useRate = new UseRate();
    private final @Nullable Slot next;

    private Slot(Object descriptor, Object handle, @Nullable Slot next) {
      this.descriptor = descriptor;
      this.handle = handle;
      this.next = next;
      value = handle instanceof ValueState<?> state ? state : null;
      blobs = handle instanceof BlobState<?> state ? state : null;
    }
  }

  private @Nullable Slot first;
  private int size;

  @SuppressWarnings("ReferenceEquality") // A miss on an equal descriptor only costs time.
  @Nullable Slot findSlot(Object descriptor) {
    Slot slot = first;
    while (slot != null && slot.descriptor != descriptor) {
      slot = slot.next;
    }
    if (slot != null) {
      slot.useRate.addUse();
    }
    return slot;
  }

  /** A handle has no state of its own, so one that does not fit is simply created again. */
  <H> H addHandle(Object descriptor, H handle) {
    if (size == CAPACITY) {
      clear();
    }
    first = new Slot(descriptor, handle, first);
    first.useRate.addUse();
    size++;
    return handle;
  }

  /** Returns the states outside the rows that many of a batch's {@code keyCount} keys will use. */
  List<Prefetchable> selectPrefetches(int keyCount) {
    var selected = new ArrayList<Prefetchable>();
    for (Slot slot = first; slot != null; slot = slot.next) {
      if (slot.useRate.isFrequent()
          && slot.handle instanceof Prefetchable handle
          && !(handle instanceof StoredValue<?> value && !value.hasOwnEntries())) {
        selected.add(handle);
      }
      slot.useRate.addKeys(keyCount);
    }
    return selected;
  }

  void clear() {
    first = null;
    size = 0;
  }
}
