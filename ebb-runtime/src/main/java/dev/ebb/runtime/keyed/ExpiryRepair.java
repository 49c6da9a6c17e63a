package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.PrefixScan;
import dev.ebb.state.StateUnavailableException;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives every stored deadline a wakeup, since the second release could lose one in a cold read. A
 * second wakeup of an entry is harmless. The result depends only on the store's content, so a
 * replay repeats it.
 */
final class ExpiryRepair {
  /** A wakeup may be early, and few distinct times need few reads of the queue. */
  private static final long WAKEUP_GRANULARITY_MS = 60_000;

  private final TaskState state;
  private final BatchKeys keys;
  private final WakeupQueue queue;
  private final ArrayDeque<String> tableNames;
  private final ArrayDeque<PrefixScan.Entry> deadlines = new ArrayDeque<>();
  private final Encoder wakeup = new Encoder();
  private @Nullable PrefixScan scan;

  ExpiryRepair(TaskState state, BatchKeys keys, WakeupQueue queue, List<String> deadlineTables) {
    this.state = state;
    this.keys = keys;
    this.queue = queue;
    tableNames = new ArrayDeque<>(deadlineTables);
  }

  /** Takes a short step in a transaction of its own, and returns false if none was left. */
  boolean runStep() {
    if (!deadlines.isEmpty()) {
      addWakeup(deadlines.getFirst());
      deadlines.removeFirst();
    } else if (scan != null && !scan.isFinished()) {
      deadlines.addAll(scan.readEntries());
    } else if (!tableNames.isEmpty()) {
      byte[] prefix = state.beginKey(state.openTable(tableNames.removeFirst())).toByteArray();
      scan = state.getStore().openScan(Bytes.wrap(prefix));
    } else {
      return false;
    }
    return true;
  }

  private void addWakeup(PrefixScan.Entry deadline) {
    var decoder = new Decoder(deadline.key());
    int table = (int) decoder.readVarLong();
    int keyStart = deadline.key().length() - decoder.getRemaining();
    keys.getCodec().decode(decoder);
    int keyLength = deadline.key().length() - decoder.getRemaining() - keyStart;
    wakeup.clear();
    wakeup.writeRaw(deadline.key().array(), deadline.key().offset() + keyStart, keyLength);
    StateExpiry.writeWakeupEntry(table, decoder.readBytes(), wakeup);
    long deadlineMs = Codecs.LONG.decode(new Decoder(deadline.value()));
    try {
      queue.add(deadlineMs - deadlineMs % WAKEUP_GRANULARITY_MS, wakeup);
    } catch (StateUnavailableException e) {
      keys.rollback();
      throw e;
    }
    keys.commit();
  }
}
