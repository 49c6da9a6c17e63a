package dev.ebb.state.offline;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.io.DiskFile;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.state.DeadlineReader;
import dev.ebb.state.RunFile;
import dev.ebb.state.engine.StoredRun;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.state.format.KeyOrder.HashedKey;
import dev.ebb.state.format.MergedSource;
import dev.ebb.state.format.RunIndex;
import dev.ebb.state.format.RunWriter;
import java.io.IOError;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A task's store outside a cluster: runs in an object store, under changes on the heap. Reads
 * block, and throw {@link IOError}, which operators do not mistake for a failure of user code.
 */
public final class OfflineTaskStore extends SynchronousTaskStore {
  private static final int HEAP_BYTES_PER_CHANGE = 128;

  /** Receives an entry, which is valid only during the call. */
  @FunctionalInterface
  public interface EntryConsumer {
    void accept(Bytes key, Bytes value) throws IOException;
  }

  private final ObjectStore store;
  private final List<RunFile> files;
  private final List<StoredRun> openRuns = new ArrayList<>();
  private final Map<HashedKey, Optional<byte[]>> changes = new HashMap<>();
  private final Map<String, ObjectStore> storesBySpilledRun = new HashMap<>();
  private long changeBytes;
  private DeadlineReader deadlineReader = DeadlineReader.NONE;

  /** Opens {@code files} in {@code store}, oldest first. */
  public OfflineTaskStore(ObjectStore store, List<RunFile> files) {
    this.store = store;
    this.files = new ArrayList<>(files);
  }

  public List<RunFile> getRuns() {
    return List.copyOf(files);
  }

  @Override
  public long getStateBytes() {
    return changeBytes + files.stream().mapToLong(RunFile::sizeBytes).sum();
  }

  /** Returns the heap that {@link #flushChanges} would free. */
  @Override
  public long getCachedBytes() {
    return changeBytes;
  }

  /** Passes each key and its present value to {@code consumer}, which may read but not write. */
  public void forEachEntry(EntryConsumer consumer) throws IOException {
    int legacyCount = (int) openRuns().stream().takeWhile(StoredRun::isLegacy).count();
    List<StoredRun> newerRuns = openRuns.subList(legacyCount, openRuns.size());
    scanRuns(openRuns.subList(0, legacyCount), newerRuns, consumer);
    scanRuns(newerRuns, List.of(), consumer);
    for (var change : changes.entrySet()) {
      if (change.getValue().isPresent()) {
        consumer.accept(change.getKey().bytes(), Bytes.wrap(change.getValue().get()));
      }
    }
  }

  /**
   * Moves the changes, of which there must be some, to a run: {@code file}, the object {@code
   * name}.
   */
  public void flushChanges(String name, DiskFile file) throws IOException {
    var writer = new RunWriter(file, changes.size());
    var sorted = new ArrayList<>(changes.entrySet());
    sorted.sort(Comparator.comparingLong(change -> change.getKey().hash()));
    var encoded = new Encoder();
    var cursor = new EntryCursor();
    for (var change : sorted) {
      Bytes key = change.getKey().bytes();
      encoded.clear();
      EntryCursor.writeHeader(
          encoded,
          key.length(),
          change.getValue().map(value -> value.length).orElse(EntryCursor.TOMBSTONE));
      encoded.writeRaw(key.array(), key.offset(), key.length());
      change.getValue().ifPresent(value -> encoded.writeRaw(value, 0, value.length));
      cursor.reset(encoded.getArray(), 0, encoded.getSize());
      cursor.advance();
      writer.add(change.getKey().hash(), cursor, deadlineReader.getDeadline(cursor));
    }
    Bytes encodedIndex = writer.finish();
    files.add(
        new RunFile(
            name, file.getSize(), encodedIndex.length(), RunIndex.computeChecksum(encodedIndex)));
    changes.clear();
    changeBytes = 0;
  }

  /** Like {@link #flushChanges}, for a run that is an object of {@code scratch} instead. */
  public void spillChanges(ObjectStore scratch, String name, DiskFile file) throws IOException {
    flushChanges(name, file);
    storesBySpilledRun.put(name, scratch);
  }

  /** It drops nothing, but its runs tell a later store when a merge would. */
  @Override
  public void setDeadlineReader(DeadlineReader reader) {
    deadlineReader = reader;
  }

  /** Frees the indexes of the runs, until the next read. */
  public void releaseIndexes() {
    openRuns.clear();
  }

  @Override
  protected byte @Nullable [] readCommitted(Bytes key) {
    var hashed = new HashedKey(key);
    Optional<byte[]> changed = changes.get(hashed);
    if (changed != null) {
      return changed.orElse(null);
    }
    try {
      EntryCursor entry = findEntry(openRuns(), hashed);
      Bytes value = entry == null ? null : entry.copyValue();
      return value == null ? null : value.array();
    } catch (IOException e) {
      throw new IOError(e);
    }
  }

  @Override
  protected void forEachCommitted(BiConsumer<Bytes, Bytes> consumer) {
    try {
      forEachEntry(consumer::accept);
    } catch (IOException e) {
      throw new IOError(e);
    }
  }

  @Override
  protected void writeCommitted(Bytes key, byte @Nullable [] value) {
    Optional<byte[]> previous = changes.put(new HashedKey(key), Optional.ofNullable(value));
    changeBytes += value == null ? 0 : value.length;
    changeBytes +=
        previous == null
            ? HEAP_BYTES_PER_CHANGE + key.length()
            : -previous.map(old -> old.length).orElse(0);
  }

  /** Passes on the entries of {@code runs}, which have one order, that nothing supersedes. */
  private void scanRuns(List<StoredRun> runs, List<StoredRun> newerRuns, EntryConsumer consumer)
      throws IOException {
    var source = new MergedSource(runs.stream().map(StoredRun::scanEntries).toList());
    var keysWithLastHash = new ArrayList<HashedKey>();
    for (long lastHash = 0; source.advance(); lastHash = source.getHash()) {
      if (source.getHash() != lastHash) {
        keysWithLastHash.clear();
      }
      EntryCursor entry = source.getEntry();
      var key = new HashedKey(Bytes.wrap(entry.getKey().toByteArray()));
      if (entry.getValueLength() != EntryCursor.TOMBSTONE
          && !keysWithLastHash.contains(key)
          && !changes.containsKey(key)
          && findEntry(newerRuns, key) == null) {
        consumer.accept(
            key.bytes(),
            new Bytes(entry.getArray(), entry.getValueOffset(), entry.getValueLength()));
      }
      keysWithLastHash.add(key);
    }
  }

  private static @Nullable EntryCursor findEntry(List<StoredRun> runs, HashedKey key)
      throws IOException {
    for (StoredRun run : runs.reversed()) {
      EntryCursor entry = run.findEntry(key.bytes(), key.hash());
      if (entry != null) {
        return entry;
      }
    }
    return null;
  }

  private List<StoredRun> openRuns() throws IOException {
    while (openRuns.size() < files.size()) {
      RunFile file = files.get(openRuns.size());
      openRuns.add(new StoredRun(storesBySpilledRun.getOrDefault(file.name(), store), file));
    }
    return openRuns;
  }
}
