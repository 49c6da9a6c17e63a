package dev.ebb.runtime.keyed.compat;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.ValueState;
import dev.ebb.runtime.keyed.DeadlineQueue;
import dev.ebb.runtime.keyed.IndexedMap;
import dev.ebb.runtime.keyed.StoredBlobs;
import dev.ebb.runtime.keyed.StoredList;
import dev.ebb.runtime.keyed.StoredValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Handles that give {@link QueuedExpiry} the deadlines of the entries that they write. */
public final class QueuedTtlStates {
  private static final byte[] NO_NAME = {};

  private QueuedTtlStates() {}

  public record QueuedValue<V>(StoredValue<V> stored, DeadlineQueue.Writer ttl)
      implements ValueState<V> {
    @Override
    public V get() {
      return stored.get();
    }

    @Override
    public void set(V value) {
      ttl.writeEntry(NO_NAME, stored::isSet, () -> stored.set(value));
    }

    @Override
    public void clear() {
      stored.clear();
    }
  }

  public record QueuedMap<M, V>(
      SlottedMap<M, V> stored, Codec<M> keyCodec, DeadlineQueue.Writer ttl)
      implements IndexedMap<M, V> {
    @Override
    public @Nullable V get(M mapKey) {
      return stored.get(mapKey);
    }

    @Override
    public void put(M mapKey, V value) {
      ttl.writeEntry(
          keyCodec.toByteArray(mapKey),
          () -> stored.selectMapping(mapKey).getRaw() != null,
          () -> stored.put(mapKey, value));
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
    public M getKey(int index) {
      return stored.getKey(index);
    }

    @Override
    public boolean containsKey(M mapKey) {
      return stored.containsKey(mapKey);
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

  public record QueuedList<V>(StoredList<V> stored, DeadlineQueue.Writer ttl)
      implements ListState<V> {
    @Override
    public void add(V element) {
      ttl.writeEntry(
          Codecs.LONG.toByteArray(stored.getEndPosition()), () -> false, () -> stored.add(element));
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

  public record QueuedBlobs<M>(StoredBlobs<M> stored, DeadlineQueue.Writer ttl)
      implements BlobState<M> {
    @Override
    public void put(M name, byte[] content) {
      ttl.writeEntry(
          stored.nameCodec().toByteArray(name),
          () -> stored.read(name, 0, new byte[0], 0) >= 0,
          () -> stored.put(name, content));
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
