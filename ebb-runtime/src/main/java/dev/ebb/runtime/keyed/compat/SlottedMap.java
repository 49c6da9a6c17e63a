package dev.ebb.runtime.keyed.compat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.keyed.IndexedMap;
import dev.ebb.runtime.keyed.KeyedTable;
import dev.ebb.runtime.keyed.StateExpiry;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.state.StateUnavailableException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A map of the first three releases: one entry per mapping, and a dense array of slots with the
 * keys.
 */
public final class SlottedMap<M, V> implements IndexedMap<M, V> {
  private static final int MAPPINGS = 0;
  private static final int SLOTS = 1;

  private record Mapping<V>(int slot, V value) {}

  private static final Codec<Mapping<Bytes>> RAW_MAPPING_CODEC =
      createMappingCodec(StateExpiry.REMAINING_BYTES);

  private final KeyedTable table;
  private final Codec<M> keyCodec;
  private final Codec<Mapping<V>> mappingCodec;

  /** The slot of the mapping that was read last, near which a loop probably goes on. */
  private int recentSlot;

  public SlottedMap(KeyedTable table, Codec<M> keyCodec, Codec<V> valueCodec) {
    this.table = table;
    this.keyCodec = keyCodec;
    mappingCodec = createMappingCodec(valueCodec);
  }

  private static <V> Codec<Mapping<V>> createMappingCodec(Codec<V> valueCodec) {
    return new Codec<>() {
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
    Mapping<V> mapping = findMapping(mapKey, mappingCodec);
    return mapping == null ? null : mapping.value;
  }

  @Override
  public void put(M mapKey, V value) {
    Mapping<?> previous = findMapping(mapKey, RAW_MAPPING_CODEC);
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
    Codec<Bytes> nameCodec = StateExpiry.REMAINING_BYTES;
    Mapping<Bytes> removed = selectMapping(mapKey).get(RAW_MAPPING_CODEC);
    if (removed == null) {
      return;
    }
    recentSlot = removed.slot;
    int lastSlot = size() - 1;
    if (removed.slot != lastSlot) {
      Bytes lastKey = selectSlot(lastSlot).getExisting(nameCodec);
      Bytes lastValue =
          table.select(MAPPINGS, nameCodec, lastKey).getExisting(RAW_MAPPING_CODEC).value;
      table
          .select(MAPPINGS, nameCodec, lastKey)
          .put(RAW_MAPPING_CODEC, new Mapping<>(removed.slot, lastValue));
      selectSlot(removed.slot).put(nameCodec, lastKey);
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
  public M getKey(int index) {
    table.countElementRead();
    try {
      return selectSlot(index).getExisting(keyCodec);
    } catch (StateUnavailableException e) {
      requestWindow(e);
      throw e;
    }
  }

  @Override
  public boolean containsKey(M mapKey) {
    return findMapping(mapKey, RAW_MAPPING_CODEC) != null;
  }

  @Override
  public List<M> getKeys() {
    return listKeys(keyCodec);
  }

  private <N> List<N> listKeys(Codec<N> nameCodec) {
    int size = size();
    try {
      return IntStream.range(0, size)
          .mapToObj(slot -> selectSlot(slot).getExisting(nameCodec))
          .toList();
    } catch (StateUnavailableException e) {
      table.requestEntries(e, SLOTS, LongStream.range(0, size).toArray());
      throw e;
    }
  }

  @Override
  public void clear() {
    Codec<Bytes> nameCodec = StateExpiry.REMAINING_BYTES;
    List<Bytes> keys = listKeys(nameCodec);
    for (int slot = 0; slot < keys.size(); slot++) {
      table.select(MAPPINGS, nameCodec, keys.get(slot)).remove();
      selectSlot(slot).remove();
    }
    setSize(0);
  }

  private <T> @Nullable Mapping<T> findMapping(M mapKey, Codec<Mapping<T>> codec) {
    table.countElementRead();
    try {
      Mapping<T> mapping = table.selectAndRecord(MAPPINGS, keyCodec, mapKey, 0).get(codec);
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
