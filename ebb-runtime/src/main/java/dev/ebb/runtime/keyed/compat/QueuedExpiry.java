package dev.ebb.runtime.keyed.compat;

import static dev.ebb.runtime.keyed.StateExpiry.REMAINING_BYTES;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.keyed.AccessHistory;
import dev.ebb.runtime.keyed.BatchKeys;
import dev.ebb.runtime.keyed.DeadlineQueue;
import dev.ebb.runtime.keyed.KeyForm;
import dev.ebb.runtime.keyed.KeyedTable;
import dev.ebb.runtime.keyed.StoredBlobs;
import dev.ebb.runtime.keyed.StoredList;
import dev.ebb.runtime.keyed.StoredValue;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.keyed.WakeupQueue;
import dev.ebb.state.StateUnavailableException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The expiry of the first three releases, which deletes each entry at its deadline. It remains for
 * the entries that they have written, for their replays, and for a {@link KeyForm} that reads the
 * store. It runs before a block's records and in time order with its timers.
 *
 * <p>An entry has a deadline in a table of its state, and one wakeup that is no later. A further
 * write moves only the deadline. The records of joins have a queue of their own, which follows the
 * time that their inputs have confirmed.
 */
public final class QueuedExpiry implements DeadlineQueue {
  /** Restarts an entry's time to live at each write. */
  private final class ActiveTtl implements Writer {
    private final int deadlineTable;
    private final long ttlMs;
    private final AccessHistory history;

    private ActiveTtl(int deadlineTable, long ttlMs, AccessHistory history) {
      this.history = history;
      this.deadlineTable = deadlineTable;
      this.ttlMs = ttlMs;
    }

    @Override
    public void writeEntry(byte[] encodedName, BooleanSupplier isPresent, Runnable write) {
      write.run();
      var entry = new Entry(deadlineTable, Bytes.wrap(encodedName));
      long deadlineMs = clock.getAsLong() + ttlMs;
      history.recordAccess(encodeDeadlineKey(entry), 0);
      Long previousMs = state.get(Codecs.LONG);
      state.put(Codecs.LONG, deadlineMs);
      if (previousMs == null || previousMs > deadlineMs) {
        addWakeup(deadlineMs, entry);
      }
    }
  }

  private record Entry(int deadlineTable, Bytes encodedName) {}

  public static final String QUEUE_NAME = "/ttl"; // No stage's name has a slash.
  private static final String JOIN_QUEUE_NAME = "/join-ttl";
  public static final String TABLE_PREFIX = "ttl/";

  /** A table without entries, which marks a task whose deadlines all have a wakeup. */
  public static final String REPAIRED_TABLE = "ttl-repaired";

  /** A wakeup may be early, and few distinct times need few reads of the queue. */
  private static final long RESTORED_WAKEUP_INTERVAL_MS = 60_000;

  private static final Codec<Entry> ENTRY_CODEC = Codecs.ofRecord(Entry.class);

  private final TaskState state;
  private final BatchKeys keys;
  private final LongSupplier clock;
  private final Map<Integer, Consumer<Bytes>> removersByTable = new HashMap<>();
  private final Encoder wakeup = new Encoder();

  /** Null until the task has a state with a time to live. */
  private @Nullable WakeupQueue queue;

  /** Null until a join has stored a record. */
  private @Nullable WakeupQueue joinQueue;

  private List<String> joinTablePrefixes = List.of();

  QueuedExpiry(TaskState state, BatchKeys keys, LongSupplier clock) {
    this.state = state;
    this.keys = keys;
    this.clock = clock;
    if (WakeupQueue.hasTables(state, JOIN_QUEUE_NAME)) {
      joinQueue = new WakeupQueue(state, JOIN_QUEUE_NAME);
    }

    if (state.getTableNames().stream().anyMatch(name -> name.startsWith(TABLE_PREFIX))) {
      queue = new WakeupQueue(state, QUEUE_NAME);
    }
  }

  @Override
  public void restoreWakeup(
      int deadlineTable, Bytes wakeupKey, Bytes encodedName, long deadlineMs) {
    wakeup.clear();
    REMAINING_BYTES.encode(wakeupKey, wakeup);
    writeWakeupEntry(deadlineTable, encodedName, wakeup);
    Objects.requireNonNull(queue)
        .add(deadlineMs - deadlineMs % RESTORED_WAKEUP_INTERVAL_MS, wakeup);
  }

  @Override
  public void setJoinNames(List<String> stageNames) {
    joinTablePrefixes = stageNames.stream().map(name -> getTablePrefix(Kind.LIST, name)).toList();
  }

  @Override
  public long getJoinWakeupTimeMs() {
    return joinQueue == null ? Long.MAX_VALUE : joinQueue.getEarliestDueTimeMs();
  }

  @Override
  public long getWakeupTimeMs() {
    return queue == null ? Long.MAX_VALUE : queue.getEarliestDueTimeMs();
  }

  @Override
  public boolean deleteExpiredEntries(long timeMs) {
    return handleDueChunk(/* isJoinQueue= */ false, timeMs);
  }

  @Override
  public boolean deleteJoinEntries(long confirmedTimeMs) {
    return handleDueChunk(/* isJoinQueue= */ true, confirmedTimeMs);
  }

  static boolean isExpiryQueue(String queueName) {
    return queueName.equals(QUEUE_NAME) || queueName.equals(JOIN_QUEUE_NAME);
  }

