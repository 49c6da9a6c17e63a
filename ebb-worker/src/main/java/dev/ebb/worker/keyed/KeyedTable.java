package dev.ebb.worker.keyed;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Encoder;

/** A table whose entries each belong to a key of the stream, which {@code currentKey} holds. */
record KeyedTable(TaskState state, int table, Encoder currentKey) {
  /** Starts a store key in the current key's part of the table. */
  Encoder beginKey() {
    Encoder key = state.beginKey(table);
    key.writeRaw(currentKey.getArray(), 0, currentKey.getSize());
    return key;
  }

  /** Selects the entry that is named by the current key alone. */
  TaskState select() {
    beginKey();
    return state;
  }

  /** Selects one of the current key's entries. Each {@code section} has its own names. */
  <N> TaskState select(int section, Codec<N> nameCodec, N name) {
    Encoder key = beginKey();
    key.writeByte(section);
    nameCodec.encode(name, key);
    return state;
  }
}
