package dev.ebb.worker.operator;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.worker.keyed.TaskState;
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

  private record Bounds(long firstIndex, long endIndex) {}

  private static final Codec<Entry> ENTRY_CODEC = Codecs.ofRecord(Entry.class);
  private static final Codec<Bounds> BOUNDS_CODEC = Codecs.ofRecord(Bounds.class);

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
    return tableNames.stream().anyMatch(name -> name.startsWith(TABLE_PREFIX));
  }

  /** Returns the names of the stages that have ever had an active queue in {@code state}. */
  static List<String> listStageNames(TaskState state) {
    return state.getTableNames().stream()
        .filter(name -> name.startsWith(TABLE_PREFIX))
        .map(name -> name.substring(TABLE_PREFIX.length()))
        .toList();
  }

  /** Reads what an earlier executor has left. */
  void loadBounds() {
    if (state.getTableNames().contains(tableName)) {
      bounds = selectBounds().get(BOUNDS_CODEC);
    }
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
      selectBounds().remove();
      state.getStore().commit();
      bounds = null;
    }
  }

  void addRecord(Message replayable, long watermarkMs) {
    Bounds old = Objects.requireNonNull(bounds);
    selectEntry(old.endIndex)
        .put(ENTRY_CODEC, new Entry(watermarkMs, Message.CODEC.toByteArray(replayable)));
    commitBounds(new Bounds(old.firstIndex, old.endIndex + 1));
  }

  @Nullable Entry findFirstEntry() {
    if (first == null && bounds != null && bounds.firstIndex < bounds.endIndex) {
      first = selectEntry(bounds.firstIndex).getExisting(ENTRY_CODEC);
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
    selectEntry(old.firstIndex).remove();
    commitBounds(new Bounds(old.firstIndex + 1, old.endIndex));
    first = null;
    chain.heldRecordReceiver.accept(Message.CODEC.fromByteArray(entry.message));
    return true;
  }

  private void commitBounds(Bounds newBounds) {
    selectBounds().put(BOUNDS_CODEC, newBounds);
    state.getStore().commit();
    bounds = newBounds;
  }

  private TaskState selectBounds() {
    state.beginKey(state.openTable(tableName));
    return state;
  }

  private TaskState selectEntry(long index) {
    state.beginKey(state.openTable(tableName)).writeVarLong(index);
    return state;
  }
}
