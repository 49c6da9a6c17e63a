package dev.ebb.log.replica;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.Disk;
import dev.ebb.cluster.io.DiskFile;
import dev.ebb.log.AppendMessage;
import dev.ebb.log.Entry;
import dev.ebb.log.replica.SegmentFormat.FileHeader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The segment files of one disk. Files are recycled, because a sync that extends a file must also
 * commit the file system's journal. Calls block, and any thread may make them.
 */
public final class SegmentStore {
  /** Writes stop here, so that checkpoints, which let the log be truncated, still find space. */
  public static final long RESERVED_BYTES = 256 << 20;

  private static final long MAX_FREE_BYTES = 768 << 20;
  private static final int MAX_FREE_FILES = 32;
  private static final String SEGMENT_PREFIX = "segment-";
  private static final String PROBE_FILE = "probe";

  /** An open segment file. */
  record SegmentFile(String name, FileHeader header, DiskFile content, SegmentWitness witness) {}

  private record FreeFile(String name, long size) {}

  @FunctionalInterface
  private interface Content {
    void writeTo(BlockWriter writer) throws IOException;
  }

  private final Disk disk;
  private final @Nullable Disk memory;
  private final Queue<ByteBuffer> idleBuffers = new ConcurrentLinkedQueue<>();
  private final Queue<FreeFile> freeFiles = new ArrayDeque<>();

  SegmentStore(Disk disk, @Nullable Disk memory) {
    this.disk = disk;
    this.memory = memory;
  }

  /** Opens the files that an earlier process left, and deletes those without a valid header. */
  List<SegmentFile> loadFiles() throws IOException {
    var files = new ArrayList<SegmentFile>();
    for (String name : disk.listFiles()) {
      if (name.startsWith(SEGMENT_PREFIX)) {
        FileHeader header = readHeader(name);
        if (header == null) {
          disk.delete(name);
        } else {
          files.add(
              new SegmentFile(
                  name, header, disk.openDirect(name), new SegmentWitness(memory, header.salt())));
        }
      }
    }
    if (memory != null) {
      SegmentWitness.retainWitnesses(
          memory, files.stream().map(file -> file.header().salt()).toList());
    }
    return files;
  }

  /** Durably stores an empty segment. */
  SegmentFile createFile(FileHeader header) throws IOException {
    checkSpace(SegmentFormat.FILE_HEADER_BYTES);
    FreeFile recycled = takeFreeFile();
    String name =
        recycled != null
            ? recycled.name()
            : SEGMENT_PREFIX + HexFormat.of().toHexDigits(header.salt());
    DiskFile content = disk.openDirect(name);
    try {
      boolean isNewFile = content.getSize() == 0; // Also if a free file was deleted externally.
      writeHeader(content, header);
      if (isNewFile) {
        disk.syncDirectory();
      }
    } catch (IOException e) {
      content.close();
      disk.delete(name);
      disk.syncDirectory();
      throw e;
    }
    return new SegmentFile(name, header, content, new SegmentWitness(memory, header.salt()));
  }

  /** Durably writes {@code entries} at {@code position}, and returns the position after them. */
  long writeEntries(
      SegmentFile file,
      long position,
      long firstIndex,
      long acknowledgedEndIndex,
      List<Entry> entries)
      throws IOException {
    long endPosition = position;
    for (Entry entry : entries) {
      if (!entry.isIntact()) {
        throw new IOException("an entry for " + file.header().segment() + " arrived corrupt");
      }
      endPosition +=
          SegmentFormat.alignToBlock(SegmentFormat.ENTRY_PREFIX_BYTES + entry.countBytes());
    }
    long growthBytes = endPosition - file.content().getSize();
    if (growthBytes > 0) {
      checkSpace(growthBytes);
    }
    long syncedPosition =
        write(
            file.content(),
            position,
            writer -> {
              long index = firstIndex;
              for (Entry entry : entries) {
                writer.write(
                    Bytes.wrap(
                        SegmentFormat.encodeEntryHeader(
                            entry, file.header().salt(), acknowledgedEndIndex, index++)));
                for (Entry.Part part : entry.parts()) {
                  writer.write(part.payload());
                }
                writer.padToBlock();
              }
            });
    file.witness().recordEndPosition(syncedPosition);
    return syncedPosition;
  }

  /** Writes the header again if it has become corrupt, as the next start would delete the file. */
  void repairHeader(SegmentFile file) throws IOException {
    if (!file.header().equals(readHeader(file.name()))) {
      writeHeader(file.content(), file.header());
      if (!file.header().equals(readHeader(file.name()))) {
        throw new NoSuchFileException(file.name());
      }
    }
  }

  /** Opens {@code file} through the page cache, which all readers of a segment then share. */
  DiskFile openForReading(SegmentFile file) throws IOException {
    return disk.open(file.name());
  }

  /** Closes {@code file}, and recycles or deletes it. */
  void releaseFile(SegmentFile file) throws IOException {
    var freeFile = new FreeFile(file.name(), file.content().getSize());
    file.witness().delete();
    file.content().close();
    if (!offerFreeFile(freeFile)) {
      disk.delete(file.name());
    }
  }

  /** Throws unless the disk has space for a segment and completes a durable write. */
  void checkWritable() throws IOException {
    checkSpace(AppendMessage.MAX_SEGMENT_BYTES);
    try (DiskFile probe = disk.openDirect(PROBE_FILE)) {
      write(probe, 0, writer -> writer.write(Bytes.wrap(new byte[DiskFile.ALIGNMENT])));
    }
  }

  private @Nullable FileHeader readHeader(String name) throws IOException {
    try (DiskFile file = disk.open(name)) {
      var bytes = new byte[SegmentFormat.FILE_HEADER_BYTES];
      if (file.getSize() < bytes.length) {
        return null;
      }
      file.read(ByteBuffer.wrap(bytes), 0);
      return SegmentFormat.decodeFileHeader(bytes, name);
    }
  }

  private void writeHeader(DiskFile file, FileHeader header) throws IOException {
    write(file, 0, writer -> writer.write(Bytes.wrap(SegmentFormat.encodeFileHeader(header))));
  }

  private long write(DiskFile file, long position, Content content) throws IOException {
    ByteBuffer buffer =
        Objects.requireNonNullElseGet(idleBuffers.poll(), BlockWriter::allocateBuffer);
    try {
      var writer = new BlockWriter(file, buffer, position);
      content.writeTo(writer);
      return writer.sync();
    } finally {
      idleBuffers.add(buffer);
    }
  }

  private void checkSpace(long byteCount) throws IOException {
    while (disk.getUsableBytes() - byteCount < RESERVED_BYTES) {
      FreeFile file = takeFreeFile();
      if (file == null) {
        throw new IOException(
            "writing %d bytes would leave under %d usable bytes on the log's disk"
                .formatted(byteCount, RESERVED_BYTES));
      }
      disk.delete(file.name());
    }
  }

  private synchronized @Nullable FreeFile takeFreeFile() {
    return freeFiles.poll();
  }

  private synchronized boolean offerFreeFile(FreeFile file) {
    long freeBytes = freeFiles.stream().mapToLong(FreeFile::size).sum();
    return freeFiles.size() < MAX_FREE_FILES
        && freeBytes + file.size() <= MAX_FREE_BYTES
        && freeFiles.add(file);
  }
}
