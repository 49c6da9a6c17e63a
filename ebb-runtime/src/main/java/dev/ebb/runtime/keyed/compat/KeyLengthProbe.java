package dev.ebb.runtime.keyed.compat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.keyed.StateExpiry;
import dev.ebb.runtime.keyed.TaskState;
import java.util.OptionalInt;

/**
 * Finds the end of a key that its custom codec cannot decode. No encoding is a prefix of another,
 * so the key is the shortest prefix under which the store has an entry.
 */
final class KeyLengthProbe {
  /** Holds the keys that were found, since a wakeup may outlive all other entries of its key. */
  static final String TABLE_NAME = "undecodable-keys";

  private KeyLengthProbe() {}

  /** Returns the length of the key at the start of {@code bytes}. It may write to the store. */
  static OptionalInt measureKey(TaskState state, Bytes bytes) {
    var selector = new LegacyKeySelector(state);
    TaskState.Table table = state.getTable(TABLE_NAME);
    for (int length = 0; length <= bytes.length(); length++) {
      var key = new Bytes(bytes.array(), bytes.offset(), length);
      var suffix = new Bytes(bytes.array(), bytes.offset() + length, bytes.length() - length);
      if (selector.hasState(key)
          || QueuedExpiry.hasDeadline(state, key, suffix)
          || (table.exists() && state.containsEntry(beginKey(state, table, key)))) {
        beginKey(state, table, key);
        state.putRaw(Bytes.EMPTY);
        return OptionalInt.of(length);
      }
    }
    return OptionalInt.empty();
  }

  private static Encoder beginKey(TaskState state, TaskState.Table table, Bytes key) {
    Encoder storeKey = state.beginKey(table.open());
    StateExpiry.REMAINING_BYTES.encode(key, storeKey);
    return storeKey;
  }
}
