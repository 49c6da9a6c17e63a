package dev.ebb.testkit;

import dev.ebb.api.codec.Bytes;
import dev.ebb.state.BulkRead;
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

  /** Null while all keys count as cached. */
  private @Nullable Set<Bytes> cachedKeys;

  /** Makes the next read of each key fail once, as after a migration. */
  void clearCache() {
    cachedKeys = new HashSet<>();
  }

  int getEntryCount() {
    return entries.size();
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
    entries.forEach((key, value) -> consumer.accept(key, Bytes.wrap(value)));
  }

  @Override
  protected byte @Nullable [] readCommitted(Bytes key) {
    if (cachedKeys != null && cachedKeys.add(key)) {
      throw StateUnavailableException.READS_PENDING;
    }
    return entries.get(key);
  }

  @Override
  protected void writeCommitted(Bytes key, byte @Nullable [] value) {
    entries.compute(key, (_, _) -> value);
  }
}
