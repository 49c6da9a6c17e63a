package dev.ebb.runtime.operator;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.runtime.keyed.TaskState;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The records that have reached a stage while its due event-time timers were left to later blocks.
 * They wait in the store, in the form of replayable dead letters, which any later version can read.
 * All methods that write commit, and an inactive queue has no entry.
 */
public final class HeldRecords {
  private static final String TABLE_PREFIX = "held-records/";

  /** {@code watermarkMs} is the stage's watermark at the record's arrival. */
  record Entry(long watermarkMs, byte[] message) {}

  record Bounds(long firstIndex, long endIndex) {
    Bounds skipFirst() {
      return new Bounds(firstIndex + 1, endIndex);
    }
  }

  static final Codec<Entry> ENTRY_CODEC = Codecs.ofRecord(Entry.class);
  static final Codec<Bounds> BOUNDS_CODEC = Codecs.ofRecord(Bounds.class);

  private final ChainContext chain;
  private final TaskState state;
  private final String tableName;
  private @Nullable Bounds bounds;
  private @Nullable Entry first;

  HeldRecords(ChainContext chain, String stageName) {
    this.chain = chain;
    state = chain.state;
    tableName = TABLE_PREFIX + stageName;
  }

  /** Returns whether a task with {@code tableNames} may hold records. */
  public static boolean hasQueueTable(List<String> tableNames) {
    return tableNames.stream().anyMatch(HeldRecords::containsTable);
  }

  public static boolean containsTable(String tableName) {
    return tableName.startsWith(TABLE_PREFIX);
  }

  /** Returns the names of the stages that have ever had an active queue in {@code state}. */
  static List<String> listStageNames(TaskState state) {
    return state.getTableNames().stream()
        .filter(HeldRecords::containsTable)
        .map(name -> name.substring(TABLE_PREFIX.length()))
        .toList();
  }

  static @Nullable Bounds findBounds(TaskState state, String tableName) {
    return state.getTableNames().contains(tableName)
        ? selectBounds(state, tableName).get(BOUNDS_CODEC)
        : null;
  }

  static Entry readEntry(TaskState state, String tableName, long index) {
    return selectEntry(state, tableName, index).getExisting(ENTRY_CODEC);
  }

  /** Reads what an earlier executor has left. */
  void loadBounds() {
    bounds = findBounds(state, tableName);
  }

  /** Returns whether the stage's records must be added, instead of being processed. */
  boolean isActive() {
    return bounds != null;
  }

  void activateQueue() {
    if (bounds == null) {
      commitBounds(new Bounds(0, 0));
    }
  }

  /** The queue must be empty. */
  void deactivateQueue() {
    if (bounds != null) {
      selectBounds(state, tableName).remove();
      state.getStore().commit();
      bounds = null;
    }
  }

  void addRecord(Message replayable, long watermarkMs) {
    Bounds old = Objects.requireNonNull(bounds);
    selectEntry(state, tableName, old.endIndex)
        .put(ENTRY_CODEC, new Entry(watermarkMs, Message.CODEC.toByteArray(replayable)));
    commitBounds(new Bounds(old.firstIndex, old.endIndex + 1));
  }

  @Nullable Entry findFirstEntry() {
    if (first == null && bounds != null && bounds.firstIndex < bounds.endIndex) {
      first = readEntry(state, tableName, bounds.firstIndex);
    }
    return first;
  }

  /**
   * Gives the first record to its stage, and returns false if there is none. No record may be in
   * the chain.
   */
  boolean releaseFirstRecord() {
    Entry entry = findFirstEntry();
    if (entry == null) {
      return false;
    }
    chain.clearKeys();
    Bounds old = Objects.requireNonNull(bounds);
    selectEntry(state, tableName, old.firstIndex).remove();
    commitBounds(old.skipFirst());
    first = null;
    chain.heldRecordReceiver.accept(Message.CODEC.fromByteArray(entry.message));
    return true;
  }

  private void commitBounds(Bounds newBounds) {
    selectBounds(state, tableName).put(BOUNDS_CODEC, newBounds);
    state.getStore().commit();
    bounds = newBounds;
  }

  private static TaskState selectBounds(TaskState state, String tableName) {
    state.beginKey(state.openTable(tableName));
    return state;
  }

  private static TaskState selectEntry(TaskState state, String tableName, long index) {
    state.beginKey(state.openTable(tableName)).writeVarLong(index);
    return state;
  }
}
