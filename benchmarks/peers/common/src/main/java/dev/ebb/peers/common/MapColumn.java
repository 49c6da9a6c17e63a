package dev.ebb.peers.common;

import dev.ebb.api.codec.Encoder;
import dev.ebb.api.state.MapState;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A map with one entry of the store for each of its own. It pays for no index of its keys. */
final class MapColumn<M, V> extends StateCache.Column<MapColumn.Cell<M, V>>
    implements MapState<M, V> {
  /** The entries that have been used. An empty value stands for an absent entry. */
  record Cell<M, V>(Map<M, Optional<V>> entries, Set<M> dirtyKeys) {}

  private final Descriptor<M, V> descriptor;

  MapColumn(StateCache cache, String name, Descriptor<M, V> descriptor) {
    super(cache, name);
    this.descriptor = descriptor;
  }

  @Override
  public @Nullable V get(M mapKey) {
    return getCell().entries().computeIfAbsent(mapKey, this::loadEntry).orElse(null);
  }

  @Override
  public void put(M mapKey, V value) {
    setEntry(mapKey, Optional.of(value));
  }

  @Override
  public void remove(M mapKey) {
    setEntry(mapKey, Optional.empty());
  }

  @Override
  public int size() {
    return getKeys().size();
  }

  @Override
  public List<M> getKeys() {
    throw new UnsupportedOperationException(
        "the peers cannot list the keys of map state '" + descriptor.name() + "'");
  }

  @Override
  public void clear() {
    getKeys().forEach(this::remove);
  }

  @Override
  Cell<M, V> loadCell(StateCache.Row row) {
    return new Cell<>(HashMap.newHashMap(2), LinkedHashSet.newLinkedHashSet(2));
  }

  @Override
  void flushCell(StateCache.Row row, Cell<M, V> cell) {
    for (M mapKey : cell.dirtyKeys()) {
      Optional<V> value = Objects.requireNonNull(cell.entries().get(mapKey));
      writeEntry(
          row,
          encodeStoreKey(row, mapKey),
          value.map(descriptor.valueCodec()::toByteArray).orElse(null));
    }
    cell.dirtyKeys().clear();
  }

  private Optional<V> loadEntry(M mapKey) {
    return Optional.ofNullable(readEntry(getRow(), encodeStoreKey(getRow(), mapKey)))
        .map(descriptor.valueCodec()::fromByteArray);
  }

  private void setEntry(M mapKey, Optional<V> value) {
    Cell<M, V> cell = getCell();
    cell.entries().put(mapKey, value);
    cell.dirtyKeys().add(mapKey);
    markDirty();
  }

  private Encoder encodeStoreKey(StateCache.Row row, M mapKey) {
    Encoder storeKey = startStoreKey(row);
    descriptor.keyCodec().encode(mapKey, storeKey);
    return storeKey;
  }
}
