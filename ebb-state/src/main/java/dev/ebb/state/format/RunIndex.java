package dev.ebb.state.format;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DecodingException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The top level of a run's index: what stays in memory while the run is open. It locates and
 * verifies the run's {@linkplain IndexPage pages} and its {@linkplain BloomFilter filter}.
 */
public final class RunIndex {
  public static final int CHECKSUM_BYTES = Integer.BYTES;

  /** The number of evenly spaced blocks whose last entries stand for the run's content. */
  public static final int SAMPLE_COUNT = 64;

  static final int VERSION = 3;
  static final int HEADER_BYTES = 5 * Integer.BYTES;

  /** Sorted and filtered by a plain hash of the whole key. */
  private static final int LEGACY_VERSION = 1;

  private final int version;
  private final int entryCount;
  private final int blockCount;
  private final int filterBytes;
  private final int blocksPerPage;
  private final int blockEndsOffset;
  private final int dataBytes;
  private final int filterChecksum;
  private final long firstHash;
  private final long[] sampleHashes = new long[SAMPLE_COUNT];
  private final long[] sampleDeadlines;
  private final long[] lastHashesByPage;
  private final PageSummary[] pages;

  private record PageSummary(int startPosition, int hashesChecksum, int endsChecksum) {}

  /** Summarizes the stored index {@code encoded}. It keeps no reference to that. */
  public RunIndex(Bytes encoded, int blocksPerPage) {
    if (encoded.length() < HEADER_BYTES) {
      throw new DecodingException("run index has only " + encoded.length() + " bytes");
    }
    ByteBuffer buffer = encoded.toByteBuffer().slice().order(ByteOrder.LITTLE_ENDIAN);
    version = buffer.getInt();
    if (version < LEGACY_VERSION || version > VERSION) {
      throw new DecodingException(
          "run format version is " + version + ", expected at most " + VERSION);
    }
    entryCount = buffer.getInt();
    buffer.getInt(); // The content checksum only makes the index's own checksum identify the run.
    blockCount = buffer.getInt();
    int wordCount = buffer.getInt();
    long extraBytes =
        buffer.remaining()
            - (long) blockCount * IndexPage.BYTES_PER_BLOCK
            - (long) wordCount * Long.BYTES;
    boolean hasDeadlines = extraBytes > Long.BYTES;
    int extraWordCount = version < VERSION ? 0 : 1 + (hasDeadlines ? SAMPLE_COUNT : 0);
    if (blockCount < 1 || wordCount < 1 || extraBytes != (long) extraWordCount * Long.BYTES) {
      throw new DecodingException(
          "run index of %d bytes declares %d blocks and %d filter words"
              .formatted(encoded.length(), blockCount, wordCount));
    }
    this.blocksPerPage = Math.min(blocksPerPage, blockCount);
    filterBytes = wordCount * Long.BYTES;
    filterChecksum = computeChecksum(slice(encoded, getFilterOffset(), filterBytes));
    buffer.position(getFilterOffset() + filterBytes);
    firstHash = version < VERSION ? Long.MIN_VALUE : buffer.getLong();
    sampleDeadlines = new long[hasDeadlines ? SAMPLE_COUNT : 0];
    buffer.asLongBuffer().get(sampleDeadlines);
    blockEndsOffset = encoded.length() - blockCount * Integer.BYTES;
    dataBytes = verifyBlockEnds(buffer.position(blockEndsOffset));
    pages = new PageSummary[Math.ceilDiv(blockCount, blocksPerPage)];
    lastHashesByPage = new long[pages.length];
    summarizePages(encoded);
  }

