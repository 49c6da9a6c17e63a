package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.state.format.KeyHash;
import dev.ebb.state.format.RunIndex;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/**
 * One part of a saved working set: copies of entries, each with a signature of the runs in which a
 * lookup would have searched for it. Runs never change, so a copy is correct for any checkpoint
 * that gives its key the same signature.
 */
final class WorkingSetPart {

  private static final int VERSION = 2;
  private static final int HEADER_BYTES = 3 * Integer.BYTES;

  // A part is restored in one step on the loop.
  private static final int MAX_BYTES = 4 << 20;
  private static final int MAX_ENTRY_COUNT = 16_384;

  private final Encoder entries = new Encoder();
  private final LongArrayList signatures = new LongArrayList();

  /** Returns a hash of the key of {@code entry}, and of the runs that may contain it. */
  static long computeSignature(EntryCursor entry, List<Run> runs) {
    long keyHash = entry.computeHash();
    long signature = keyHash;
    for (Run run : runs) {
      if (run.index.mayContain(keyHash)) {
        signature = KeyHash.mix(signature ^ run.nameHash);
      }
    }
    return signature;
  }

  /**
   * Passes the entries in {@code content} that {@code runs} still hold to {@code consumer}.
   *
   * @throws DecodingException if the part is damaged, or has another version
   */
  static void readCurrentEntries(byte[] content, List<Run> runs, Consumer<EntryCursor> consumer) {
    var buffer = ByteBuffer.wrap(content);
    if (content.length < HEADER_BYTES
        || buffer.getInt() != computeChecksum(content)
        || buffer.getInt() != VERSION) {
      throw new DecodingException("expected an intact part of format version " + VERSION);
    }
    int entriesOffset = HEADER_BYTES + buffer.getInt() * Long.BYTES;
    var cursor = new EntryCursor();
    cursor.reset(content, entriesOffset, content.length - entriesOffset);
    while (cursor.advance()) {
      if (buffer.getLong() == computeSignature(cursor, runs)) {
        consumer.accept(cursor);
      }
    }
  }

  void addEntry(long signature, EntryCursor entry) {
    signatures.add(signature);
    entry.copyEntry(entries);
  }

  boolean isEmpty() {
    return signatures.isEmpty();
  }

  boolean isFull() {
    return entries.getSize() >= MAX_BYTES || signatures.size() >= MAX_ENTRY_COUNT;
  }

  long[] getSignatures() {
    return signatures.toLongArray();
  }

  byte[] encode() {
    var buffer =
        ByteBuffer.allocate(HEADER_BYTES + signatures.size() * Long.BYTES + entries.getSize());
    buffer.putInt(0).putInt(VERSION).putInt(signatures.size());
    signatures.longStream().forEach(buffer::putLong);
    buffer.put(entries.getArray(), 0, entries.getSize());
    return buffer.putInt(0, computeChecksum(buffer.array())).array();
  }

  private static int computeChecksum(byte[] content) {
    return RunIndex.computeChecksum(
        new Bytes(content, Integer.BYTES, content.length - Integer.BYTES));
  }
}
