package dev.ebb.gateway.batch;

import java.util.AbstractList;
import java.util.List;
import java.util.Objects;

/** A view of several lists. It is fastest if its elements are read in order, and by one thread. */
public final class ConcatenatedList<T> extends AbstractList<T> {
  private final List<List<T>> parts;
  private final int size;
  private int partIndex;
  private int partStartIndex;

  private ConcatenatedList(List<List<T>> parts) {
    this.parts = parts;
    size = parts.stream().mapToInt(List::size).sum();
  }

  public static <T> List<T> concatenate(List<List<T>> parts) {
    return parts.size() == 1 ? parts.getFirst() : new ConcatenatedList<>(parts);
  }

  @Override
  public T get(int index) {
    Objects.checkIndex(index, size);
    while (index < partStartIndex) {
      partStartIndex -= parts.get(--partIndex).size();
    }
    while (index - partStartIndex >= parts.get(partIndex).size()) {
      partStartIndex += parts.get(partIndex++).size();
    }
    return parts.get(partIndex).get(index - partStartIndex);
  }

  @Override
  public int size() {
    return size;
  }
}
