package dev.ebb.runtime.keyed;

import dev.ebb.api.KeyType;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.ScratchBuffers;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Maps keys to shards as Kafka's default partitioner maps their text form to partitions. */
public final class ShardSelector {
  /** The type of a message's key, whose text form is the key itself. */
  public static final KeyType<Bytes> MESSAGE_KEY =
      new KeyType<>(
          Codecs.BYTES, (key, text) -> text.writeRaw(key.array(), key.offset(), key.length()));

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int SEED = 0x9747b28c;
  private static final int MULTIPLIER = 0x5bd1e995;

  private Encoder text = new Encoder();

  public <K> int selectShard(KeyType<K> keyType, K key, int shardCount) {
    return computeHash(keyType, key) % shardCount;
  }

  /** Returns the number whose remainder is the shard of {@code key}, for any shard count. */
  public <K> int computeHash(KeyType<K> keyType, K key) {
    keyType.textWriter().accept(key, beginText());
    return finishHash();
  }

  /** Returns the empty buffer for a key's text form, which {@link #finishHash} then hashes. */
  public Encoder beginText() {
    text.clear();
    return text;
  }

  public int finishHash() {
    int length = text.getSize();
    text.extend(Integer.BYTES); // The last bytes are read as a whole word.
    byte[] array = text.getArray();
    if (length > ScratchBuffers.MAX_RETAINED_BYTES) {
      text = new Encoder();
    }
    return computeMurmur2(array, length);
  }

  /** Returns the hash of a text of 1 to 8 bytes, none of them zero, in a little-endian word. */
  public static int hashWord(long text) {
    int length = Long.BYTES - Long.numberOfLeadingZeros(text) / Byte.SIZE;
    int hash = SEED ^ length;
    long rest = text;
    if (length >= Integer.BYTES) {
      hash = addWord(hash, (int) rest);
      rest >>>= Integer.SIZE;
    }
    if (length == Long.BYTES) {
      hash = addWord(hash, (int) rest);
      rest = 0;
    }
    return mixHash(rest == 0 ? hash : (hash ^ (int) rest) * MULTIPLIER);
  }

  /** Kafka's own function takes only a whole array, which would cost an allocation per record. */
  private static int computeMurmur2(byte[] data, int length) {
    int hash = SEED ^ length;
    int index = 0;
    for (; index + Integer.BYTES <= length; index += Integer.BYTES) {
      hash = addWord(hash, (int) INT.get(data, index));
    }
    if (index < length) {
      hash =
          (hash ^ ((int) INT.get(data, index) & ~(-1 << (Byte.SIZE * (length - index)))))
              * MULTIPLIER;
    }
    return mixHash(hash);
  }

  private static int addWord(int hash, int word) {
    int product = word * MULTIPLIER;
    return (hash * MULTIPLIER) ^ ((product ^ (product >>> 24)) * MULTIPLIER);
  }

  private static int mixHash(int hash) {
    int mixed = (hash ^ (hash >>> 13)) * MULTIPLIER;
    return (mixed ^ (mixed >>> 15)) & Integer.MAX_VALUE;
  }
}
