package dev.ebb.state.offline;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.state.ChangeFeed;
import dev.ebb.state.KeyBatch;
import dev.ebb.state.PrefixScan;
import dev.ebb.state.StandbyStore;
import dev.ebb.state.StoredState;
import dev.ebb.state.TaskStore;
import dev.ebb.state.UploadBacklog;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.state.format.KeyOrder;
import dev.ebb.state.storage.Bundle;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A store that needs no engine and no loop. A subclass holds the committed entries. */
public abstract class SynchronousTaskStore implements TaskStore {
  private final Map<Bytes, Optional<byte[]>> uncommittedWrites = new HashMap<>();
  private @Nullable Consumer<Bytes> writeObserver;

  protected abstract byte @Nullable [] readCommitted(Bytes key);

  /** Stores {@code value}, or removes the entry if it is null. */
  protected abstract void writeCommitted(Bytes key, byte @Nullable [] value);

  /** Passes each key and value to {@code consumer}. They are valid only during the call. */
  protected abstract void forEachCommitted(BiConsumer<Bytes, Bytes> consumer);

  @Override
  public PrefixScan openScan(Bytes prefix) {
    return new PrefixScan() {
      private boolean isFinished;

      @Override
      public boolean isFinished() {
        return isFinished;
      }

      @Override
      public List<Entry> readEntries() {
        var entries = new TreeMap<KeyOrder.HashedKey, Entry>();
        forEachCommitted(
            (key, value) -> {
              if (KeyOrder.hasPrefix(key, prefix)) {
                var copy =
                    new Entry(Bytes.wrap(key.toByteArray()), Bytes.wrap(value.toByteArray()));
                entries.put(new KeyOrder.HashedKey(copy.key()), copy);
              }
            });
        isFinished = true;
        return List.copyOf(entries.values());
      }
    };
  }

  @Override
  public boolean get(Encoder key, Encoder value) {
    return copyValue(copyKey(key), value);
  }

  @Override
  public int read(Encoder key, int offset, byte[] target, int length) {
    byte[] value = findValue(copyKey(key));
    if (value == null) {
      return -1;
    }
    if (offset < value.length) {
      System.arraycopy(value, offset, target, 0, Math.min(length, value.length - offset));
    }
    return value.length;
  }

  @Override
  public void put(Encoder key, byte[] value, int offset, int length) {
    writeValue(copyKey(key), Arrays.copyOfRange(value, offset, offset + length));
  }

  @Override
  public void remove(Encoder key) {
    uncommittedWrites.put(copyKey(key), Optional.empty());
  }

  @Override
  public void addPrefetch(Encoder key, int valueOffset) {}

  @Override
  public void runPrefetches() {}

  @Override
  public void preload(Encoder key) {}

  @Override
  public KeyBatch createKeyBatch() {
    return new CopyingKeyBatch(this);
  }

  @Override
  public void commit() {
    uncommittedWrites.forEach((key, value) -> commitWrite(key, value.orElse(null)));
    uncommittedWrites.clear();
  }

  @Override
  public void observeWrites(@Nullable Consumer<Bytes> observer) {
    writeObserver = observer;
  }

  @Override
  public void rollback() {
    uncommittedWrites.clear();
  }

  @Override
  public void whenReadsComplete(Runnable action) {
    action.run();
  }

  @Override
  public int getPendingReadCount() {
    return 0;
  }

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public boolean wouldFillUploadBacklog(long expectedBytes) {
    return false;
  }

  @Override
  public long getWrittenBytes() {
    return 0;
  }

  @Override
  public UploadBacklog getUploadBacklog() {
    return UploadBacklog.LOW;
  }

  @Override
  public void whenWritable(Runnable action) {
    action.run();
  }

  @Override
  public CompletableFuture<StoredState> checkpoint(Bundle bundle) {
    throw createNoFilesException();
  }

  @Override
  public void confirmCheckpoint(StoredState state) {
    throw createNoFilesException();
  }

  @Override
  public Optional<ChangeFeed> openChangeFeed() {
    throw createNoFilesException();
  }

  @Override
  public ChangeFeed resumeChangeFeed() {
    throw createNoFilesException();
  }

  @Override
  public Optional<StandbyStore> demote() {
    throw createNoFilesException();
  }

  @Override
  public void prepareCheckpoints(Predicate<String> isSparse) {}

  @Override
  public void adoptWorkingSet(List<ObjectRange> parts) {}

  @Override
  public boolean hasChanges() {
    return true;
  }

  @Override
  public void activate() {}

  @Override
  public void setEpoch(int epoch) {}

  @Override
  public long getCachedBytes() {
    return getStateBytes();
  }

  @Override
  public void close() {}

  private void commitWrite(Bytes key, byte @Nullable [] value) {
    writeCommitted(key, value);
    if (writeObserver != null) {
      var entry = new Encoder();
      EntryCursor.writeHeader(
          entry, key.length(), value == null ? EntryCursor.TOMBSTONE : value.length);
      entry.writeRaw(key.array(), key.offset(), key.length());
      if (value != null) {
        entry.writeRaw(value, 0, value.length);
      }
      writeObserver.accept(entry.asBytes());
    }
  }

  private byte @Nullable [] findValue(Bytes key) {
    Optional<byte[]> written = uncommittedWrites.get(key);
    if (written != null) {
      return written.orElse(null);
    }
    return readCommitted(key);
  }

  private boolean copyValue(Bytes key, Encoder target) {
    byte[] value = findValue(key);
    target.clear();
    if (value != null) {
      target.writeRaw(value, 0, value.length);
    }
    return value != null;
  }

  private void writeValue(Bytes key, byte[] value) {
    if (key.length() > MAX_KEY_BYTES || value.length > MAX_VALUE_BYTES) {
      throw new IllegalArgumentException(
          "a key of %d bytes or a value of %d bytes exceeds the limits of %d and %d"
              .formatted(key.length(), value.length, MAX_KEY_BYTES, MAX_VALUE_BYTES));
    }
    uncommittedWrites.put(key, Optional.of(value));
  }

  private static Bytes copyKey(Encoder key) {
    return Bytes.wrap(key.toByteArray());
  }

  private static UnsupportedOperationException createNoFilesException() {
    return new UnsupportedOperationException(
        "a synchronous store neither checkpoints nor migrates");
  }
}
