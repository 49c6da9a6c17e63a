package dev.ebb.worker.keyed;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ListState;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.stream.IntStream;

/** A list as one entry per element, and one for the range of positions in use. */
record StoredList<V>(KeyedTable table, Codec<V> codec) implements ListState<V> {
  private record Bounds(long start, int size) {}

  private static final Codec<Bounds> BOUNDS_CODEC = Codecs.ofRecord(Bounds.class);
  private static final Bounds EMPTY = new Bounds(0, 0);

  @Override
  public void add(V element) {
    Bounds bounds = getBounds();
    selectElement(bounds.start + bounds.size).put(codec, element);
    setBounds(new Bounds(bounds.start, bounds.size + 1));
  }

  @Override
  public V get(int index) {
    Bounds bounds = getBounds();
    return selectElement(bounds.start + Objects.checkIndex(index, bounds.size)).getExisting(codec);
  }

  @Override
  public V removeFirst() {
    Bounds bounds = getBounds();
    if (bounds.size == 0) {
      throw new NoSuchElementException("the list is empty");
    }
    V first = selectElement(bounds.start).getExisting(codec);
    selectElement(bounds.start).remove();
    setBounds(new Bounds(bounds.start + 1, bounds.size - 1));
    return first;
  }

  @Override
  public int size() {
    return getBounds().size;
  }

  @Override
  public List<V> getAll() {
    Bounds bounds = getBounds();
    return IntStream.range(0, bounds.size)
        .mapToObj(index -> selectElement(bounds.start + index).getExisting(codec))
        .toList();
  }

  @Override
  public void clear() {
    Bounds bounds = getBounds();
    for (int index = 0; index < bounds.size; index++) {
      selectElement(bounds.start + index).remove();
    }
    setBounds(EMPTY);
  }

  long getLastPosition() {
    Bounds bounds = getBounds();
    return bounds.start + bounds.size - 1;
  }

  /** Removes the element at {@code position} and all before it, if the list has that position. */
  void removeThrough(long position) {
    Bounds bounds = getBounds();
    if (position < bounds.start || position >= bounds.start + bounds.size) {
      return;
    }
    for (long removed = bounds.start; removed <= position; removed++) {
      selectElement(removed).remove();
    }
    setBounds(new Bounds(position + 1, (int) (bounds.start + bounds.size - position - 1)));
  }

  private Bounds getBounds() {
    return table.select().getOrDefault(BOUNDS_CODEC, EMPTY);
  }

  private void setBounds(Bounds bounds) {
    if (bounds.size == 0) {
      table.select().remove();
    } else {
      table.select().put(BOUNDS_CODEC, bounds);
    }
  }

  private TaskState selectElement(long position) {
    return table.select(0, Codecs.LONG, position);
  }
}
