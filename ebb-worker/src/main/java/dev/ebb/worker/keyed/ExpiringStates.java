package dev.ebb.worker.keyed;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Handles that restart an entry's time to live at each write. Other states pay nothing for it. */
final class ExpiringStates {
  private static final byte[] NO_NAME = {};

  private ExpiringStates() {}

  record ExpiringValue<V>(ValueState<V> stored, StateExpiry.Ttl ttl) implements ValueState<V> {
    @Override
    public V get() {
      return stored.get();
    }

    @Override
    public void set(V value) {
      stored.set(value);
      ttl.renewEntry(NO_NAME);
    }

    @Override
    public void clear() {
      stored.clear();
    }
  }

  record ExpiringMap<M, V>(MapState<M, V> stored, Codec<M> keyCodec, StateExpiry.Ttl ttl)
      implements MapState<M, V> {
    @Override
    public @Nullable V get(M mapKey) {
      return stored.get(mapKey);
    }

    @Override
    public void put(M mapKey, V value) {
      stored.put(mapKey, value);
      ttl.renewEntry(keyCodec.toByteArray(mapKey));
    }

    @Override
    public void remove(M mapKey) {
      stored.remove(mapKey);
    }

    @Override
    public int size() {
      return stored.size();
    }

    @Override
    public List<M> getKeys() {
      return stored.getKeys();
    }

    @Override
    public void clear() {
      stored.clear();
    }
  }

  record ExpiringList<V>(StoredList<V> stored, StateExpiry.Ttl ttl) implements ListState<V> {
    @Override
    public void add(V element) {
      stored.add(element);
      ttl.renewEntry(Codecs.LONG.toByteArray(stored.getLastPosition()));
    }

    @Override
    public V get(int index) {
      return stored.get(index);
    }

    @Override
    public V removeFirst() {
      return stored.removeFirst();
    }

    @Override
    public int size() {
      return stored.size();
    }

    @Override
    public List<V> getAll() {
      return stored.getAll();
    }

    @Override
    public void clear() {
      stored.clear();
    }
  }

  record ExpiringBlobs<M>(StoredBlobs<M> stored, StateExpiry.Ttl ttl) implements BlobState<M> {
    @Override
    public void put(M name, byte[] content) {
      stored.put(name, content);
      ttl.renewEntry(stored.nameCodec().toByteArray(name));
    }

    @Override
    public int read(M name, int offset, byte[] target, int length) {
      return stored.read(name, offset, target, length);
    }

    @Override
    public void preload(M name) {
      stored.preload(name);
    }

    @Override
    public void remove(M name) {
      stored.remove(name);
    }
  }
}
