package dev.ebb.peers.common;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.MapState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A map in one entry of the store, such as that of a key's open windows. */
final class SmallMapColumn<M, V> extends StateCache.Column<Map<M, V>> implements MapState<M, V> {
  private final Codec<Map<M, V>> codec;

  SmallMapColumn(StateCache cache, String name, Descriptor<M, V> descriptor) {
    super(cache, name);
    codec = Codecs.ofMap(descriptor.keyCodec(), descriptor.valueCodec());
  }

  @Override
  public @Nullable V get(M mapKey) {
    return getCell().get(mapKey);
  }

  @Override
  public void put(M mapKey, V value) {
    getCell().put(mapKey, value);
    markDirty();
  }

  @Override
  public void remove(M mapKey) {
    getCell().remove(mapKey);
    markDirty();
  }

  @Override
  public int size() {
    return getCell().size();
  }

  @Override
  public List<M> getKeys() {
    return List.copyOf(getCell().keySet());
  }

  @Override
  public void clear() {
    getCell().clear();
    markDirty();
  }

  @Override
  Map<M, V> loadCell(StateCache.Row row) {
    byte[] stored = readEntry(row, startStoreKey(row));
    return stored == null ? HashMap.newHashMap(2) : new HashMap<>(codec.fromByteArray(stored));
  }

  @Override
  void flushCell(StateCache.Row row, Map<M, V> cell) {
    writeEntry(row, startStoreKey(row), cell.isEmpty() ? null : codec.toByteArray(cell));
  }
}
