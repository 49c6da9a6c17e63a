package dev.ebb.runtime.keyed.compat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.state.PrefixScan;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.state.TaskStore;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Visits the entries of one table in short steps, each in a transaction of its own. */
final class TableScan {
  private final TaskStore store;
  private final PrefixScan scan;
  private final ArrayDeque<PrefixScan.Entry> entries = new ArrayDeque<>();

  TableScan(TaskState state, String tableName) {
    store = state.getStore();
    scan = store.openScan(Bytes.wrap(state.beginKey(state.openTable(tableName)).toByteArray()));
  }

  /** Returns the bytes that {@code reader} takes from {@code decoder}. */
  static Bytes readEncoding(Decoder decoder, Consumer<Decoder> reader) {
    Bytes rest = decoder.readRaw(decoder.getRemaining());
    decoder.reset(rest.array(), rest.offset(), rest.length());
    reader.accept(decoder);
    return new Bytes(rest.array(), rest.offset(), rest.length() - decoder.getRemaining());
  }

  boolean isFinished() {
    return entries.isEmpty() && scan.isFinished();
  }

  /** {@code visitor} returns false to get the same entry in the next step. */
  void runStep(Predicate<PrefixScan.Entry> visitor) {
    if (entries.isEmpty()) {
      entries.addAll(scan.readEntries());
      return;
    }
    try {
      if (visitor.test(entries.getFirst())) {
        entries.removeFirst();
      }
    } catch (StateUnavailableException e) {
      store.rollback();
      throw e;
    }
    store.commit();
  }
}
