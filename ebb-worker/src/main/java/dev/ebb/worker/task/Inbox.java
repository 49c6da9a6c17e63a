package dev.ebb.worker.task;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A task's admitted inputs. They gather in an open block. Once that is sealed, it is processed and
 * logged, in either order, and then its outputs are released.
 */
final class Inbox {
  /** Checkpoints and migrations wait for the end of a block, so a block must be short. */
  private static final int MAX_BLOCK_BYTES = 256 << 10;

  private final ArrayDeque<Block> unprocessedBlocks = new ArrayDeque<>();
  private List<Block> unloggedBlocks = new ArrayList<>();
  private List<Input> openInputs = new ArrayList<>();
  private int openBytes;
  private long nextBlockNumber;
  private long releasedEndNumber;
  private final TaskClock clock = new TaskClock();
  private long blockTimeMs;
  private long sizeBytes;

  Inbox(TaskSnapshot snapshot) {
    snapshot.blocks().forEach(this::addLogged);
    nextBlockNumber = snapshot.nextBlockNumber();
    releasedEndNumber = nextBlockNumber - unprocessedBlocks.size();
    blockTimeMs = snapshot.blockTimeMs();
  }

  void add(Input input, long nowMs) {
    if (openBytes >= MAX_BLOCK_BYTES) {
      seal(nowMs);
    }
    openInputs.add(input);
    openBytes += Block.getSizeBytes(input);
    sizeBytes += Block.getSizeBytes(input);
  }

  /** Appends a block that was read from a log or a snapshot. */
  void addLogged(Block block) {
    unprocessedBlocks.add(block);
    sizeBytes += block.getSizeBytes();
    nextBlockNumber = block.number() + 1;
    blockTimeMs = block.timeMs();
  }

  /** Seals the open block even if it is empty: such a block advances the task's time. */
  void seal(long nowMs) {
    blockTimeMs = readTimeMs(nowMs);
    var block = new Block(nextBlockNumber++, blockTimeMs, openInputs);
    unprocessedBlocks.add(block);
    unloggedBlocks.add(block);
    openInputs = new ArrayList<>();
    openBytes = 0;
  }

  void sealIfOpen(long nowMs) {
    if (!openInputs.isEmpty()) {
      seal(nowMs);
    }
  }

  /** Returns the sealed blocks that the caller must now append to the log. */
  List<Block> takeUnlogged() {
    List<Block> taken = unloggedBlocks;
    unloggedBlocks = new ArrayList<>();
    return taken;
  }

  boolean isUnlogged(Block block) {
    return !unloggedBlocks.isEmpty() && unloggedBlocks.getFirst().number() <= block.number();
  }

  /** Has {@code equivalent} logged in place of the block with its number, unless it is too late. */
  void replaceUnlogged(Block equivalent) {
    unloggedBlocks.replaceAll(block -> block.number() == equivalent.number() ? equivalent : block);
  }

  /** Returns the next block to process, or null if there is none. */
  @Nullable Block peekUnprocessed() {
    return unprocessedBlocks.peekFirst();
  }

  void removeProcessed() {
    sizeBytes -= unprocessedBlocks.removeFirst().getSizeBytes();
  }

  void markReleased(long endNumber) {
    releasedEndNumber = Math.max(releasedEndNumber, endNumber);
  }

  /** Returns the number after the last sealed block. */
  long getNextBlockNumber() {
    return nextBlockNumber;
  }

  /** Returns the number after the last block that holds an admitted input. */
  long getAdmittedEndNumber() {
    return openInputs.isEmpty() ? nextBlockNumber : nextBlockNumber + 1;
  }

  /** Returns the number after the last block that is both processed and durable. */
  long getReleasedEndNumber() {
    return releasedEndNumber;
  }

  boolean isEmpty() {
    return unprocessedBlocks.isEmpty() && openInputs.isEmpty();
  }

  /** Returns the time that a block would get if it were sealed at {@code wallTimeMs}. */
  long readTimeMs(long wallTimeMs) {
    return clock.readTimeMs(wallTimeMs, blockTimeMs);
  }

  long getBlockTimeMs() {
    return blockTimeMs;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  List<Block> listUnprocessedBlocks() {
    return List.copyOf(unprocessedBlocks);
  }

  long countUnprocessedRecords() {
    return unprocessedBlocks.stream().mapToLong(Block::countRecords).sum();
  }
}
