package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.keyed.compat.StateUpgrade;
import dev.ebb.state.DeadlineReader;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The time to live of one task's states. Expiry does no work per entry: a read compares the entry's
 * {@linkplain Deadlines deadline} with a clock, and the store drops it when it next merges its
 * runs.
 *
 * <p>The clock advances before a block's records and in time order with its timers, so the result
 * depends only on logged time. The records of joins have a clock of their own, which follows the
 * time that their inputs have confirmed.
 */
public final class StateExpiry {
  /** Starts the name of each table whose entries start with a deadline. */
  static final String TABLE_PREFIX = "expiring-";

  /** Stands in for any codec whose value ends a store key or a stored value. */
  public static final Codec<Bytes> REMAINING_BYTES =
      new Codec<>() {
        @Override
        public void encode(Bytes bytes, Encoder encoder) {
          encoder.writeRaw(bytes.array(), bytes.offset(), bytes.length());
        }

        @Override
        public Bytes decode(Decoder decoder) {
          return decoder.readRaw(decoder.getRemaining());
        }
      };

  private final TaskState state;
  private final LongSupplier writeClock;
  private final ExpiryClock taskClock;
  private final ExpiryClock joinClock;
  private final DeadlineQueue queued;
  private Set<String> joinNames = Set.of();
  private boolean reportsTables;

  /**
   * Creates the expiry of {@code state}.
   *
   * @param writeClock the time from which a write's time to live counts
   * @param currentKeyHash the {@link ShardSelector#computeHash hash} of the current key
   */
  public StateExpiry(
      TaskState state, BatchKeys keys, LongSupplier writeClock, IntSupplier currentKeyHash) {
    this.state = state;
    this.writeClock = writeClock;
    taskClock = new ExpiryClock(state, "task", currentKeyHash);
    joinClock = new ExpiryClock(state, "join", currentKeyHash);
    queued = StateUpgrade.openDeadlineQueue(state, keys, writeClock);
  }

  public DeadlineQueue getQueued() {
    return queued;
  }

  /**
   * Names the stages, or single maps as {@code STAGE/MAP}, whose entries follow {@link
   * #expireJoinEntries}.
   */
  public void setJoinNames(List<String> stageNames) {
    joinNames = Set.copyOf(stageNames);
    queued.setJoinNames(stageNames);
  }

  /** Reads the clocks. It must precede the first access to a state. */
  public void loadState() {
    taskClock.loadState();
    joinClock.loadState();
  }

  /** Has the entries that are due at {@code timeMs} expire, except those of {@link #getQueued}. */
  public void advanceTime(long timeMs) {
    taskClock.advanceTime(timeMs);
  }

  /** Like {@link #advanceTime}, for the records of joins. */
  public void advanceJoinTime(long confirmedTimeMs) {
    joinClock.advanceTime(confirmedTimeMs);
  }

  /**
   * Like {@link #advanceTime}, but also deletes a few of those, and returns true if more may be
   * due. Call it only when no record is in the chain.
   */
  public boolean expireEntries(long timeMs) {
    advanceTime(timeMs);
    return queued.deleteExpiredEntries(timeMs);
  }

  /** Like {@link #expireEntries}, for the records of joins. */
  public boolean expireJoinEntries(long confirmedTimeMs) {
    advanceJoinTime(confirmedTimeMs);
    return queued.deleteJoinEntries(confirmedTimeMs);
  }

  /** Stores the clocks, and lets the store drop what has expired. */
  public void finishBlock() {
    taskClock.storeState();
    joinClock.storeState();
    state
        .getStore()
        .advanceExpiryTime(Math.min(taskClock.getCommonTimeMs(), joinClock.getCommonTimeMs()));
  }

  /**
   * Tells the store which tables have deadlines, now and whenever one is added. Only the task's own
   * executor may call it.
   */
  public void reportTables() {
    reportsTables = true;
    state.getStore().setDeadlineReader(createDeadlineReader(state.getTableNames()));
  }

  /** Returns a time from which on the joins need the confirmations of their inputs. */
  public long getJoinWakeupTimeMs() {
    return Math.min(
        queued.getJoinWakeupTimeMs(),
        joinNames.isEmpty() ? joinClock.getWakeupTimeMs() : joinClock.getFirstDeadlineMs());
  }

  /** Returns when an idle task should next run a block, for all other entries. */
  public long getWakeupTimeMs() {
    return taskClock.getWakeupTimeMs();
  }

  Ttl createTtl(String stageName, @Nullable Duration ttl) {
    return new Ttl(joinNames.contains(stageName) ? joinClock : taskClock, writeClock, ttl);
  }

  Ttl createMapTtl(String stageName, String stateName, @Nullable Duration ttl) {
    String mapName = stageName + '/' + stateName;
    return createTtl(joinNames.contains(mapName) ? mapName : stageName, ttl);
  }

  /** Returns the table with deadlines of the state that {@code tableName} names. */
  TaskState.Table getTable(String tableName) {
    return state.getTable(TABLE_PREFIX + tableName);
  }

  int openTable(String tableName) {
    boolean isNew = !getTable(tableName).exists();
    int table = getTable(tableName).open();
    if (isNew && reportsTables) {
      reportTables();
    }
    return table;
  }

  /** Returns the reader for a store with the tables {@code tableNames}. */
  public static DeadlineReader createDeadlineReader(List<String> tableNames) {
    var expiringTables = new BitSet();
    for (int table = 0; table < tableNames.size(); table++) {
      expiringTables.set(table, tableNames.get(table).startsWith(TABLE_PREFIX));
    }
    return (array, keyOffset, keyLength, valueOffset, _) -> {
      int table = (int) new Decoder(new Bytes(array, keyOffset, keyLength)).readVarLong();
      long deadlineMs =
          expiringTables.get(table) ? Deadlines.readDeadline(array, valueOffset) : Deadlines.NEVER;
      return deadlineMs == Deadlines.NEVER ? DeadlineReader.NEVER : deadlineMs;
    };
  }
}
