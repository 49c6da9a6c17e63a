package dev.ebb.simulation;

import java.io.EOFException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The bytes of one file, with an undo log that reaches back to its last sync. Pages are immutable,
 * so copies share them, and omit their trailing zeros, since most log entries are mainly padding.
 */
final class FileContent {
  private static final int PAGE_BYTES = 4096;
  private static final int SECTOR_BYTES = 512;
  private static final byte[] EMPTY_PAGE = new byte[0];
  private static final byte[] ZEROS = new byte[PAGE_BYTES];

  private record Overwrite(int pageIndex, byte[] oldPage) {}

  private final List<byte[]> pages = new ArrayList<>();
  private final Deque<Overwrite> undoLog = new ArrayDeque<>();
  private long size;
  private long syncedSize;

  long getSize() {
    return size;
  }

  /** Returns a file whose durable content is the present content of this one. */
  FileContent copy() {
    var copy = new FileContent();
    copy.pages.addAll(pages);
    copy.size = size;
    copy.sync();
    return copy;
  }

  void read(ByteBuffer target, long position) throws EOFException {
    if (position + target.remaining() > size) {
      throw new EOFException(
          "read of %d bytes at position %d exceeds the size %d"
              .formatted(target.remaining(), position, size));
    }
    for (long next = position; target.hasRemaining(); ) {
      byte[] page = pages.get((int) (next / PAGE_BYTES));
      int offset = (int) (next % PAGE_BYTES);
      int length = Math.min(target.remaining(), PAGE_BYTES - offset);
      int storedLength = Math.clamp(page.length - offset, 0, length);
      target.put(page, Math.min(offset, page.length), storedLength);
      target.put(ZEROS, 0, length - storedLength);
      next += length;
    }
  }

  /** Writes {@code source}, and uses {@code scratch} from {@link #allocateScratch} to do so. */
  void write(ByteBuffer source, long position, byte[] scratch) {
    size = Math.max(size, position + source.remaining());
    while ((long) pages.size() * PAGE_BYTES < size) {
      pages.add(EMPTY_PAGE);
    }
    for (long next = position; source.hasRemaining(); ) {
      int pageIndex = (int) (next / PAGE_BYTES);
      int offset = (int) (next % PAGE_BYTES);
      int length = Math.min(source.remaining(), PAGE_BYTES - offset);
      byte[] page = length == PAGE_BYTES ? scratch : expandPage(pages.get(pageIndex));
      source.get(page, offset, length);
      undoLog.push(new Overwrite(pageIndex, pages.set(pageIndex, trimPage(page))));
      next += length;
    }
  }

  static byte[] allocateScratch() {
    return new byte[PAGE_BYTES];
  }

  void sync() {
    undoLog.clear();
    syncedSize = size;
  }

  void dropUnsyncedWrites() {
    undoLog.forEach(overwrite -> pages.set(overwrite.pageIndex(), overwrite.oldPage()));
    size = syncedSize;
    sync();
  }

  /** Keeps a random subset of the unsynced sectors, and makes the result durable. */
  void tearUnsyncedWrites(RandomGenerator random) {
    for (Overwrite overwrite : undoLog) {
      if (random.nextBoolean()) {
        byte[] page = expandPage(pages.get(overwrite.pageIndex()));
        byte[] oldPage = expandPage(overwrite.oldPage());
        for (int offset = 0; offset < PAGE_BYTES; offset += SECTOR_BYTES) {
          if (random.nextBoolean()) {
            System.arraycopy(oldPage, offset, page, offset, SECTOR_BYTES);
          }
        }
        pages.set(overwrite.pageIndex(), trimPage(page));
      }
    }
    sync();
  }

  /** Inverts one random bit. It avoids the zeros that end a page, where no reader would notice. */
  void corruptBit(RandomGenerator random) {
    if (pages.isEmpty()) {
      return;
    }
    int pageIndex = random.nextInt(pages.size());
    byte[] page = pages.get(pageIndex).clone();
    if (page.length > 0) {
      page[random.nextInt(page.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      pages.set(pageIndex, page);
    }
  }

  private static byte[] expandPage(byte[] page) {
    return Arrays.copyOf(page, PAGE_BYTES);
  }

  private static byte[] trimPage(byte[] page) {
    int length = PAGE_BYTES;
    while (length > 0
        && Arrays.equals(page, length - SECTOR_BYTES, length, ZEROS, 0, SECTOR_BYTES)) {
      length -= SECTOR_BYTES;
    }
    return Arrays.copyOf(page, length);
  }
}
