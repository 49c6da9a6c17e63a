package dev.ebb.simulation;

import java.io.EOFException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/** The bytes of one file, with an undo log that reaches back to its last sync. */
final class FileContent {
  private record Overwrite(int position, byte[] oldBytes) {}

  private final Deque<Overwrite> undoLog = new ArrayDeque<>();
  private byte[] array;
  private int size;
  private int syncedSize;

  /** Creates a file whose durable content is {@code array}. */
  FileContent(byte[] array) {
    this.array = array;
    size = array.length;
    syncedSize = size;
  }

  int getSize() {
    return size;
  }

  void read(ByteBuffer target, long position) throws EOFException {
    if (position + target.remaining() > size) {
      throw new EOFException(
          "read of %d bytes at position %d exceeds the size %d"
              .formatted(target.remaining(), position, size));
    }
    target.put(array, (int) position, target.remaining());
  }

  void write(ByteBuffer source, long position) {
    int start = Math.toIntExact(position);
    int end = Math.addExact(start, source.remaining());
    if (end > array.length) {
      array = Arrays.copyOf(array, Math.max(end, array.length * 2));
    }
    if (start < syncedSize) {
      undoLog.push(
          new Overwrite(start, Arrays.copyOfRange(array, start, Math.min(end, syncedSize))));
    }
    source.get(array, start, end - start);
    size = Math.max(size, end);
  }

  void sync() {
    undoLog.clear();
    syncedSize = size;
  }

  void dropUnsyncedWrites() {
    while (!undoLog.isEmpty()) {
      Overwrite overwrite = undoLog.pop();
      byte[] oldBytes = overwrite.oldBytes();
      System.arraycopy(oldBytes, 0, array, overwrite.position(), oldBytes.length);
    }
    Arrays.fill(array, syncedSize, size, (byte) 0);
    size = syncedSize;
  }
}
