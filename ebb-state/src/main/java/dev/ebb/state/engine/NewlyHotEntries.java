package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.cache.HotEntries;
import dev.ebb.state.format.EntryCursor;

/**
 * The stored entries that a task has begun to read. Its standby gets them with the next delta, and
 * so is as warm as the task whenever it is promoted.
 */
final class NewlyHotEntries {
  /** Further keys reach the standby later, in the working set. */
  private static final int MAX_KEY_BYTES = 32 << 10;

  /** An entry that is not read again within this many deltas belongs to a scan. */
  private static final int MAX_ATTEMPT_COUNT = 4;

  private final HotEntries entries;

  /** The number of attempts so far, and the key, of each entry. */
  private Encoder keys = new Encoder(0);

  NewlyHotEntries(HotEntries entries) {
    this.entries = entries;
  }

  void addKey(Bytes key) {
    addKey(key, /* attemptCount= */ 0);
  }

  /** Appends the clean entries that were read again, until {@code chunk} has {@code limit}. */
  void appendEntries(Encoder chunk, int limit) {
    var pending = new Decoder(keys.asBytes());
    keys = new Encoder(0);
    while (pending.getRemaining() > 0) {
      int attemptCount = pending.readByte();
      Bytes key = pending.readBytes();
      if (chunk.getSize() >= limit) {
        addKey(key, attemptCount);
      } else if (entries.isReadRepeatedly(key)) {
        EntryCursor entry = entries.findCleanEntry(key);
        if (entry != null) {
          entry.copyEntry(chunk);
        }
      } else if (attemptCount + 1 < MAX_ATTEMPT_COUNT) {
        addKey(key, attemptCount + 1);
      }
    }
  }

  private void addKey(Bytes key, int attemptCount) {
    if (keys.getSize() < MAX_KEY_BYTES) {
      keys.writeByte(attemptCount);
      keys.writeBytes(key);
    }
  }
}
