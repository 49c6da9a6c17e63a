package dev.ebb.runtime.operator;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.runtime.keyed.BatchKeys;
import dev.ebb.runtime.keyed.KeyedTable;
import dev.ebb.runtime.keyed.TaskState;
import org.jspecify.annotations.Nullable;

/**
 * The {@link RecordOrigin}s of the current key's timers, in a stage that leads to an outside call.
 * A key and a time would not do, since a call can set a timer again that has fired.
 */
final class TimerOrigins {
  private final TaskState state;
  private final TaskState.Table table;
  private final BatchKeys keys;
  private @Nullable KeyedTable entries;

  TimerOrigins(TaskState state, String stageName, BatchKeys keys) {
    this.state = state;
    this.keys = keys;
    table = state.getTable("timer-origins/" + stageName);
  }

  /** Keeps the origin that the timer has. The conversion of legacy keys knows no such table. */
  void addOrigin(long timeMs, boolean isProcessingTime, RecordOrigin origin) {
    if (!keys.getForm().readsStore() && selectEntry(timeMs, isProcessingTime).getRaw() == null) {
      selectEntry(timeMs, isProcessingTime).putRaw(origin.toBytes());
    }
  }

  @Nullable RecordOrigin takeOrigin(long timeMs, boolean isProcessingTime) {
    byte[] stored = table.exists() ? selectEntry(timeMs, isProcessingTime).getRaw() : null;
    if (stored == null) {
      return null;
    }
    removeOrigin(timeMs, isProcessingTime);
    return RecordOrigin.decode(new Decoder(Bytes.wrap(stored)));
  }

  void removeOrigin(long timeMs, boolean isProcessingTime) {
    if (table.exists()) {
      selectEntry(timeMs, isProcessingTime).remove();
    }
  }

  private TaskState selectEntry(long timeMs, boolean isProcessingTime) {
    if (entries == null) {
      entries = new KeyedTable(state, table.open(), keys);
    }
    return entries.select(isProcessingTime ? 1 : 0, Codecs.LONG, timeMs);
  }
}
