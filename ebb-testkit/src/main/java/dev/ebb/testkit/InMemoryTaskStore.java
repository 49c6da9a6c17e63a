package dev.ebb.testkit;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.BulkRead;
import dev.ebb.state.DeadlineReader;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.state.offline.SynchronousTaskStore;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A store on the heap, which can behave as if its content had to be fetched. */
final class InMemoryTaskStore extends SynchronousTaskStore {
  private final Map<Bytes, byte[]> entries = new HashMap<>();
  private DeadlineReader deadlineReader = DeadlineReader.NONE;
  private long expiryTime;

  /** Null while all keys count as cached. */
  private @Nullable Set<Bytes> cachedKeys;

  /** Makes the next read of each key fail once, as after a migration. */
  void clearCache() {
    cachedKeys = new HashSet<>();
  }

  /** Leaves out the expired entries. */
  int getEntryCount() {
    entries.entrySet().removeIf(entry -> hasExpired(entry.getKey(), entry.getValue()));
    return entries.size();
  }

  long getExpiryTime() {
    return expiryTime;
  }

  @Override
  public void setDeadlineReader(DeadlineReader reader) {
    deadlineReader = reader;
  }

  @Override
  public void advanceExpiryTime(long time) {
    expiryTime = Math.max(expiryTime, time);
  }

  @Override
  public long getStateBytes() {
    return entries.entrySet().stream()
        .mapToLong(entry -> (long) entry.getKey().length() + entry.getValue().length)
        .sum();
  }

  @Override
  public void requestEntries(BulkRead read) {
    for (int index = 0; cachedKeys != null && index < read.keyCount(); index++) {
      Bytes key = read.keysByIndex().apply(index);
      cachedKeys.add(key);
      byte[] value = entries.get(key);
      if (value != null && read.referencedKeys() != null) {
        cachedKeys.add(read.referencedKeys().apply(Bytes.wrap(value)));
      }
    }
  }

  @Override
  protected void forEachCommitted(BiConsumer<Bytes, Bytes> consumer) {
    entries.forEach(
        (key, value) -> {
          if (!hasExpired(key, value)) {
            consumer.accept(key, Bytes.wrap(value));
          }
        });
  }

  @Override
  protected byte @Nullable [] readCommitted(Bytes key) {
    if (cachedKeys != null && cachedKeys.add(key)) {
      throw StateUnavailableException.READS_PENDING;
    }
    byte[] value = entries.get(key);
    // A cold store keeps its expired entries, so a replay checks that they make no difference.
    return value != null && cachedKeys == null && hasExpired(key, value) ? null : value;
  }

  @Override
  protected void writeCommitted(Bytes key, byte @Nullable [] value) {
    entries.compute(key, (_, _) -> value);
  }

  private boolean hasExpired(Bytes key, byte[] value) {
    var entry = new Encoder(key.length() + value.length);
    entry.writeRaw(key.array(), key.offset(), key.length());
    entry.writeRaw(value, 0, value.length);
    return deadlineReader.getDeadline(entry.getArray(), 0, key.length(), key.length(), value.length)
        <= expiryTime;
  }
}
