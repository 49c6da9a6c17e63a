package dev.ebb.worker.input;

import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.operator.ChainExecutor;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.format.SpillRange;
import dev.ebb.worker.format.TaskSnapshot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A task's admitted inputs. They gather in an open block, which may be processed up to its last
 * {@link Input.BatchEnd}. A sealed block is finished and logged, in either order, and then its
 * outputs are released.
 *
 * <p>The unprocessed blocks form one queue, whose middle may be {@link SpilledBlocks}. Its first
 * block is always on the heap.
 */
public final class Inbox {
  /** Checkpoints and migrations wait for the end of a block, so a block must be short. */
  private static final int MAX_BLOCK_BYTES = 256 << 10;

  /** A block begins only if its successor is on the heap, so that the queue never seems empty. */
  private static final int MIN_LEADING_BLOCKS = 2;

  private final BatchSizer batchSizer = new BatchSizer();
  private final TaskClock clock = new TaskClock();
  private final ArrayDeque<Block> leadingBlocks = new ArrayDeque<>();
  private final SpilledBlocks spilledBlocks;

  /** The blocks after the spilled ones. It is empty if those are. */
  private final ArrayDeque<Block> trailingBlocks = new ArrayDeque<>();

  private final List<Block> unloggedBlocks = new ArrayList<>();
  private LongFunction<List<Input>> firstInputs = _ -> List.of();
  private @Nullable Block openBlock;
  private int openBytes;
  private int readyInputCount;
  private long unbatchedRecords;
  private int minBatchRecords;
  private long nextBlockNumber;
  private long releasedEndNumber;
  private long blockTimeMs;
  private long sizeBytes;
  private long recordCount;

  public Inbox(TaskSnapshot snapshot, TaskState state) {
    spilledBlocks = new SpilledBlocks(state, snapshot.getSpill());
    snapshot.blocks().forEach(this::addLogged);
    nextBlockNumber = snapshot.nextBlockNumber();
    releasedEndNumber = snapshot.getFirstUnprocessedBlockNumber();
    blockTimeMs = snapshot.blockTimeMs();
  }

  /** Sets the function from a new block's time to the inputs that it starts with. */
  public void setFirstInputs(LongFunction<List<Input>> firstInputs) {
    this.firstInputs = firstInputs;
  }

  public void add(Input input, long nowMs) {
    if (openBytes >= MAX_BLOCK_BYTES) {
      sealIfOpen();
    }
    Block block = open(nowMs);
    if (!block.hasAdmittedInputs()) {
      minBatchRecords = batchSizer.chooseBatchSize(nowMs);
      if (minBatchRecords > ChainExecutor.BATCH_SIZE) {
        append(block, new Input.BatchLimit(2 * minBatchRecords));
      }
    }
    append(block, input);
    unbatchedRecords += input.recordCount();
    if (unbatchedRecords >= minBatchRecords) {
      append(block, new Input.BatchEnd());
      readyInputCount = block.inputs().size();
      unbatchedRecords = 0;
    }
  }

  public BatchSizer getBatchSizer() {
    return batchSizer;
  }

  /** Appends a block that was read from a log or a snapshot. */
  public void addLogged(Block block) {
    enqueueBlock(block);
    updateTotals(block, 1);
    nextBlockNumber = block.number() + 1;
    blockTimeMs = block.timeMs();
  }

  /** Returns the open block, and creates it if needed. An empty block advances the task's time. */
  public Block open(long nowMs) {
    if (openBlock != null) {
      return openBlock;
    }
    long timeMs = readTimeMs(nowMs);
    List<Input> inputs = firstInputs.apply(timeMs);
    blockTimeMs = timeMs;
    return openAtBlockTime(inputs);
  }

  /** Opens a block with {@code inputs} at {@link #getBlockTimeMs}. No block may be open. */
  public Block openAtBlockTime(List<Input> inputs) {
    var block = new Block(nextBlockNumber++, blockTimeMs, new ArrayList<>());
    openBlock = block;
    enqueueBlock(block);
    for (Input input : inputs) {
      append(block, input);
    }
    return block;
  }

