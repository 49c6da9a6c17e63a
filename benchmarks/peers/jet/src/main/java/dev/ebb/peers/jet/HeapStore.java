package dev.ebb.peers.jet;

import com.hazelcast.map.IMap;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.peers.common.ShardStore;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenCustomHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A processor's state. Jet's snapshots are never incremental, so a large value is copied to a
 * replicated map once, and a snapshot holds only its checksum. The checksum is part of the map's
 * key, so a replay reads the version that its snapshot names. Old versions are not deleted.
 */
@SuppressWarnings("UndefinedEquals") // These maps compare arrays by content.
final class HeapStore implements ShardStore {
  /** A value that is in the replicated map. After a restore, {@code bytes} is null until used. */
  private record ExternalValue(int checksum, byte @Nullable [] bytes) {}

  private static final int MIN_EXTERNAL_BYTES = 1024;
  private static final int MAX_PENDING_WRITES = 256;

  /** Null if there are no snapshots, and so no reason to keep any value outside. */
  private final @Nullable IMap<byte[], byte[]> externalValues;

  private final Queue<CompletableFuture<Void>> pendingWrites = new ArrayDeque<>();

  /** A value is its bytes, or an {@link ExternalValue}. */
  private final Map<Integer, Map<byte[], Object>> entriesByShard = new HashMap<>();

  HeapStore(@Nullable IMap<byte[], byte[]> externalValues) {
    this.externalValues = externalValues;
  }

  @Override
  public byte @Nullable [] get(int shard, byte[] key) {
    Object value = getEntries(shard).get(key);
    if (!(value instanceof ExternalValue(int checksum, byte[] bytes))) {
      return (byte[]) value;
    }
    if (bytes != null) {
      return bytes;
    }
    byte[] loaded = Objects.requireNonNull(externalValues).get(createExternalKey(key, checksum));
    getEntries(shard).put(key, new ExternalValue(checksum, loaded));
    return loaded;
  }

  @Override
  public void put(int shard, byte[] key, byte @Nullable [] value) {
    if (value == null) {
      getEntries(shard).remove(key);
    } else if (externalValues == null || value.length < MIN_EXTERNAL_BYTES) {
      getEntries(shard).put(key, value);
    } else {
      var crc = new CRC32C();
      crc.update(value);
      int checksum = (int) crc.getValue();
      awaitWrites(MAX_PENDING_WRITES);
      pendingWrites.add(
          externalValues.setAsync(createExternalKey(key, checksum), value).toCompletableFuture());
      getEntries(shard).put(key, new ExternalValue(checksum, value));
    }
  }

  /** Returns one snapshot entry for each shard, which is encoded when it is consumed. */
  Stream<Map.Entry<Integer, byte[]>> takeSnapshot() {
    awaitWrites(0);
    return entriesByShard.keySet().stream().map(shard -> Map.entry(shard, encodeShard(shard)));
  }

  void restoreShard(int shard, byte[] snapshot) {
    Map<byte[], Object> entries = getEntries(shard);
    var decoder = new Decoder(Bytes.wrap(snapshot));
    while (decoder.getRemaining() > 0) {
      byte[] key = decoder.readBytes().toByteArray();
      entries.put(
          key,
          decoder.readByte() == 0
              ? decoder.readBytes().toByteArray()
              : new ExternalValue(decoder.readInt(), null));
    }
  }

  private byte[] encodeShard(int shard) {
    var encoder = new Encoder();
    getEntries(shard)
        .forEach(
            (key, value) -> {
              encoder.writeBytes(Bytes.wrap(key));
              if (value instanceof ExternalValue(int checksum, _)) {
                encoder.writeByte(1);
                encoder.writeInt(checksum);
              } else {
                encoder.writeByte(0);
                encoder.writeBytes(Bytes.wrap((byte[]) value));
              }
            });
    return encoder.toByteArray();
  }

  private Map<byte[], Object> getEntries(int shard) {
    return entriesByShard.computeIfAbsent(
        shard, _ -> new Object2ObjectOpenCustomHashMap<>(ByteArrays.HASH_STRATEGY));
  }

  private void awaitWrites(int maxPendingCount) {
    while (pendingWrites.size() > maxPendingCount) {
      pendingWrites.remove().join();
    }
  }

  private static byte[] createExternalKey(byte[] key, int checksum) {
    return ByteBuffer.allocate(key.length + Integer.BYTES).put(key).putInt(checksum).array();
  }
}
