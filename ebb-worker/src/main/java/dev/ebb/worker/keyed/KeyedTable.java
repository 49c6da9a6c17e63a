package dev.ebb.worker.keyed;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Encoder;

/** A table whose entries each belong to a key of the stream. */
record KeyedTable(TaskState state, int table, BatchKeys keys) {
  /** Selects the entry that is named by the current key alone. */
  TaskState select() {
    keys.beginKey(table);
    return state;
  }

  /** Selects one of the current key's entries. Each {@code section} has its own names. */
  <N> TaskState select(int section, Codec<N> nameCodec, N name) {
    Encoder key = keys.beginKey(table);
    key.writeByte(section);
    nameCodec.encode(name, key);
    return state;
  }
}
