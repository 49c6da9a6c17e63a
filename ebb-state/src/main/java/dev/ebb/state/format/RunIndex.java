package dev.ebb.state.format;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DecodingException;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** The immutable index and filter of a run. A block is entries followed by their CRC32C. */
public final class RunIndex {
  public static final int CHECKSUM_BYTES = Integer.BYTES;

  public static final int NO_BLOCK = -1;

  /** The number of evenly spaced blocks whose last entries stand for the run's content. */
  public static final int SAMPLE_COUNT = 64;

  static final int VERSION = 2;

  /** Like {@link #VERSION}, with the deadlines of the samples after the filter. */
  private static final int EXPIRING_VERSION = 3;

  /** Sorted and filtered by a plain hash of the whole key. */
  private static final int LEGACY_VERSION = 1;

  private static final int HEADER_BYTES = 5 * Integer.BYTES;

  private final int version;
  private final int entryCount;
  private final int contentChecksum;
  private final long[] lastHashes;
  private final int[] blockEnds;
  private final BloomFilter filter;
  private final long[] sampleDeadlines;

  RunIndex(
      int version,
      int entryCount,
      int contentChecksum,
      long[] lastHashes,
      int[] blockEnds,
      BloomFilter filter,
      long[] sampleDeadlines) {
    this.version = version;
    this.entryCount = entryCount;
    this.contentChecksum = contentChecksum;
    this.lastHashes = lastHashes;
    this.blockEnds = blockEnds;
    this.filter = filter;
    this.sampleDeadlines = sampleDeadlines;
  }

  /** Reads what {@link #encode} wrote. */
  public static RunIndex decode(Bytes bytes) {
    if (bytes.length() < HEADER_BYTES) {
      throw new DecodingException("run index has only " + bytes.length() + " bytes");
    }
    ByteBuffer buffer = bytes.toByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
    int version = buffer.getInt();
    if (version < LEGACY_VERSION || version > EXPIRING_VERSION) {
      throw new DecodingException(
          "run format version is " + version + ", expected at most " + EXPIRING_VERSION);
    }
    int entryCount = buffer.getInt();
    int contentChecksum = buffer.getInt();
    int blockCount = buffer.getInt();
    int wordCount = buffer.getInt();
    long[] sampleDeadlines = new long[version == EXPIRING_VERSION ? SAMPLE_COUNT : 0];
    if (blockCount < 1
        || wordCount < 1
        || (long) blockCount * (Long.BYTES + Integer.BYTES)
                + ((long) wordCount + sampleDeadlines.length) * Long.BYTES
            != buffer.remaining()) {
      throw new DecodingException(
          "run index of %d bytes declares %d blocks and %d filter words"
              .formatted(bytes.length(), blockCount, wordCount));
    }
    long[] lastHashes = new long[blockCount];
    long[] filterWords = new long[wordCount];
    int[] blockEnds = new int[lastHashes.length];
    buffer.asLongBuffer().get(lastHashes).get(filterWords).get(sampleDeadlines);
    buffer.position(buffer.limit() - blockEnds.length * Integer.BYTES).asIntBuffer().get(blockEnds);
    long previousEnd = 0;
    for (int blockEnd : blockEnds) {
      if (blockEnd - previousEnd <= CHECKSUM_BYTES) {
        throw new DecodingException("run block at " + previousEnd + " ends at " + blockEnd);
      }
      previousEnd = blockEnd;
    }
    return new RunIndex(
        version,
        entryCount,
        contentChecksum,
        lastHashes,
        blockEnds,
        new BloomFilter(filterWords),
        sampleDeadlines);
  }

  public Bytes encode() {
    int blockEndsOffset =
        HEADER_BYTES
            + (lastHashes.length + filter.words().length + sampleDeadlines.length) * Long.BYTES;
    var buffer =
        ByteBuffer.allocate(blockEndsOffset + blockEnds.length * Integer.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN);
    buffer.putInt(version).putInt(entryCount).putInt(contentChecksum);
    buffer.putInt(lastHashes.length).putInt(filter.words().length);
    buffer.asLongBuffer().put(lastHashes).put(filter.words()).put(sampleDeadlines);
    buffer.position(blockEndsOffset).asIntBuffer().put(blockEnds);
    return Bytes.wrap(buffer.array());
  }

