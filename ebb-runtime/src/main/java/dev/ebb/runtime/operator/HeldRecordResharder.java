package dev.ebb.runtime.operator;

import dev.ebb.api.KeyType;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.keyed.EntryResharder;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.operator.HeldRecords.Bounds;
import dev.ebb.runtime.operator.HeldRecords.Entry;
import dev.ebb.runtime.operator.HeldRecords.PendingCall;
import dev.ebb.runtime.redrive.RedriveHeader;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Divides the {@link HeldRecords} of a chain among another number of shards. It merges the queues
 * by watermark, so that each record still follows exactly the timers that were due at its arrival.
 */
public final class HeldRecordResharder {
  /** The {@code first} of the entries that remain in an old shard's queue. */
  private record Cursor(TaskState state, Bounds remaining, Entry first) {}

  private final List<String> newTableNames;
  private final KeyType<Object> keyType;
  private final int shardCount;
  private final EntryResharder.Output output;
  private final PriorityQueue<Cursor> cursors =
      new PriorityQueue<>(Comparator.comparingLong(cursor -> cursor.first.watermarkMs()));

  public HeldRecordResharder(
      List<String> newTableNames,
      KeyType<Object> keyType,
      int shardCount,
      EntryResharder.Output output) {
    this.newTableNames = newTableNames;
    this.keyType = keyType;
    this.shardCount = shardCount;
    this.output = output;
  }

  public void moveRecords(List<TaskState> oldStates) {
    newTableNames.stream()
        .filter(HeldRecords::containsTable)
        .forEach(tableName -> mergeQueues(oldStates, tableName));
  }

  private void mergeQueues(List<TaskState> oldStates, String tableName) {
    for (TaskState state : oldStates) {
      Bounds bounds = HeldRecords.findBounds(state, tableName);
      if (bounds != null) {
        addCursor(state, tableName, bounds);
      }
    }
    int table = newTableNames.indexOf(tableName);
    long[] endIndexes = new long[shardCount];
    while (!cursors.isEmpty()) {
      Cursor cursor = cursors.remove();
      int shard = selectShard(cursor.first);
      output.addEntry(
          shard,
          encodeKey(table, endIndexes[shard]++),
          Bytes.wrap(HeldRecords.ENTRY_CODEC.toByteArray(limitConfirmedTime(cursor.first))));
      addCursor(cursor.state, tableName, cursor.remaining.skipFirst());
    }
    for (int shard = 0; shard < shardCount; shard++) {
      if (endIndexes[shard] > 0) {
        byte[] bounds = HeldRecords.BOUNDS_CODEC.toByteArray(new Bounds(0, endIndexes[shard]));
        output.addEntry(shard, encodeKey(table), Bytes.wrap(bounds));
      }
    }
  }

  private void addCursor(TaskState state, String tableName, Bounds remaining) {
    for (Bounds rest = remaining; rest.firstIndex() < rest.endIndex(); rest = rest.skipFirst()) {
      Entry first = HeldRecords.findEntry(state, tableName, rest.firstIndex());
      if (first != null) {
        cursors.add(new Cursor(state, rest, first));
        return;
      }
    }
  }

  /** The first entry of a queue limits the confirmed time for all that follow it. */
  private Entry limitConfirmedTime(Entry entry) {
    PendingCall call = entry.call();
    if (call == null) {
      return entry;
    }
    long timeMs = call.confirmedTimeMs();
    for (Cursor other : cursors) {
      PendingCall later = other.first.call();
      timeMs = Math.min(timeMs, later == null ? 0 : later.confirmedTimeMs());
    }
    return new Entry(
        entry.watermarkMs(),
        entry.message(),
        new PendingCall(
            call.id(), call.key(), call.keyHash(), call.version(), call.edgeId(), timeMs),
        entry.origin());
  }

  /** A record with an unreadable key becomes a dead letter in any shard. */
  private int selectShard(Entry entry) {
    RedriveHeader header = RedriveHeader.find(entry.decodeMessage()).orElseThrow();

    return header.findShard(keyType, shardCount).orElse(0);
  }

  static Bytes encodeKey(long... fields) {
    var key = new Encoder();
    for (long field : fields) {
      key.writeVarLong(field);
    }
    return key.asBytes();
  }
}
