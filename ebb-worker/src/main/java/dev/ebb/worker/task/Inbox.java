package dev.ebb.worker.task;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A task's admitted inputs until they are processed. They gather in an open block, which is then
 * sealed, logged, durable and processed, in that order.
 */
final class Inbox {
  /** Checkpoints and migrations wait for the end of a block, so a block must be short. */
  private static final int MAX_BLOCK_BYTES = 256 << 10;

  private final ReplayVerifier verifier;
  private final ArrayDeque<Block> sealedBlocks = new ArrayDeque<>();
  private List<Block> unloggedBlocks = new ArrayList<>();
  private List<Input> openInputs = new ArrayList<>();
  private int openBytes;
  private long nextBlockNumber;
  private long durableEndNumber;
  private long blockTimeMs;
  private long sizeBytes;

  Inbox(TaskSnapshot snapshot, ReplayVerifier verifier) {
    this.verifier = verifier;
    snapshot.blocks().forEach(this::addDurable);
    nextBlockNumber = snapshot.nextBlockNumber();
    durableEndNumber = nextBlockNumber;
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
  void addDurable(Block block) {
    sealedBlocks.add(block);
    sizeBytes += block.getSizeBytes();
    nextBlockNumber = block.number() + 1;
    durableEndNumber = nextBlockNumber;
    blockTimeMs = block.timeMs();
  }

  /** Seals the open block even if it is empty: such a block advances the task's time. */
  void seal(long nowMs) {
    blockTimeMs = Math.max(blockTimeMs, nowMs);
    var block = new Block(nextBlockNumber++, blockTimeMs, openInputs, verifier.takeUnlogged());
    sealedBlocks.add(block);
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

  void markDurable(long endNumber) {
    durableEndNumber = endNumber;
  }

  /** Returns the next block to process, or null if it is not durable yet. */
  @Nullable Block peekDurable() {
    Block first = sealedBlocks.peekFirst();
    return first != null && first.number() < durableEndNumber ? first : null;
  }

  void removeProcessed() {
    sizeBytes -= sealedBlocks.removeFirst().getSizeBytes();
  }

  /** Returns the number after the last sealed block. */
  long getNextBlockNumber() {
    return nextBlockNumber;
  }

  /** Returns the number after the last block that holds an admitted input. */
  long getAdmittedEndNumber() {
    return openInputs.isEmpty() ? nextBlockNumber : nextBlockNumber + 1;
  }

  /** Returns the number after the last processed block. */
  long getProcessedEndNumber() {
    return nextBlockNumber - sealedBlocks.size();
  }

  boolean isEmpty() {
    return sealedBlocks.isEmpty() && openInputs.isEmpty();
  }

  long getBlockTimeMs() {
    return blockTimeMs;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  List<Block> listSealedBlocks() {
    return List.copyOf(sealedBlocks);
  }

  long countDurableRecords() {
    return sealedBlocks.stream()
        .filter(block -> block.number() < durableEndNumber)
        .mapToLong(Block::countRecords)
        .sum();
  }
}
