package dev.ebb.runtime.keyed.compat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.runtime.keyed.DeadlineQueue;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.state.PrefixScan;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives every stored deadline a wakeup, since the second release could lose one in a cold read. The
 * result depends only on the store's content, so a replay repeats it.
 */
final class ExpiryRepair {
  private final TaskState state;
  private final Codec<Object> keyCodec;
  private final ArrayDeque<String> tableNames = new ArrayDeque<>();
  private @Nullable TableScan scan;
  private boolean isFinished;

  ExpiryRepair(TaskState state, Codec<Object> keyCodec) {
    this.state = state;
    this.keyCodec = keyCodec;
    isFinished = !hasUnrepairedDeadlines(state.getTableNames());
    // A deadline gets a new wakeup when it leaves a legacy table.
    state.getTableNames().stream()
        .filter(name -> name.startsWith(QueuedExpiry.TABLE_PREFIX) && !LegacyTables.isLegacy(name))
        .forEach(tableNames::add);
  }

  /** Returns whether a task with {@code tableNames} may have a deadline without a wakeup. */
  static boolean hasUnrepairedDeadlines(List<String> tableNames) {
    return !tableNames.contains(QueuedExpiry.REPAIRED_TABLE)
        && tableNames.stream().anyMatch(name -> name.startsWith(QueuedExpiry.TABLE_PREFIX));
  }

  boolean hasWork() {
    return !isFinished;
  }

  /** Takes a short step in a transaction of its own. */
  void runStep(DeadlineQueue expiry) {
    if (scan != null && !scan.isFinished()) {
      scan.runStep(deadline -> restoreWakeup(deadline, expiry));
    } else if (!tableNames.isEmpty()) {
      scan = new TableScan(state, tableNames.removeFirst());
    } else {
      state.openTable(QueuedExpiry.REPAIRED_TABLE);
      isFinished = true;
    }
  }

  private boolean restoreWakeup(PrefixScan.Entry deadline, DeadlineQueue expiry) {
    var decoder = new Decoder(deadline.key());
    int table = (int) decoder.readVarLong();
    Bytes key = TableScan.readEncoding(decoder, keyCodec::decode);
    expiry.restoreWakeup(
        table, key, decoder.readBytes(), Codecs.LONG.decode(new Decoder(deadline.value())));
    return true;
  }
}
