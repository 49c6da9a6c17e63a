package dev.ebb.state.format;

import java.io.IOException;
import java.util.List;

/** The entries of several sources, in one order. */
public final class MergedSource implements EntrySource {
  private final List<? extends EntrySource> sources;

  /** A binary min-heap, whose root is advanced in place. */
  private final Input[] heap;

  private int heapSize;
  private boolean isStarted;

  /** Merges {@code sources}, which are listed oldest first. */
  public MergedSource(List<? extends EntrySource> sources) {
    this.sources = sources;
    heap = new Input[sources.size()];
  }

  @Override
  public long getEntryCount() {
    return sources.stream().mapToLong(EntrySource::getEntryCount).sum();
  }

  @Override
  public boolean advance() throws IOException {
    if (!isStarted) {
      isStarted = true;
      buildHeap();
    } else if (heapSize > 0) {
      siftDown(0, heap[0].advance() ? heap[0] : heap[--heapSize]);
    }
    return heapSize > 0;
  }

  @Override
  public long getHash() {
    return heap[0].hash;
  }

  @Override
  public EntryCursor getEntry() {
    return heap[0].source.getEntry();
  }

  private void buildHeap() throws IOException {
    for (int index = 0; index < sources.size(); index++) {
      var input = new Input(sources.get(index), index);
      if (input.advance()) {
        heap[heapSize++] = input;
      }
    }
    for (int slot = heapSize / 2 - 1; slot >= 0; slot--) {
      siftDown(slot, heap[slot]);
    }
  }

  private void siftDown(int startSlot, Input input) {
    int slot = startSlot;
    for (int child = 2 * slot + 1; child < heapSize; child = 2 * slot + 1) {
      if (child + 1 < heapSize && heap[child + 1].precedes(heap[child])) {
        child++;
      }
      if (input.precedes(heap[child])) {
        break;
      }
      heap[slot] = heap[child];
      slot = child;
    }
    heap[slot] = input;
  }

  private static final class Input {
    private final EntrySource source;
    private final int index;
    private long hash;

    Input(EntrySource source, int index) {
      this.source = source;
      this.index = index;
    }

    boolean advance() throws IOException {
      if (!source.advance()) {
        return false;
      }
      hash = source.getHash();
      return true;
    }

    boolean precedes(Input other) {
      return hash < other.hash || (hash == other.hash && index > other.index);
    }
  }
}