  private boolean handleDueChunk(boolean isJoinQueue, long timeMs) {
    WakeupQueue dueQueue = isJoinQueue ? joinQueue : queue;
    if (dueQueue == null) {
      return false;
    }
    try {
      WakeupQueue.Chunk chunk = dueQueue.takeDueChunks(timeMs, 1);
      if (chunk == null) {
        return false;
      }
      keys.clear();
      for (var decoder = new Decoder(chunk.wakeups()); decoder.getRemaining() > 0; ) {
        keys.select(keys.add(keys.decodeWakeupKey(decoder)));
        expireEntry(ENTRY_CODEC.decode(decoder), timeMs, isJoinQueue);
      }
    } catch (StateUnavailableException e) {
      keys.rollback();
      throw e;
    }
    keys.commit();
    return true;
  }

  /** Copies what follows the key in a wakeup, for a task whose tables have other numbers. */
  static void copyWakeupEntry(Decoder source, Encoder target, int[] tableNumbers) {
    Entry entry = ENTRY_CODEC.decode(source);
    writeWakeupEntry(tableNumbers[entry.deadlineTable], entry.encodedName, target);
  }

  /** Returns whether {@code suffix}, as the rest of a wakeup, names a deadline of {@code key}. */
  public static boolean hasDeadline(TaskState state, Bytes key, Bytes suffix) {
    try {
      Entry entry = ENTRY_CODEC.decode(new Decoder(suffix));
      if (!state.getTableNames().get(entry.deadlineTable).startsWith(TABLE_PREFIX)) {
        return false;
      }
      Encoder storeKey = state.beginKey(entry.deadlineTable);
      REMAINING_BYTES.encode(key, storeKey);
      storeKey.writeBytes(entry.encodedName);
      return state.containsEntry(storeKey);
    } catch (DecodingException | IndexOutOfBoundsException _) {
      return false;
    }
  }

  /** Writes what follows the key in a wakeup. */
  private static void writeWakeupEntry(int deadlineTable, Bytes encodedName, Encoder target) {
    ENTRY_CODEC.encode(new Entry(deadlineTable, encodedName), target);
  }

  @Override
  public Writer openTtl(Kind kind, String stageName, String stateName, Duration ttl) {
    if (queue == null) {
      queue = new WakeupQueue(state, QUEUE_NAME);
      state.openTable(REPAIRED_TABLE);
    }
    int table = getDeadlineTable(kind, stageName, stateName).open();
    return new ActiveTtl(table, ttl.toMillis(), keys.openHistory(table));
  }

  @Override
  public @Nullable Writer findRemovedTtl(Kind kind, String stageName, String stateName) {
    TaskState.Table table = getDeadlineTable(kind, stageName, stateName);
    if (!table.exists()) {
      return null;
    }
    return (encodedName, isPresent, write) -> {
      var entry = new Entry(table.getNumber(), Bytes.wrap(encodedName));
      if (selectDeadline(entry).getRaw() != null && !isPresent.getAsBoolean()) {
        selectDeadline(entry).remove();
      }
      write.run();
    };
  }

  private TaskState.Table getDeadlineTable(Kind kind, String stageName, String stateName) {
    return state.getTable(getTablePrefix(kind, stageName) + stateName);
  }

  private static String getTablePrefix(Kind kind, String stageName) {
    return TABLE_PREFIX + kind.name() + "/" + stageName + "/";
  }

  private void expireEntry(Entry entry, long timeMs, boolean isJoinQueue) {
    Long deadlineMs = selectDeadline(entry).get(Codecs.LONG);
    if (deadlineMs == null) {
      return;
    }
    // A join's wakeup is in the other queue if an earlier release or version has added it.
    if (deadlineMs > timeMs || (!isJoinQueue && isJoinEntry(entry))) {
      addWakeup(deadlineMs, entry);
    } else {
      state.remove();
      removersByTable
          .computeIfAbsent(entry.deadlineTable, this::createRemover)
          .accept(entry.encodedName);
    }
  }

  private Consumer<Bytes> createRemover(int deadlineTable) {
    String[] parts = state.getTableName(deadlineTable).split("/", 3);
    String path = parts[2];
    return switch (Kind.valueOf(parts[1])) {
      case VALUE -> {
        var value = new StoredValue<>(state, keys, "", path, REMAINING_BYTES, () -> Bytes.EMPTY);
        yield _ -> value.clear();
      }
      case MAP ->
          new SlottedMap<>(openTable("map/" + path), REMAINING_BYTES, REMAINING_BYTES)::remove;
      case LIST -> {
        var list = new StoredList<>(openTable("list/" + path), REMAINING_BYTES, null);
        yield position -> list.removeAt(Codecs.LONG.decode(new Decoder(position)));
      }
      case BLOB -> new StoredBlobs<>(openTable("blob/" + path), REMAINING_BYTES)::remove;
    };
  }

  private KeyedTable openTable(String tableName) {
    return new KeyedTable(state, state.openTable(tableName), keys);
  }

  private void addWakeup(long dueTimeMs, Entry entry) {
    wakeup.clear();
    keys.appendWakeupKey(wakeup);
    ENTRY_CODEC.encode(entry, wakeup);
    selectQueue(entry).add(dueTimeMs, wakeup);
  }

  private WakeupQueue selectQueue(Entry entry) {
    if (!isJoinEntry(entry)) {
      return Objects.requireNonNull(queue);
    }
    if (joinQueue == null) {
      joinQueue = new WakeupQueue(state, JOIN_QUEUE_NAME);
    }
    return joinQueue;
  }

  private boolean isJoinEntry(Entry entry) {
    for (String prefix : joinTablePrefixes) {
      if (state.getTableName(entry.deadlineTable).startsWith(prefix)) {
        return true;
      }
    }
    return false;
  }

  private TaskState selectDeadline(Entry entry) {
    encodeDeadlineKey(entry);
    return state;
  }

  private Encoder encodeDeadlineKey(Entry entry) {
    Encoder key = keys.beginKey(entry.deadlineTable);
    key.writeBytes(entry.encodedName);
    return key;
  }
}
