package dev.ebb.state.format;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.io.DiskFile;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** Writes the blocks of one run, and builds its index. */
public final class RunWriter {
  private static final int BLOCK_BYTES = 4096;

  /** Bounds what a lookup copies and scans, for an index of under 0.2 bytes an entry. */
  private static final int BLOCK_ENTRY_COUNT = 64;

  private static final int BUFFER_BYTES = 256 << 10;

  /** Such entries get twice the filter bits, for about a tenth of the needless block reads. */
  private static final int LARGE_ENTRY_BYTES = 1024;

  private final DiskFile file;
  private final BloomFilter filter;
  private final Encoder buffer = new Encoder();
  private final LongArrayList blockHashes = new LongArrayList();
  private final LongArrayList lastHashes = new LongArrayList();
  private final LongArrayList lastDeadlines = new LongArrayList();
  private final IntArrayList blockEnds = new IntArrayList();
  private final CRC32C contentChecksum = new CRC32C();
  private int writtenBytes;
  private int blockOffset;
  private int entryCount;
  private long firstHash;
  private long lastHash;
  private long lastDeadline;

  /** The latest deadline of the entries whose keys start like the last one's, if any expires. */
  private long tableDeadline = Long.MAX_VALUE;

  /** The earliest such deadline of the tables before. */
  private long purgeTime = Long.MAX_VALUE;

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
    if ((buffer.getSize() - blockOffset >= BLOCK_BYTES || blockHashes.size() >= BLOCK_ENTRY_COUNT)
        && hash != lastHash) {
      finishBlock();
      if (buffer.getSize() >= BUFFER_BYTES) {
        writeBuffer();
      }
    }
    entry.copyEntry(buffer);
    blockHashes.add(hash);
    addTableDeadline(hash, deadline);
    lastHash = hash;
    lastDeadline = deadline;
    if (entryCount++ == 0) {
      firstHash = hash;
    }
  }

  public int getSizeBytes() {
    return writtenBytes + buffer.getSize();
  }

  public int getEntryCount() {
    return entryCount;
  }

  /** Writes the last block and the index of a non-empty run, and returns that index. */
  public Bytes finish() throws IOException {
    finishBlock();
    writeBuffer();
    Bytes index = encodeIndex();
    file.write(index.toByteBuffer(), writtenBytes);
    return index;
  }

  private Bytes encodeIndex() {
    boolean hasLargeEntries = writtenBytes / entryCount >= LARGE_ENTRY_BYTES;
    long[] words = filter.shrink(hasLargeEntries ? 2L * entryCount : entryCount).words();
    long[] deadlines = sampleDeadlines();
    int blockCount = blockEnds.size();
    int blockEndsOffset =
        RunIndex.HEADER_BYTES + (blockCount + words.length + 1 + deadlines.length) * Long.BYTES;
    var index =
        ByteBuffer.allocate(blockEndsOffset + blockCount * Integer.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN);
    index.putInt(RunIndex.VERSION).putInt(entryCount).putInt((int) contentChecksum.getValue());
    index.putInt(blockCount).putInt(words.length);
    index
        .asLongBuffer()
        .put(lastHashes.elements(), 0, blockCount)
        .put(words)
        .put(firstHash)
        .put(deadlines);
    index.position(blockEndsOffset).asIntBuffer().put(blockEnds.elements(), 0, blockCount);
    return Bytes.wrap(index.array());
  }

  private void addTableDeadline(long hash, long deadline) {
    if ((hash ^ lastHash) >>> (Long.SIZE - Byte.SIZE) != 0) {
      purgeTime = Math.min(purgeTime, tableDeadline);
      tableDeadline = Long.MAX_VALUE;
    }
    if (deadline != Long.MAX_VALUE) {
      tableDeadline =
          tableDeadline == Long.MAX_VALUE ? deadline : Math.max(tableDeadline, deadline);
    }
  }

  /** Returns no deadlines if no entry ever expires. See {@link RunIndex#getPurgeTime}. */
  private long[] sampleDeadlines() {
    long[] deadlines = new long[RunIndex.SAMPLE_COUNT];
    int block = 0;
    for (int sample = 0; sample < deadlines.length; sample++) {
      while (blockEnds.getInt(block) <= RunIndex.getSamplePosition(sample, writtenBytes)) {
        block++;
      }
      deadlines[sample] = lastDeadlines.getLong(block);
    }
    deadlines[RunIndex.SAMPLE_COUNT - 1] = Math.min(purgeTime, tableDeadline);
    return Arrays.stream(deadlines).allMatch(deadline -> deadline == Long.MAX_VALUE)
        ? new long[0]
        : deadlines;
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
    // In a loop of their own, the filter's cache misses overlap.
    for (int index = 0; index < blockHashes.size(); index++) {
      filter.add(KeyHash.mix(blockHashes.getLong(index)));
    }
    blockHashes.clear();
  }

  private void writeBuffer() throws IOException {
    file.write(buffer.asBytes().toByteBuffer(), writtenBytes);
    writtenBytes += buffer.getSize();
    buffer.clear();
    blockOffset = 0;
  }
}