  public static int computeChecksum(Bytes bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes.array(), bytes.offset(), bytes.length());
    return (int) checksum.getValue();
  }

  /** Returns the hash by which a {@linkplain #isLegacy legacy} run is sorted. */
  public static long computeLegacyHash(Bytes key) {
    return KeyHash.compute(key.array(), key.offset(), key.length(), KeyHash.RUN_SEED);
  }

  /** Returns whether the run is not in {@link KeyOrder}, and so cannot be merged as it is. */
  public boolean isLegacy() {
    return version == LEGACY_VERSION;
  }

  /** Returns the hash that orders {@code key} in this run, given its {@link KeyOrder} hash. */
  public long getSortHash(Bytes key, long hash) {
    return isLegacy() ? computeLegacyHash(key) : hash;
  }

  /** Returns the value that the filter holds for an entry with {@code sortHash}. */
  public long getFilterHash(long sortHash) {
    return isLegacy() ? sortHash : KeyHash.mix(sortHash);
  }

  /** Returns a lower bound of the sort hashes, which is exact since version 3. */
  public long getFirstHash() {
    return firstHash;
  }

  public long getLastHash() {
    return lastHashesByPage[pages.length - 1];
  }

  public boolean isInRange(long sortHash) {
    return sortHash >= firstHash && sortHash <= getLastHash();
  }

  public int getPageCount() {
    return pages.length;
  }

  /** Returns the first page whose last hash is at least {@code sortHash}, or the page count. */
  public int findPage(long sortHash) {
    int index = Arrays.binarySearch(lastHashesByPage, sortHash);
    return index >= 0 ? index : -index - 1;
  }

  public int getPageOfBlock(int block) {
    return block / blocksPerPage;
  }

  /** Returns about where {@code block} starts, without its page. It may be the block count. */
  public int estimatePosition(int block) {
    if (block == blockCount) {
      return dataBytes;
    }
    int page = getPageOfBlock(block);
    long start = pages[page].startPosition;
    long end = page + 1 < pages.length ? pages[page + 1].startPosition : dataBytes;
    return (int) (start + (end - start) * (block % blocksPerPage) / countBlocks(page));
  }

  /** Returns the first of the two ranges that store {@code page}. */
  public RunRange getHashesRange(int page) {
    return createRange(
        getHashesOffset(page), countBlocks(page) * Long.BYTES, pages[page].hashesChecksum);
  }

  /** Returns the second of the two ranges that store {@code page}. */
  public RunRange getEndsRange(int page) {
    return createRange(
        getEndsOffset(page), countBlocks(page) * Integer.BYTES, pages[page].endsChecksum);
  }

  public RunRange getFilterRange() {
    return createRange(getFilterOffset(), filterBytes, filterChecksum);
  }

  /** Decodes {@code page} from the verified content of its two ranges. */
  public IndexPage decodePage(int page, Bytes hashes, Bytes ends) {
    return new IndexPage(page * blocksPerPage, pages[page].startPosition, hashes, ends);
  }

  public IndexPage readPage(int page, RunRange.Reader reader) throws IOException {
    return decodePage(page, reader.read(getHashesRange(page)), reader.read(getEndsRange(page)));
  }

  /** Decodes {@code page} from the whole stored index. */
  public IndexPage extractPage(int page, Bytes encoded) {
    return decodePage(page, sliceHashes(page, encoded), sliceEnds(page, encoded));
  }

  /** Returns the filter's words within the whole stored index. */
  public Bytes extractFilter(Bytes encoded) {
    return slice(encoded, getFilterOffset(), filterBytes);
  }

  public int getFilterBytes() {
    return filterBytes;
  }

  /** Returns the total length of the blocks. */
  public int getDataBytes() {
    return dataBytes;
  }

  public long getSampleHash(int sample) {
    return sampleHashes[sample];
  }

  public boolean hasDeadlines() {
    return sampleDeadlines.length > 0;
  }

  /**
   * Returns the first time at which all expiring entries with one first byte, and so those of one
   * table, are past their deadlines. It takes the place of the last sample's deadline. For a run of
   * release 0.4.0 it is an estimate.
   */
  public long getPurgeTime() {
    for (int sample = sampleDeadlines.length - 1; sample >= 0; sample--) {
      if (sampleDeadlines[sample] != Long.MAX_VALUE) {
        return sampleDeadlines[sample];
      }
    }
    return Long.MAX_VALUE;
  }

  public boolean isSampleExpired(int sample, long time) {
    return hasDeadlines() && sampleDeadlines[sample] <= time;
  }

  public int getBlockCount() {
    return blockCount;
  }

  public int getEntryCount() {
    return entryCount;
  }

  /** Returns a position in the block of a sample. Each byte is equally likely to be in that. */
  static int getSamplePosition(int sample, int dataBytes) {
    return (int) ((long) dataBytes * sample / SAMPLE_COUNT);
  }

  /** Returns the end of the last block. */
  private static int verifyBlockEnds(ByteBuffer blockEnds) {
    long previousEnd = 0;
    while (blockEnds.hasRemaining()) {
      int blockEnd = blockEnds.getInt();
      if (blockEnd - previousEnd <= CHECKSUM_BYTES) {
        throw new DecodingException("run block at " + previousEnd + " ends at " + blockEnd);
      }
      previousEnd = blockEnd;
    }
    return (int) previousEnd;
  }

  private void summarizePages(Bytes encoded) {
    int position = 0;
    int sample = 0;
    for (int page = 0; page < pages.length; page++) {
      pages[page] =
          new PageSummary(
              position,
              computeChecksum(sliceHashes(page, encoded)),
              computeChecksum(sliceEnds(page, encoded)));
      IndexPage content = extractPage(page, encoded);
      lastHashesByPage[page] = content.getLastHash(content.getEndBlock() - 1);
      position = content.getPosition(content.getEndBlock());
      for (; sample < SAMPLE_COUNT && getSamplePosition(sample, dataBytes) < position; sample++) {
        sampleHashes[sample] =
            content.getLastHash(content.findBlockAt(getSamplePosition(sample, dataBytes)));
      }
    }
  }

  /** The index is written last, so a corrupt one is repaired by a download of the last block. */
  private RunRange createRange(int offset, int length, int checksum) {
    return new RunRange(
        dataBytes + offset,
        length,
        blockCount - 1,
        content -> content.length() == length && computeChecksum(content) == checksum);
  }

  private Bytes sliceHashes(int page, Bytes encoded) {
    return slice(encoded, getHashesOffset(page), countBlocks(page) * Long.BYTES);
  }

  private Bytes sliceEnds(int page, Bytes encoded) {
    return slice(encoded, getEndsOffset(page), countBlocks(page) * Integer.BYTES);
  }

  private int countBlocks(int page) {
    return Math.min(blocksPerPage, blockCount - page * blocksPerPage);
  }

  private int getHashesOffset(int page) {
    return HEADER_BYTES + page * blocksPerPage * Long.BYTES;
  }

  private int getEndsOffset(int page) {
    return blockEndsOffset + page * blocksPerPage * Integer.BYTES;
  }

  private int getFilterOffset() {
    return HEADER_BYTES + blockCount * Long.BYTES;
  }

  private static Bytes slice(Bytes bytes, int offset, int length) {
    return new Bytes(bytes.array(), bytes.offset() + offset, length);
  }
}