  public void sealIfOpen() {
    if (openBlock != null) {
      unloggedBlocks.add(openBlock);
      openBlock = null;
      openBytes = 0;
      readyInputCount = 0;
      unbatchedRecords = 0;
    }
  }

  /**
   * Returns the sealed blocks that the caller must now append to the log. It keeps up to {@code
   * maxDeferredBytes} of unprocessed blocks without slices. Their producers wait for the processing
   * anyway, after which {@link BlockCompactor} may have made them far smaller.
   */
  public List<Block> takeUnlogged(long maxDeferredBytes) {
    int count = unloggedBlocks.size();
    for (long deferredBytes = 0; count > 0; count--) {
      Block block = unloggedBlocks.get(count - 1);
      if (isProcessed(block) || block.hasSlice()) {
        break;
      }
      deferredBytes += block.getSizeBytes();
      if (deferredBytes >= maxDeferredBytes) {
        break;
      }
    }
    return takeFirstUnlogged(count);
  }

  /** Like {@link #takeUnlogged}, but keeps all unprocessed blocks. */
  public List<Block> takeProcessedUnlogged() {
    int count = 0;
    while (count < unloggedBlocks.size() && isProcessed(unloggedBlocks.get(count))) {
      count++;
    }
    return takeFirstUnlogged(count);
  }

  public boolean hasUnloggedSliceBefore(long endNumber) {
    return !unloggedBlocks.isEmpty()
        && unloggedBlocks.stream()
            .anyMatch(block -> block.number() < endNumber && block.hasSlice());
  }

  public boolean hasUnloggedBlocks() {
    return !unloggedBlocks.isEmpty();
  }

  /** Returns the size of the unlogged blocks without slices. */
  public long getDeferredBatchBytes() {
    long byteCount = 0;
    for (Block block : unloggedBlocks) {
      byteCount += block.hasSlice() ? 0 : block.getSizeBytes();
    }
    return byteCount;
  }

  public long getLoggedEndNumber() {
    return nextBlockNumber - unloggedBlocks.size() - countOpenBlocks();
  }

  boolean isUnlogged(Block block) {
    return block.number() >= getLoggedEndNumber();
  }

  /** Has {@code equivalent} logged in place of the block with its number, if that is unlogged. */
  public void replaceUnlogged(Block equivalent) {
    unloggedBlocks.replaceAll(block -> block.number() == equivalent.number() ? equivalent : block);
  }

  /** Returns the next block to process, sealed or not, or null if there is none. */
  public @Nullable Block peekUnprocessed() {
    return leadingBlocks.peekFirst();
  }

  public boolean hasSealedBlock() {
    return !spilledBlocks.isEmpty() || leadingBlocks.size() > countOpenBlocks();
  }

  /** Returns how many inputs of the open block form whole batches. */
  public int getReadyInputCount() {
    return readyInputCount;
  }

  public void removeProcessed() {
    updateTotals(leadingBlocks.removeFirst(), -1);
  }

  public SpillRange getSpillRange() {
    return spilledBlocks.getRange();
  }

  /** Returns whether the first block must wait for {@link #loadBlocks} to load its successor. */
  public boolean needsSpilledBlock() {
    return !spilledBlocks.isEmpty() && leadingBlocks.size() < MIN_LEADING_BLOCKS;
  }

  /** Moves the logged blocks to the store, except those that precede the spilled ones. */
  public void spillBlocks() {
    while (spilledBlocks.isEmpty() && leadingBlocks.size() > MIN_LEADING_BLOCKS) {
      trailingBlocks.addFirst(leadingBlocks.removeLast());
    }
    while (!trailingBlocks.isEmpty()
        && !isUnlogged(trailingBlocks.getFirst())
        && spilledBlocks.tryAddLast(trailingBlocks.getFirst())) {
      updateTotals(trailingBlocks.removeFirst(), -1);
    }
    joinBlocksIfNoneSpilled();
  }