  public static int computeChecksum(Bytes bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes.array(), bytes.offset(), bytes.length());
    return (int) checksum.getValue();
  }

  /** Returns whether the run is not in {@link KeyOrder}, and so cannot be merged as it is. */
  public boolean isLegacy() {
    return version == LEGACY_VERSION;
  }

  /** Returns the hash by which a {@linkplain #isLegacy legacy} run is sorted. */
  public static long computeLegacyHash(Bytes key) {
    return KeyHash.compute(key.array(), key.offset(), key.length(), KeyHash.RUN_SEED);
  }

  /** Returns false only if no key of the run has the {@link KeyOrder} {@code hash}. */
  public boolean mayContain(long hash) {
    return isLegacy() || filter.mayContain(KeyHash.mix(hash));
  }

  /**
   * Returns the only block that can hold {@code key}, or {@link #NO_BLOCK}.
   *
   * @param hash the key's hash in {@link KeyOrder}
   */
  public int findBlock(Bytes key, long hash) {
    long sortHash = isLegacy() ? computeLegacyHash(key) : hash;
    if (!filter.mayContain(isLegacy() ? sortHash : KeyHash.mix(hash))
        || sortHash > lastHashes[lastHashes.length - 1]) {
      return NO_BLOCK;
    }
    return countBlocksBefore(sortHash);
  }

  /** Returns the number of blocks whose hashes are all below {@code sortHash}. */
  public int countBlocksBefore(long sortHash) {
    int index = Arrays.binarySearch(lastHashes, sortHash);
    return index >= 0 ? index : -index - 1;
  }

  /** Returns the block that covers {@code position}, or the block count beyond the last one. */
  public int findBlockAt(int position) {
    int index = Arrays.binarySearch(blockEnds, position);
    return index >= 0 ? index + 1 : -index - 1;
  }

  /** Returns the end of the longest non-empty range from {@code firstBlock} within the limit. */
  public int findEndBlock(int firstBlock, int maxBytes) {
    return Math.max(firstBlock + 1, findBlockAt(getPosition(firstBlock) + maxBytes));
  }

  /** Returns whether {@code blocks} is an intact copy of the blocks in the half-open range. */
  public boolean verifyBlocks(int firstBlock, int endBlock, Bytes blocks) {
    if (blocks.length() != getPosition(endBlock) - getPosition(firstBlock)) {
      return false;
    }
    int offset = blocks.offset();
    for (int block = firstBlock; block < endBlock; block++) {
      int length = getBlockBytes(block) - CHECKSUM_BYTES;
      int expected = (int) KeyHash.readWord(blocks.array(), offset + length, CHECKSUM_BYTES);
      if (computeChecksum(new Bytes(blocks.array(), offset, length)) != expected) {
        return false;
      }
      offset += getBlockBytes(block);
    }
    return true;
  }

  /** Returns where {@code block} starts. For the block count, that is where the index starts. */
  public int getPosition(int block) {
    return block == 0 ? 0 : blockEnds[block - 1];
  }

  public int getBlockBytes(int block) {
    return blockEnds[block] - getPosition(block);
  }

  /** Returns the total length of the blocks. */
  public int getDataBytes() {
    return getPosition(getBlockCount());
  }

  /** Returns the block of a sample. Each byte of the run is equally likely to be in it. */
  public int getSampleBlock(int sample) {
    return findBlockAt((int) ((long) getDataBytes() * sample / SAMPLE_COUNT));
  }

  public boolean hasDeadlines() {
    return sampleDeadlines.length > 0;
  }

  public boolean isSampleExpired(int sample, long time) {
    return hasDeadlines() && sampleDeadlines[sample] <= time;
  }

  /** Adds the samples of {@code deadlinesByBlock}, unless none of them ever expires. */
  RunIndex withDeadlines(LongList deadlinesByBlock) {
    long[] deadlines = new long[SAMPLE_COUNT];
    Arrays.setAll(deadlines, sample -> deadlinesByBlock.getLong(getSampleBlock(sample)));
    return Arrays.stream(deadlines).allMatch(deadline -> deadline == Long.MAX_VALUE)
        ? this
        : new RunIndex(
            EXPIRING_VERSION,
            entryCount,
            contentChecksum,
            lastHashes,
            blockEnds,
            filter,
            deadlines);
  }

  public long getLastHash(int block) {
    return lastHashes[block];
  }

  public int getBlockCount() {
    return blockEnds.length;
  }

  public int getEntryCount() {
    return entryCount;
  }
}
