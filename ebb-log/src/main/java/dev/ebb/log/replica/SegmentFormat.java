package dev.ebb.log.replica;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.DiskFile;
import dev.ebb.log.Entry;
import dev.ebb.log.SegmentId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The layout of a segment file, which docs/internals/log.md describes. Numbers are big-endian. */
final class SegmentFormat {
  /** The file header fills the first block, and the first entry follows it. */
  static final int FILE_HEADER_BYTES = DiskFile.ALIGNMENT;

  /** The checksum, the part count, the salt, the acknowledged end and the index. */
  static final int ENTRY_PREFIX_BYTES = 32;

  private static final int MAGIC = 0x4562624C; // "EbbL"
  private static final int VERSION = 2;

  /**
   * The identity of a file's present content.
   *
   * @param salt random, and repeated in each entry, so that a recycled file's old entries are
   *     invalid
   * @param isCopy whether a copy created the file, and not the segment's writer
   */
  record FileHeader(SegmentId segment, long salt, boolean isCopy) {}

  /** Describes a stored part, whose payload starts {@code offset} bytes after the entry's start. */
  record PartHeader(long tag, int offset, int length, int checksum) {}

  private SegmentFormat() {}

  static long alignToBlock(long byteCount) {
    return Math.ceilDiv(byteCount, DiskFile.ALIGNMENT) * DiskFile.ALIGNMENT;
  }

  static byte[] encodeFileHeader(FileHeader header) {
    Incarnation writer = header.segment().writer();
    ByteBuffer buffer = ByteBuffer.allocate(FILE_HEADER_BYTES);
    buffer.position(Integer.BYTES);
    buffer.putInt(MAGIC).putInt(VERSION).putInt(writer.node().value()).putLong(writer.token());
    buffer.putLong(header.segment().number()).putLong(header.salt());
    buffer.put((byte) (header.isCopy() ? 1 : 0));
    return addChecksum(buffer.array());
  }

  /** Returns null if the header is torn or corrupt. */
  static @Nullable FileHeader decodeFileHeader(byte[] bytes, String fileName) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    if (buffer.getInt() != computeChecksum(bytes) || buffer.getInt() != MAGIC) {
      return null;
    }
    int version = buffer.getInt();
    if (version != VERSION) {
      throw new IOException(
          "log file " + fileName + " has format version " + version + ", expected " + VERSION);
    }
    var writer = new Incarnation(new NodeId(buffer.getInt()), buffer.getLong());
    return new FileHeader(
        new SegmentId(writer, buffer.getLong()), buffer.getLong(), buffer.get() != 0);
  }

  /** Stores {@code acknowledgedEndIndex}, which tells a corrupt earlier entry from a torn one. */
  static byte[] encodeEntryHeader(Entry entry, long salt, long acknowledgedEndIndex, long index) {
    int partCount = entry.parts().size();
    ByteBuffer buffer =
        ByteBuffer.allocate(ENTRY_PREFIX_BYTES + partCount * Entry.PART_HEADER_BYTES);
    buffer.position(Integer.BYTES).putInt(partCount).putLong(salt);
    buffer.putLong(acknowledgedEndIndex).putLong(index);
    for (Entry.Part part : entry.parts()) {
      buffer.putLong(part.tag()).putInt(part.payload().length()).putInt(part.checksum());
    }
    return addChecksum(buffer.array());
  }

  /** Returns the size of the header that starts with {@code prefix}, or -1 if there is none. */
  static int decodeEntryHeaderSize(byte[] prefix, long salt) {
    ByteBuffer buffer = ByteBuffer.wrap(prefix).position(Integer.BYTES);
    int partCount = buffer.getInt();
    boolean isPlausible =
        buffer.getLong() == salt
            && partCount >= 0
            && partCount <= Entry.MAX_BYTES / Entry.PART_HEADER_BYTES;
    return isPlausible ? ENTRY_PREFIX_BYTES + partCount * Entry.PART_HEADER_BYTES : -1;
  }

  static boolean isIntact(byte[] entryHeader) {
    return ByteBuffer.wrap(entryHeader).getInt() == computeChecksum(entryHeader);
  }

  static long decodeAcknowledgedEndIndex(byte[] entryHeader) {
    return ByteBuffer.wrap(entryHeader).getLong(ENTRY_PREFIX_BYTES - 2 * Long.BYTES);
  }

  static long decodeIndex(byte[] entryHeader) {
    return ByteBuffer.wrap(entryHeader).getLong(ENTRY_PREFIX_BYTES - Long.BYTES);
  }

  static List<PartHeader> decodePartHeaders(byte[] entryHeader) {
    ByteBuffer buffer = ByteBuffer.wrap(entryHeader).position(ENTRY_PREFIX_BYTES);
    var parts = new ArrayList<PartHeader>();
    int offset = entryHeader.length;
    while (buffer.hasRemaining()) {
      var part = new PartHeader(buffer.getLong(), offset, buffer.getInt(), buffer.getInt());
      parts.add(part);
      offset += part.length();
    }
    return parts;
  }

  private static byte[] addChecksum(byte[] header) {
    ByteBuffer.wrap(header).putInt(computeChecksum(header));
    return header;
  }

  /** Covers all of {@code header} except its first field, which stores the result. */
  private static int computeChecksum(byte[] header) {
    return Entry.computeChecksum(new Bytes(header, Integer.BYTES, header.length - Integer.BYTES));
  }
}