  /** Returns the size of the blocks that a later {@link #spillBlocks} will move. */
  public long countBytesToSpill() {
    return spilledBlocks.isEmpty()
        ? sizeBytes
            - leadingBlocks.stream().limit(MIN_LEADING_BLOCKS).mapToLong(Block::getSizeBytes).sum()
        : trailingBlocks.stream().mapToLong(Block::getSizeBytes).sum();
  }

  /**
   * Moves spilled blocks back, while those on the heap have less than {@code maxBytes}.
   *
   * @throws dev.ebb.state.StateUnavailableException if the next one must be fetched first
   */
  public void loadBlocks(long maxBytes) {
    while (needsSpilledBlock() || (!spilledBlocks.isEmpty() && sizeBytes < maxBytes)) {
      leadingBlocks.add(spilledBlocks.removeFirst());
      updateTotals(leadingBlocks.getLast(), 1);
    }
    joinBlocksIfNoneSpilled();
  }

  public void markReleased(long endNumber) {
    releasedEndNumber = Math.max(releasedEndNumber, endNumber);
  }

  /** Returns the number after the last block, sealed or not. */
  public long getNextBlockNumber() {
    return nextBlockNumber;
  }

  /** Returns the number after the last block that is both processed and durable. */
  public long getReleasedEndNumber() {
    return releasedEndNumber;
  }

  /** Returns the time that a block would get if it were opened at {@code wallTimeMs}. */
  public long readTimeMs(long wallTimeMs) {
    return clock.readTimeMs(wallTimeMs, blockTimeMs);
  }

  public long getBlockTimeMs() {
    return blockTimeMs;
  }

  public long getRecordCount() {
    return recordCount;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the unprocessed blocks that are not spilled. */
  public List<Block> listUnprocessedBlocks() {
    return Stream.concat(leadingBlocks.stream(), trailingBlocks.stream()).toList();
  }

  /** Returns the unprocessed blocks up to the first spilled one. */
  public List<Block> listLeadingBlocks() {
    return List.copyOf(leadingBlocks);
  }

  /** Returns the records of the sealed blocks that are not finished. */
  public long countBacklogRecords() {
    return leadingBlocks.stream()
        .filter(block -> block.number() < nextBlockNumber - countOpenBlocks())
        .mapToLong(Block::countRecords)
        .sum();
  }

  private List<Block> takeFirstUnlogged(int count) {
    List<Block> taken = List.copyOf(unloggedBlocks.subList(0, count));
    unloggedBlocks.subList(0, count).clear();
    return taken;
  }

  private boolean isProcessed(Block block) {
    return leadingBlocks.isEmpty() || block.number() < leadingBlocks.getFirst().number();
  }

  private void enqueueBlock(Block block) {
    boolean followsSpill =
        !spilledBlocks.isEmpty() && block.number() > getSpillRange().firstNumber();
    (followsSpill ? trailingBlocks : leadingBlocks).add(block);
  }

  private void joinBlocksIfNoneSpilled() {
    if (spilledBlocks.isEmpty()) {
      leadingBlocks.addAll(trailingBlocks);
      trailingBlocks.clear();
    }
  }

  /** {@code sign} is 1 for a block that enters the heap, and -1 for one that leaves it. */
  private void updateTotals(Block block, long sign) {
    sizeBytes += sign * block.getSizeBytes();
    recordCount += sign * block.countRecords();
  }

  private int countOpenBlocks() {
    return openBlock == null ? 0 : 1;
  }

  private void append(Block block, Input input) {
    block.inputs().add(input);
    openBytes += Block.getSizeBytes(input);
    sizeBytes += Block.getSizeBytes(input);
    recordCount += input.recordCount();
  }
}
