package dev.ebb.api.codec;

import dev.ebb.api.compat.CodecRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link Schema.MapOf} after its {@link MapHeader}. It decodes to an unmodifiable map in
 * the stored order.
 *
 * @param path names a map whose own order is stored, except in a key; null to sort every map
 */
record MapCodec<K, V>(
    Codec<K> keyCodec, Codec<V> valueCodec, @Nullable String path, Lazy<Boolean> hasObjectKeys)
    implements Codec<Map<K, V>> {
  private record EncodedEntry<K, V>(byte[] encodedKey, K key, V value) {}

  private static final Class<?> MAP_OF_CLASS = Map.of().getClass();

  MapCodec(Codec<K> keyCodec, Codec<V> valueCodec, @Nullable String path) {
    this(keyCodec, valueCodec, path, new Lazy<>(() -> MapHeader.hasObjects(keyCodec.getSchema())));
  }

  @Override
  public Schema getSchema() {
    return new Schema.MapOf(keyCodec.getSchema(), valueCodec.getSchema());
  }

  @Override
  public void encode(Map<K, V> map, Encoder encoder) {
    var entries = new ArrayList<EncodedEntry<K, V>>(map.size());
    map.forEach(
        (key, value) -> entries.add(new EncodedEntry<>(keyCodec.toByteArray(key), key, value)));
    List<EncodedEntry<K, V>> sortedEntries = keepsOrder(map) ? new ArrayList<>(entries) : entries;
    sortedEntries.sort((left, right) -> Arrays.compareUnsigned(left.encodedKey, right.encodedKey));
    for (int index = 1; index < sortedEntries.size(); index++) {
      if (Arrays.equals(
          sortedEntries.get(index - 1).encodedKey, sortedEntries.get(index).encodedKey)) {
        throw new IllegalArgumentException("distinct keys of a map have the same encoding");
      }
    }
    boolean sharesKeys =
        encoder.objects != null
            && encoder.objects.isSharing
            && hasObjectKeys.get()
            && !CodecRules.isFourthRelease();
    MapHeader.writeHeader(entries.size(), sharesKeys, encoder);
    for (EncodedEntry<K, V> entry : entries) {
      if (sharesKeys) {
        keyCodec.encode(entry.key, encoder);
      } else {
        encoder.writeRaw(entry.encodedKey, 0, entry.encodedKey.length);
      }
      valueCodec.encode(entry.value, encoder);
    }
  }

  /** Keys are distinct, so a false entry count fails at the end of the input or at a duplicate. */
  @Override
  public Map<K, V> decode(Decoder decoder) {
    long header = decoder.readVarLong();
    int entryCount = decoder.reserveElements(MapHeader.getEntryCount(header));
    boolean isolatesKeys = decoder.objects != null && !MapHeader.sharesKeys(header);
    var map = new LinkedHashMap<K, V>();
    for (int index = 0; index < entryCount; index++) {
      K key = isolatesKeys ? decodeIsolatedKey(decoder) : keyCodec.decode(decoder);
      map.put(key, valueCodec.decode(decoder));
      if (map.size() == index) {
        throw new DecodingException("map has the duplicate key " + key);
      }
    }
    return Collections.unmodifiableMap(map);
  }

  /** It tests the usual classes without an order first, which is faster. */
  private boolean keepsOrder(Map<K, V> map) {
    return path != null
        && map.getClass() != HashMap.class
        && map.getClass() != MAP_OF_CLASS
        && !CodecRules.sortsRecordMaps()
        && !KeyEncoding.isActive()
        && ContainerKind.hasOrder(map, path);
  }

  private K decodeIsolatedKey(Decoder decoder) {
    ObjectTable outer = decoder.objects;
    decoder.objects = null;
    try {
      return keyCodec.decode(decoder);
    } finally {
      decoder.objects = outer;
    }
  }
}
