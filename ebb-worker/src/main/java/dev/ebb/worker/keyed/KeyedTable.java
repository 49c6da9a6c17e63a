package dev.ebb.worker.keyed;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.AccessHistory;

/** A table whose entries each belong to a key of the stream. */
record KeyedTable(TaskState state, int table, BatchKeys keys, AccessHistory history) {
  KeyedTable(TaskState state, int table, BatchKeys keys) {
    this(state, table, keys, AccessHistory.NONE);
  }

  /** Selects the entry that is named by the current key alone. */
  TaskState select() {
    keys.beginKey(table);
    return state;
  }

  /** Selects one of the current key's entries. Each {@code section} has its own names. */
  <N> TaskState select(int section, Codec<N> nameCodec, N name) {
    encodeKey(section, nameCodec, name);
    return state;
  }

  /** Like {@link #select(int, Codec, Object)}, and has the key's next batch prefetch the entry. */
  <N> TaskState selectAndRecord(int section, Codec<N> nameCodec, N name, int valueOffset) {
    history.recordAccess(
        keys.getCurrent().hashCode(), encodeKey(section, nameCodec, name), valueOffset);
    return state;
  }

  private <N> Encoder encodeKey(int section, Codec<N> nameCodec, N name) {
    Encoder key = keys.beginKey(table);
    key.writeByte(section);
    nameCodec.encode(name, key);
    return key;
  }
}
