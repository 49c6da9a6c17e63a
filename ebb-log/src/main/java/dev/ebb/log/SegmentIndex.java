package dev.ebb.log;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.DiskFile;
import dev.ebb.cluster.metadata.Segment;
import dev.ebb.log.SegmentFormat.PartHeader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds and reads the entries of a segment file. It verifies each entry once, in a sequential scan
 * that stops at the first invalid one. A later read touches only the parts that it returns.
 *
 * <p>Calls block, and come from one thread at a time.
 */
final class SegmentIndex implements Closeable {
  /** A read stops once it has this many bytes. */
  private static final int READ_BYTES = 2 << 20;

  private record Location(long position, byte[] header) {}

  private final DiskFile file;
  private final long salt;
  private final List<Location> locations = new ArrayList<>();
  private long startIndex;
  private long endPosition = SegmentFormat.FILE_HEADER_BYTES;

  SegmentIndex(DiskFile file, long salt) {
    this.file = file;
    this.salt = salt;
  }

  /** Returns the entries that were found so far. */
  Segment.Extent getExtent() {
    return new Segment.Extent(startIndex, startIndex + locations.size());
  }

  /** Returns the position after the entries that were found so far. */
  long getEndPosition() {
    return endPosition;
  }

  /** Finds the valid entries below {@code endIndex} that lie before {@code limitPosition}. */
  void scan(long endIndex, long limitPosition) throws IOException {
    boolean isValid = true;
    while (isValid && getExtent().endIndex() < endIndex) {
      isValid = scanEntry(limitPosition);
    }
  }

  /**
   * Returns the first entries of {@code extent}, with the parts of {@code tag} or, if null, all.
   */
  List<Entry> read(Segment.Extent extent, @Nullable Long tag, long limitPosition)
      throws IOException {
    var entries = new ArrayList<Entry>();
    long byteCount = 0;
    for (long index = extent.startIndex();
        index < extent.endIndex() && byteCount < READ_BYTES;
        index++) {
      scan(index + 1, limitPosition);
      Entry entry = getExtent().contains(index) ? readEntry(index, tag) : null;
      if (entry == null) {
        break;
      }
      entries.add(entry);
      byteCount += SegmentFormat.ENTRY_PREFIX_BYTES + entry.countBytes();
    }
    if (entries.isEmpty()) {
      throw new IOException("entry " + extent.startIndex() + " is corrupt");
    }
    return entries;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private boolean scanEntry(long limitPosition) throws IOException {
    long remainingBytes = limitPosition - endPosition;
    if (remainingBytes < SegmentFormat.ENTRY_PREFIX_BYTES) {
      return false;
    }
    byte[] prefix = readBytes(endPosition, SegmentFormat.ENTRY_PREFIX_BYTES);
    int headerSize = SegmentFormat.decodeEntryHeaderSize(prefix, salt);
    if (headerSize < 0 || headerSize > remainingBytes) {
      return false;
    }
    byte[] header = readBytes(endPosition, headerSize);
    long index = SegmentFormat.decodeIndex(header);
    if (!SegmentFormat.isIntact(header)
        || (!locations.isEmpty() && index != getExtent().endIndex())) {
      return false;
    }
    long entrySize = headerSize;
    for (PartHeader part : SegmentFormat.decodePartHeaders(header)) {
      entrySize += part.length();
      if (entrySize > remainingBytes || !readPart(endPosition, part).isIntact()) {
        return false;
      }
    }
    startIndex = index - locations.size();
    locations.add(new Location(endPosition, header));
    endPosition += SegmentFormat.alignToBlock(entrySize);
    return true;
  }

  /** Returns null if the entry has become corrupt since it was scanned. */
  private @Nullable Entry readEntry(long index, @Nullable Long tag) throws IOException {
    Location location = locations.get(Math.toIntExact(index - startIndex));
    var parts = new ArrayList<Entry.Part>();
    for (PartHeader part : SegmentFormat.decodePartHeaders(location.header())) {
      if (tag == null || part.tag() == tag) {
        parts.add(readPart(location.position(), part));
      }
    }
    var entry = new Entry(parts);
    return entry.isIntact() ? entry : null;
  }

  private Entry.Part readPart(long entryPosition, PartHeader part) throws IOException {
    byte[] payload = readBytes(entryPosition + part.offset(), part.length());
    return new Entry.Part(part.tag(), part.checksum(), Bytes.wrap(payload));
  }

  private byte[] readBytes(long position, int length) throws IOException {
    var bytes = new byte[length];
    file.read(ByteBuffer.wrap(bytes), position);
    return bytes;
  }
}
