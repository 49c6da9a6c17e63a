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

  /**
   * Keeps the earliest origin of all that set the timer, which depends neither on their order nor
   * on the records after a backup. The conversion of legacy keys knows no such table.
   */
  void addOrigin(long timeMs, boolean isProcessingTime, RecordOrigin origin) {
    if (keys.getForm().readsStore()) {
      return;
    }
    RecordOrigin stored = findOrigin(timeMs, isProcessingTime);
    if (!origin.selectEarlier(stored).equals(stored)) {
      selectEntry(timeMs, isProcessingTime).putRaw(origin.toBytes());
    }
  }

  @Nullable RecordOrigin takeOrigin(long timeMs, boolean isProcessingTime) {
    RecordOrigin stored = findOrigin(timeMs, isProcessingTime);
    if (stored != null) {
      removeOrigin(timeMs, isProcessingTime);
    }
    return stored;
  }

  void removeOrigin(long timeMs, boolean isProcessingTime) {
    if (table.exists()) {
      selectEntry(timeMs, isProcessingTime).remove();
    }
  }

  private @Nullable RecordOrigin findOrigin(long timeMs, boolean isProcessingTime) {
    byte[] stored = table.exists() ? selectEntry(timeMs, isProcessingTime).getRaw() : null;
    return stored == null ? null : RecordOrigin.decode(new Decoder(Bytes.wrap(stored)));
  }

  private TaskState selectEntry(long timeMs, boolean isProcessingTime) {
    if (entries == null) {
      entries = new KeyedTable(state, table.open(), keys);
    }
    return entries.select(isProcessingTime ? 1 : 0, Codecs.LONG, timeMs);
  }
}
