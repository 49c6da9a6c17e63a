package dev.ebb.runtime.operator;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.redrive.RedriveHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The records that a stage cannot finish yet: they await postponed timers, a table or outside
 * calls. They wait in the store, in the form of replayable dead letters, which any later version
 * can read. All methods that write commit, and an inactive queue has no entry.
 */
public final class HeldRecords {
  private static final String TABLE_PREFIX = "held-records/";
  private static final String ORIGIN_HEADER = "ebb-origin";

  /** A hint loads an entry's first line, and two more from this offset on. */
  private static final int PREFETCHED_OFFSET = 64;

  /**
   * {@code watermarkMs} is the stage's watermark at the record's arrival. Only a call has its
   * origin here, and another record in its message.
   */
  record Entry(
      long watermarkMs, byte[] message, @Nullable PendingCall call, @Nullable RecordOrigin origin) {
    /** Returns the record as a replayable dead letter. */
    Message decodeMessage() {
      Message stored = Message.CODEC.fromByteArray(message);
      if (call == null) {
        return stored;
      }
      RedriveHeader header = RedriveHeader.find(stored).orElseThrow();
      return header.withRecord(call.id, call.key).appendTo(header.removeFailureHeaders(stored));
    }
  }

  /**
   * What an {@link AsyncOperator} adds. Its {@code id} and {@code key} replace those of the
   * message's header, so the {@code version} that wrote it need not decode that header's schema.
   */
  record PendingCall(
      RedriveHeader.Id id,
      @Nullable Bytes key,
      int keyHash,
      int version,
      int edgeId,
      long confirmedTimeMs) {}

  /** The first index has an entry. A later one lacks it once its call has ended. */
  record Bounds(long firstIndex, long endIndex) {
    Bounds skipFirst() {
      return new Bounds(firstIndex + 1, endIndex);
    }
  }

  private static final Codec<PendingCall> CALL_CODEC = Codecs.ofRecord(PendingCall.class);
  static final Codec<Entry> ENTRY_CODEC =
      new Codec<>() {
        @Override
        public void encode(Entry entry, Encoder encoder) {
          Codecs.LONG.encode(entry.watermarkMs, encoder);
          Codecs.BYTE_ARRAY.encode(entry.message, encoder);
          if (entry.call != null) {
            CALL_CODEC.encode(entry.call, encoder);
          }
          if (entry.origin != null) {
            entry.origin.encode(encoder);
          }
        }

        @Override
        public Entry decode(Decoder decoder) {
          return new Entry(
              Codecs.LONG.decode(decoder),
              Codecs.BYTE_ARRAY.decode(decoder),
              decoder.getRemaining() == 0 ? null : CALL_CODEC.decode(decoder),
              decoder.getRemaining() == 0 ? null : RecordOrigin.decode(decoder));
        }
      };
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

  static @Nullable Entry findEntry(TaskState state, String tableName, long index) {
    return selectEntry(state, tableName, index).get(ENTRY_CODEC);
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

  Bounds getBounds() {
    return bounds == null ? new Bounds(0, 0) : bounds;
  }

  /**
   * Adds a record that awaits timers or a table, and keeps its {@code origin} until its release.
   */
  void addRecord(Message replayable, long watermarkMs, @Nullable RecordOrigin origin) {
    var headers = new ArrayList<>(replayable.headers());
    if (origin != null) {
      headers.add(headers.size() - 1, new Message.Header(ORIGIN_HEADER, origin.toBytes()));
    }
    addRecord(
        new Message(replayable.key(), replayable.value(), headers, replayable.timestampMs()),
        watermarkMs,
        null,
        null);
  }

  /** Returns the origin of a released record, whose own headers may have any name. */
  static @Nullable RecordOrigin findOrigin(Message released, RedriveHeader header) {
    return released.headers().stream()
        .skip(header.removeFailureHeaders(released).headers().size())
        .filter(each -> each.name().equals(ORIGIN_HEADER))
        .findAny()
        .map(Message.Header::value)
        .map(value -> RecordOrigin.decode(new Decoder(value)))
        .orElse(null);
  }

  void addRecord(
      Message replayable,
      long watermarkMs,
      @Nullable PendingCall call,
      @Nullable RecordOrigin origin) {
    Bounds old = Objects.requireNonNull(bounds);
    var entry = new Entry(watermarkMs, Message.CODEC.toByteArray(replayable), call, origin);
    selectEntry(state, tableName, old.endIndex).put(ENTRY_CODEC, entry);
    commitBounds(new Bounds(old.firstIndex, old.endIndex + 1));
    if (old.firstIndex == old.endIndex) {
      first = entry;
    }
  }

  @Nullable Entry findEntry(long index) {
    return index < getBounds().firstIndex || index >= getBounds().endIndex
        ? null
        : findEntry(state, tableName, index);
  }

  /** Loads entries, or the slots for new ones, into the CPU's cache. */
  void prefetchEntries(LongStream indexes) {
    if (state.getTable(tableName).exists()) {
      indexes.forEach(index -> selectEntry(state, tableName, index).addPrefetch(PREFETCHED_OFFSET));
      state.getStore().runPrefetches();
    }
  }

  /** Removes entries that exist. It changes nothing if a read misses. */
  void removeEntries(Set<Long> indexes) {
    if (indexes.isEmpty()) {
      return;
    }
    Bounds remaining = getBounds();
    Entry newFirst = null;
    while (newFirst == null && remaining.firstIndex < remaining.endIndex) {
      newFirst = indexes.contains(remaining.firstIndex) ? null : findEntry(remaining.firstIndex);
      remaining = newFirst == null ? remaining.skipFirst() : remaining;
    }
    indexes.forEach(index -> selectEntry(state, tableName, index).remove());
    commitBounds(remaining);
    first = newFirst;
  }

  @Nullable Entry findFirstEntry() {
    if (first == null) {
      first = findEntry(getBounds().firstIndex);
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
    removeEntries(Set.of(getBounds().firstIndex));
    chain.heldRecordReceiver.accept(entry.decodeMessage());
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
