package dev.ebb.state.format;

import dev.ebb.api.codec.Bytes;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The immutable index of some consecutive blocks of a run. Block numbers and positions are those of
 * the whole run. A block is entries followed by their CRC32C.
 */
public final class IndexPage {
  static final int BYTES_PER_BLOCK = Long.BYTES + Integer.BYTES;

  private final int firstBlock;
  private final int startPosition;
  private final long[] lastHashes;
  private final int[] blockEnds;

  IndexPage(int firstBlock, int startPosition, Bytes encodedHashes, Bytes encodedEnds) {
    this.firstBlock = firstBlock;
    this.startPosition = startPosition;
    lastHashes = new long[encodedHashes.length() / Long.BYTES];
    blockEnds = new int[lastHashes.length];
    encodedHashes.toByteBuffer().order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().get(lastHashes);
    encodedEnds.toByteBuffer().order(ByteOrder.LITTLE_ENDIAN).asIntBuffer().get(blockEnds);
  }

  public int getFirstBlock() {
    return firstBlock;
  }

  public int getEndBlock() {
    return firstBlock + blockEnds.length;
  }

  public int getSizeBytes() {
    return blockEnds.length * BYTES_PER_BLOCK;
  }

  /** Returns the first block whose last hash is at least {@code sortHash}, or the end block. */
  public int findBlock(long sortHash) {
    int index = Arrays.binarySearch(lastHashes, sortHash);
    return firstBlock + (index >= 0 ? index : -index - 1);
  }

  /** Returns the end of the longest non-empty range from {@code startBlock} within the limit. */
  public int findEndBlock(int startBlock, int maxBytes) {
    return Math.max(startBlock + 1, findBlockAt(getPosition(startBlock) + maxBytes));
  }

  /** Returns where {@code block} starts. It may be the end block. */
  public int getPosition(int block) {
    return block == firstBlock ? startPosition : blockEnds[block - firstBlock - 1];
  }

  public int getBlockBytes(int block) {
    return getPosition(block + 1) - getPosition(block);
  }

  public long getLastHash(int block) {
    return lastHashes[block - firstBlock];
  }

  /** Returns the bytes of a half-open range of blocks. */
  public RunRange getRange(int startBlock, int endBlock) {
    int position = getPosition(startBlock);
    return new RunRange(
        position,
        getPosition(endBlock) - position,
        startBlock,
        blocks -> verifyBlocks(startBlock, endBlock, blocks));
  }

  /** Returns the block that covers {@code position}, or the end block beyond the last one. */
  int findBlockAt(int position) {
    int index = Arrays.binarySearch(blockEnds, position);
    return firstBlock + (index >= 0 ? index + 1 : -index - 1);
  }

  private boolean verifyBlocks(int startBlock, int endBlock, Bytes blocks) {
    if (blocks.length() != getPosition(endBlock) - getPosition(startBlock)) {
      return false;
    }
    int offset = blocks.offset();
    for (int block = startBlock; block < endBlock; block++) {
      int length = getBlockBytes(block) - RunIndex.CHECKSUM_BYTES;
      int expected =
          (int) KeyHash.readWord(blocks.array(), offset + length, RunIndex.CHECKSUM_BYTES);
      if (RunIndex.computeChecksum(new Bytes(blocks.array(), offset, length)) != expected) {
        return false;
      }
      offset += getBlockBytes(block);
    }
    return true;
  }
}
