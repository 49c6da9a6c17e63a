package dev.ebb.benchmarks.checker;

import dev.ebb.benchmarks.reference.Alert;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * An append-only list of alerts, indexed by truck. Entries are packed into large buffers, because
 * millions of live objects would lengthen the collector's pauses and so the measured latency.
 */
final class AlertLog {
  private static final int ENTRY_BYTES = 64;
  private static final int ENTRIES_PER_CHUNK = 1 << 14;
  private static final int NONE = -1;
  private static final List<Alert.Type> TYPES = List.of(Alert.Type.values());

  private final List<ByteBuffer> chunks;

  /** Each entry also holds the index of the previous entry of its truck. */
  private final Int2IntMap lastIndexByTruck;

  private int size;

  AlertLog() {
    this(new ArrayList<>(), new Int2IntOpenHashMap(), 0);
  }

  private AlertLog(List<ByteBuffer> chunks, Int2IntMap lastIndexByTruck, int size) {
    this.chunks = chunks;
    this.lastIndexByTruck = lastIndexByTruck;
    this.size = size;
  }

  /** Returns a read-only view that any thread can read while this log grows. */
  AlertLog takeSnapshot() {
    return new AlertLog(
        chunks.stream().map(ByteBuffer::asReadOnlyBuffer).toList(),
        new Int2IntOpenHashMap(lastIndexByTruck),
        size);
  }

  int size() {
    return size;
  }

  void append(NumberedAlert numbered) {
    if (size % ENTRIES_PER_CHUNK == 0) {
      chunks.add(ByteBuffer.allocateDirect(ENTRIES_PER_CHUNK * ENTRY_BYTES));
    }
    Alert alert = numbered.alert();
    getEntry(size)
        .putInt(lastIndexByTruck.getOrDefault(alert.truck(), NONE))
        .putLong(numbered.number())
        .putInt(TYPES.indexOf(alert.type()))
        .putInt(alert.depot())
        .putInt(alert.truck())
        .putInt(alert.driver())
        .putLong(alert.seq())
        .putLong(alert.timestamp())
        .putLong(alert.digest())
        .putInt(alert.fence())
        .putInt(alert.day())
        .putInt(alert.level());
    lastIndexByTruck.put(alert.truck(), size++);
  }

  /** Returns the alerts of {@code truck} in the order in which they were appended. */
  List<NumberedAlert> getAlerts(int truck) {
    var alerts = new ArrayList<NumberedAlert>();
    int index = lastIndexByTruck.getOrDefault(truck, NONE);
    while (index != NONE) {
      ByteBuffer entry = getEntry(index);
      index = entry.getInt();
      long number = entry.getLong();
      var alert =
          new Alert(
              TYPES.get(entry.getInt()),
              entry.getInt(),
              entry.getInt(),
              entry.getInt(),
              entry.getLong(),
              entry.getLong(),
              entry.getLong(),
              entry.getInt(),
              entry.getInt(),
              entry.getInt());
      alerts.add(new NumberedAlert(number, alert));
    }
    return alerts.reversed();
  }

  private ByteBuffer getEntry(int index) {
    return chunks
        .get(index / ENTRIES_PER_CHUNK)
        .slice(index % ENTRIES_PER_CHUNK * ENTRY_BYTES, ENTRY_BYTES);
  }
}
