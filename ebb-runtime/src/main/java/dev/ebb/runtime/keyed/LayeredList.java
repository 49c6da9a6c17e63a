package dev.ebb.runtime.keyed;

import dev.ebb.api.state.ListState;
import java.util.List;
import java.util.stream.Stream;

/** A list that has had a time to live. The elements from before its expiring table come first. */
record LayeredList<V>(LazyHandle<StoredList<V>> plain, StoredList<V> expiring)
    implements ListState<V>, Prefetchable {
  @Override
  public void add(V element) {
    expiring.add(element);
  }

  @Override
  public V get(int index) {
    int plainSize = getPlainSize();
    return plainSize > 0 && index < plainSize
        ? plain.open().get(index)
        : expiring.get(index - plainSize);
  }

  @Override
  public V removeFirst() {
    return getPlainSize() > 0 ? plain.open().removeFirst() : expiring.removeFirst();
  }

  @Override
  public int size() {
    return getPlainSize() + expiring.size();
  }

  @Override
  public List<V> getAll() {
    return getPlainSize() > 0
        ? Stream.concat(plain.open().getAll().stream(), expiring.getAll().stream()).toList()
        : expiring.getAll();
  }

  @Override
  public void clear() {
    if (getPlainSize() > 0) {
      plain.open().clear();
    }
    expiring.clear();
  }

  @Override
  public void prefetch() {
    expiring.prefetch();
  }

  private int getPlainSize() {
    StoredList<V> earlier = plain.find();
    return earlier == null ? 0 : earlier.size();
  }
}
