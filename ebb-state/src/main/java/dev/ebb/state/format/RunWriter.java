package dev.ebb.state.format;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.io.DiskFile;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.zip.CRC32C;

/** Writes the blocks of one run, and builds its index. */
public final class RunWriter {
  private static final int BLOCK_BYTES = 4096;
  private static final int BUFFER_BYTES = 256 << 10;

  /** Such entries get twice the filter bits, for about a tenth of the needless block reads. */
  private static final int LARGE_ENTRY_BYTES = 1024;

  private final DiskFile file;
  private final BloomFilter filter;
  private final Encoder buffer = new Encoder();
  private final LongArrayList lastHashes = new LongArrayList();
  private final LongArrayList lastDeadlines = new LongArrayList();
  private final IntArrayList blockEnds = new IntArrayList();
  private final CRC32C contentChecksum = new CRC32C();
  private int writtenBytes;
  private int blockOffset;
  private int entryCount;
  private long lastHash;
  private long lastDeadline;

  public RunWriter(DiskFile file, long maxEntryCount) {
    this.file = file;
    filter = BloomFilter.create(2 * maxEntryCount);
  }

  /** Appends an entry without a deadline. */
  public void add(long hash, EntryCursor entry) throws IOException {
    add(hash, entry, Long.MAX_VALUE);
  }

  /** Appends {@code entry}. Entries with equal hashes share a block, so a lookup reads one. */
  public void add(long hash, EntryCursor entry, long deadline) throws IOException {
    if (buffer.getSize() - blockOffset >= BLOCK_BYTES && hash != lastHash) {
      finishBlock();
      if (buffer.getSize() >= BUFFER_BYTES) {
        writeBuffer();
      }
    }
    entry.copyEntry(buffer);
    filter.add(KeyHash.mix(hash));
    lastHash = hash;
    lastDeadline = deadline;
    entryCount++;
  }

  public int getSizeBytes() {
    return writtenBytes + buffer.getSize();
  }

  /** Writes the last block of a non-empty run. The caller appends the returned index. */
  public RunIndex finish() throws IOException {
    finishBlock();
    writeBuffer();
    return new RunIndex(
            RunIndex.VERSION,
            entryCount,
            (int) contentChecksum.getValue(),
            lastHashes.toLongArray(),
            blockEnds.toIntArray(),
            filter.shrink(
                writtenBytes / entryCount >= LARGE_ENTRY_BYTES ? 2L * entryCount : entryCount),
            new long[0])
        .withDeadlines(lastDeadlines);
  }

  private void finishBlock() {
    int end = buffer.getSize();
    buffer.writeInt(
        RunIndex.computeChecksum(new Bytes(buffer.getArray(), blockOffset, end - blockOffset)));
    contentChecksum.update(buffer.getArray(), end, RunIndex.CHECKSUM_BYTES);
    lastHashes.add(lastHash);
    lastDeadlines.add(lastDeadline);
    blockEnds.add(getSizeBytes());
    blockOffset = buffer.getSize();
  }

  private void writeBuffer() throws IOException {
    file.write(buffer.asBytes().toByteBuffer(), writtenBytes);
    writtenBytes += buffer.getSize();
    buffer.clear();
    blockOffset = 0;
  }
}
