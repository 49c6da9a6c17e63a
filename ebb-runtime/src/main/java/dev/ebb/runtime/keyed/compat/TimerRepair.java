package dev.ebb.runtime.keyed.compat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.runtime.keyed.EncodedState;
import dev.ebb.runtime.keyed.KeyTimers;
import dev.ebb.runtime.keyed.StageTimers;
import dev.ebb.runtime.keyed.TaskState;
import org.jspecify.annotations.Nullable;

/**
 * Restores the wakeups of one stage that earlier releases have dropped, because the decoded key had
 * another encoding than the stored one. Those precede the whole queue, which is consumed in order.
 */
final class TimerRepair {
  private final TaskState state;
  private final StageTimers timers;
  private final String stageName;

  /** The earliest due time before the repair. Null until the first wakeup is checked. */
  private @Nullable Long queueStartMs;

  TimerRepair(TaskState state, StageTimers timers, String stageName) {
    this.state = state;
    this.timers = timers;
    this.stageName = stageName;
  }

  /** {@code suffix} follows the stream's {@code key} in the store's key. The caller must commit. */
  void repairEntry(String tableName, Bytes key, Bytes suffix, Bytes value) {
    if (tableName.equals(StageTimers.OVERFLOW_TABLE_PREFIX + stageName)) {
      var name = new Decoder(suffix);
      name.readByte(); // The section.
      restoreWakeup(key, Codecs.LONG.decode(new Decoder(value)), Codecs.LONG.decode(name));
      return;
    }
    for (EncodedState.Cell cell : EncodedState.listCells(state, tableName, value)) {
      KeyTimers stored = KeyTimers.decodeCell(cell);
      if (stored != null && cell.tableName().endsWith("/" + stageName)) {
        stored.listWakeupTimesMs().forEach(dueTimeMs -> restoreWakeup(key, dueTimeMs, null));
      }
    }
  }

  private void restoreWakeup(Bytes key, long dueTimeMs, @Nullable Long overflowTimeMs) {
    if (queueStartMs == null) {
      queueStartMs = timers.findEarliestDueTimeMs();
    }
    if (dueTimeMs < queueStartMs) {
      timers.restoreWakeup(key, dueTimeMs, overflowTimeMs);
    }
  }
}
