package dev.ebb.log.replica;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.DiskFile;
import dev.ebb.cluster.metadata.Segment;
import dev.ebb.log.Entry;
import dev.ebb.log.LogPart;
import dev.ebb.log.replica.SegmentFormat.PartHeader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds and reads the entries of a segment file. Entries start at block boundaries, and only their
 * headers hold the file's salt, so a damaged entry hides no later one.
 *
 * <p>Calls block, and come from one thread at a time.
 */
final class SegmentIndex implements Closeable {
  /** A read stops once it has this many bytes. Larger responses delay the node's other traffic. */
  private static final int READ_BYTES = 512 << 10;

  /**
   * What a file of an earlier process holds.
   *
   * @param intactExtent the entries before the first torn or corrupt one
   * @param intactEndPosition the position after those
   * @param endPosition the position after the last entry that has an intact header
   * @param recoverableEndIndex the end if corrupt entries that every replica has acknowledged are
   *     replaced, or 0 if none is known to be acknowledged
   */
  record Scan(
      Segment.Extent intactExtent,
      long intactEndPosition,
      long endPosition,
      long recoverableEndIndex) {}

  /** An entry whose header is intact. */
  private record Location(long position, long endPosition, byte[] header) {
    long getIndex() {
      return SegmentFormat.decodeIndex(header);
    }
  }

  /** The file has no intact copy of a requested entry. */
  static final class UnreadableEntryException extends IOException {
    UnreadableEntryException(long index) {
      super("entry " + index + " is absent or corrupt");
    }
  }

  private final DiskFile file;
  private final long salt;
  private final NavigableMap<Long, Location> locations = new TreeMap<>();

  SegmentIndex(DiskFile file, long salt) {
    this.file = file;
    this.salt = salt;
  }

  /** Verifies the whole file. */
  Scan scan() throws IOException {
    long fileSize = file.getSize();
    long intactCount = 0;
    long intactEndIndex = 0;
    long intactEndPosition = SegmentFormat.FILE_HEADER_BYTES;
    long endPosition = intactEndPosition;
    long acknowledgedEndIndex = 0;
    for (Location entry = findNextEntry(endPosition, fileSize);
        entry != null;
        entry = findNextEntry(endPosition, fileSize)) {
      boolean isNext =
          entry.position() == intactEndPosition
              && (intactCount == 0 || entry.getIndex() == intactEndIndex);
      if (isNext && readEntry(entry, null) != null) {
        intactCount++;
        intactEndIndex = entry.getIndex() + 1;
        intactEndPosition = entry.endPosition();
      }
      endPosition = entry.endPosition();
      acknowledgedEndIndex =
          Math.max(acknowledgedEndIndex, SegmentFormat.decodeAcknowledgedEndIndex(entry.header()));
    }
    return new Scan(
        new Segment.Extent(intactEndIndex - intactCount, intactEndIndex),
        intactEndPosition,
        endPosition,
        acknowledgedEndIndex == 0 ? 0 : findIntactEnd(acknowledgedEndIndex));
  }

  /**
   * Returns the first entries of {@code extent} that lie before {@code limitPosition}, with the
   * parts of {@code tag} or, if null, all.
   */
  List<Entry> read(Segment.Extent extent, @Nullable Long tag, long limitPosition)
      throws IOException {
    var entries = new ArrayList<Entry>();
    long byteCount = 0;
    for (long index = extent.startIndex();
        index < extent.endIndex() && byteCount < READ_BYTES;
        index++) {
      Location location = findEntry(index, limitPosition);
      Entry entry = location == null ? null : readEntry(location, tag);
      if (entry == null) {
        break;
      }
      entries.add(entry);
      byteCount += SegmentFormat.ENTRY_PREFIX_BYTES + entry.countBytes();
    }
    if (entries.isEmpty()) {
      throw new UnreadableEntryException(extent.startIndex());
    }
    return entries;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private long findIntactEnd(long startIndex) throws IOException {
    long index = startIndex;
    Location entry = locations.get(index);
    while (entry != null && readEntry(entry, null) != null) {
      entry = locations.get(++index);
    }
    return index;
  }

  /** Searches a gap again at every call, because a copy may have repaired it. */
  private @Nullable Location findEntry(long index, long limitPosition) throws IOException {
    Map.Entry<Long, Location> known = locations.floorEntry(index);
    Location entry =
        known != null
            ? known.getValue()
            : findNextEntry(SegmentFormat.FILE_HEADER_BYTES, limitPosition);
    while (entry != null && entry.getIndex() < index) {
      entry = findNextEntry(entry.endPosition(), limitPosition);
    }
    return entry != null && entry.getIndex() == index ? entry : null;
  }

  private @Nullable Location findNextEntry(long startPosition, long limitPosition)
      throws IOException {
    for (long position = startPosition;
        position + DiskFile.ALIGNMENT <= limitPosition;
        position += DiskFile.ALIGNMENT) {
      Location entry = readHeader(position, limitPosition);
      if (entry != null) {
        locations.put(entry.getIndex(), entry);
        return entry;
      }
    }
    return null;
  }

  private @Nullable Location readHeader(long position, long limitPosition) throws IOException {
    byte[] prefix = readBytes(position, SegmentFormat.ENTRY_PREFIX_BYTES);
    int headerSize = SegmentFormat.decodeEntryHeaderSize(prefix, salt);
    if (headerSize < 0 || headerSize > limitPosition - position) {
      return null;
    }
    byte[] header = readBytes(position, headerSize);
    if (!SegmentFormat.isIntact(header)) {
      return null;
    }
    long entrySize = headerSize;
    for (PartHeader part : SegmentFormat.decodePartHeaders(header)) {
      entrySize += Integer.toUnsignedLong(part.length());
    }
    long endPosition = position + SegmentFormat.alignToBlock(entrySize);
    return endPosition <= limitPosition ? new Location(position, endPosition, header) : null;
  }

  /** Returns null if a requested part is corrupt. */
  private @Nullable Entry readEntry(Location location, @Nullable Long tag) throws IOException {
    var parts = new ArrayList<Entry.Part>();
    for (PartHeader part : SegmentFormat.decodePartHeaders(location.header())) {
      if (tag == null || LogPart.matchesTag(part.tag(), tag)) {
        byte[] payload = readBytes(location.position() + part.offset(), part.length());
        parts.add(new Entry.Part(part.tag(), part.checksum(), Bytes.wrap(payload)));
      }
    }
    var entry = new Entry(parts);
    return entry.isIntact() ? entry : null;
  }

  private byte[] readBytes(long position, int length) throws IOException {
    var bytes = new byte[length];
    file.read(ByteBuffer.wrap(bytes), position);
    return bytes;
  }
}
