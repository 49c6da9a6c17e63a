package dev.ebb.worker.keyed;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.state.MapState;
import dev.ebb.state.StateUnavailableException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A map as one entry per mapping. The store cannot scan, so the map also keeps its keys in a dense
 * array of slots, which changes only when a key is added or removed.
 */
final class StoredMap<M, V> implements MapState<M, V> {
  private static final int MAPPINGS = 0;
  private static final int SLOTS = 1;

  private record Mapping<V>(int slot, V value) {}

  private final KeyedTable table;
  private final Codec<M> keyCodec;
  private final Codec<Mapping<V>> mappingCodec;

  /** The slot of the mapping that was read last, near which a loop probably goes on. */
  private int recentSlot;

  StoredMap(KeyedTable table, Codec<M> keyCodec, Codec<V> valueCodec) {
    this.table = table;
    this.keyCodec = keyCodec;
    mappingCodec =
        new Codec<>() {
          @Override
          public void encode(Mapping<V> mapping, Encoder encoder) {
            encoder.writeVarLong(mapping.slot);
            valueCodec.encode(mapping.value, encoder);
          }

          @Override
          public Mapping<V> decode(Decoder decoder) {
            return new Mapping<>((int) decoder.readVarLong(), valueCodec.decode(decoder));
          }
        };
  }

  @Override
  public @Nullable V get(M mapKey) {
    Mapping<V> mapping = findMapping(mapKey);
    return mapping == null ? null : mapping.value;
  }

  @Override
  public void put(M mapKey, V value) {
    Mapping<V> previous = findMapping(mapKey);
    int slot = previous == null ? size() : previous.slot;
    selectMapping(mapKey).put(mappingCodec, new Mapping<>(slot, value));
    if (previous == null) {
      selectSlot(slot).put(keyCodec, mapKey);
      setSize(slot + 1);
    }
  }

  @Override
  public void remove(M mapKey) {
    table.countElementRead();
    try {
      removeMapping(mapKey);
    } catch (StateUnavailableException e) {
      requestWindow(e);
      throw e;
    }
  }

  private void removeMapping(M mapKey) {
    Mapping<V> removed = selectMapping(mapKey).get(mappingCodec);
    if (removed == null) {
      return;
    }
    recentSlot = removed.slot;
    int lastSlot = size() - 1;
    if (removed.slot != lastSlot) {
      M lastKey = selectSlot(lastSlot).getExisting(keyCodec);
      V lastValue = selectMapping(lastKey).getExisting(mappingCodec).value;
      selectMapping(lastKey).put(mappingCodec, new Mapping<>(removed.slot, lastValue));
      selectSlot(removed.slot).put(keyCodec, lastKey);
    }
    selectMapping(mapKey).remove();
    selectSlot(lastSlot).remove();
    setSize(lastSlot);
  }

  @Override
  public int size() {
    return table.select().getOrDefault(Codecs.INT, 0);
  }

  @Override
  public List<M> getKeys() {
    int size = size();
    try {
      return IntStream.range(0, size)
          .mapToObj(slot -> selectSlot(slot).getExisting(keyCodec))
          .toList();
    } catch (StateUnavailableException e) {
      table.requestEntries(e, SLOTS, LongStream.range(0, size).toArray());
      throw e;
    }
  }

  @Override
  public void clear() {
    List<M> keys = getKeys();
    for (int slot = 0; slot < keys.size(); slot++) {
      selectMapping(keys.get(slot)).remove();
      selectSlot(slot).remove();
    }
    setSize(0);
  }

  private @Nullable Mapping<V> findMapping(M mapKey) {
    table.countElementRead();
    try {
      Mapping<V> mapping = table.selectAndRecord(MAPPINGS, keyCodec, mapKey, 0).get(mappingCodec);
      if (mapping != null) {
        recentSlot = mapping.slot;
      }
      return mapping;
    } catch (StateUnavailableException e) {
      requestWindow(e);
      throw e;
    }
  }

  /** Requests the mappings around the recent one, and the last ones, which removals move. */
  private void requestWindow(StateUnavailableException miss) {
    long window = table.getReadWindow();
    if (window == 0) {
      return;
    }
    int size = size();
    long end = Math.min(recentSlot + window, size);
    long[] slots =
        LongStream.concat(
                LongStream.range(Math.max(recentSlot - window, 0), end),
                LongStream.range(Math.max(size - window, end), size))
            .toArray();
    table.requestEntries(miss, SLOTS, slots, MAPPINGS);
  }

  private void setSize(int size) {
    if (size == 0) {
      table.select().remove();
    } else {
      table.select().put(Codecs.INT, size);
    }
  }

  TaskState selectMapping(M mapKey) {
    return table.select(MAPPINGS, keyCodec, mapKey);
  }

  private TaskState selectSlot(int slot) {
    return table.select(SLOTS, Codecs.INT, slot);
  }
}
