package dev.ebb.examples.fleet;

import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import java.util.List;
import java.util.Map;

/** Implementations of the state interfaces on the heap. */
final class InMemoryState {
  private InMemoryState() {}

  static final class Value<V> implements ValueState<V> {
    private final Descriptor<V> descriptor;
    private byte[] encoded;

    Value(Descriptor<V> descriptor) {
      this.descriptor = descriptor;
    }

    @Override
    public V get() {
      return encoded == null
          ? descriptor.defaultValue()
          : descriptor.codec().fromByteArray(encoded);
    }

    @Override
    public void set(V value) {
      encoded = descriptor.codec().toByteArray(value);
    }

    @Override
    public void clear() {
      encoded = null;
    }
  }

  record Entries<M, V>(Map<M, V> map) implements MapState<M, V> {
    @Override
    public V get(M mapKey) {
      return map.get(mapKey);
    }

    @Override
    public void put(M mapKey, V value) {
      map.put(mapKey, value);
    }

    @Override
    public void remove(M mapKey) {
      map.remove(mapKey);
    }

    @Override
    public int size() {
      return map.size();
    }

    @Override
    public List<M> getKeys() {
      return List.copyOf(map.keySet());
    }

    @Override
    public void clear() {
      map.clear();
    }
  }

  record Elements<V>(List<V> list) implements ListState<V> {
    @Override
    public void add(V element) {
      list.add(element);
    }

    @Override
    public V get(int index) {
      return list.get(index);
    }

    @Override
    public V removeFirst() {
      return list.removeFirst();
    }

    @Override
    public int size() {
      return list.size();
    }

    @Override
    public List<V> getAll() {
      return List.copyOf(list);
    }

    @Override
    public void clear() {
      list.clear();
    }
  }

  record Blobs<M>(Map<M, byte[]> map) implements BlobState<M> {
    @Override
    public void put(M name, byte[] content) {
      map.put(name, content);
    }

    @Override
    public int read(M name, int offset, byte[] target, int length) {
      byte[] content = map.get(name);
      if (content == null) {
        return -1;
      }
      System.arraycopy(content, offset, target, 0, length);
      return content.length;
    }

    @Override
    public void remove(M name) {
      map.remove(name);
    }
  }
}
