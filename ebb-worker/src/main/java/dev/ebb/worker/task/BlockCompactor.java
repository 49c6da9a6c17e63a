package dev.ebb.worker.task;

import dev.ebb.api.codec.Bytes;
import dev.ebb.worker.operator.ChainExecutor;
import dev.ebb.worker.topic.ProducerBatch;
import java.util.ArrayList;
import java.util.List;

/**
 * Logs a block's parsed records in place of the producers' batches, where that is smaller. Every
 * logged byte is sent twice and written three times, which on small machines costs more than
 * encoding a record. See {@code journal/cost-per-event.md}.
 */
final class BlockCompactor {
  /** After an attempt that saves too little, so that a costly codec runs on few records. */
  private static final int SKIPPED_BLOCK_COUNT = 64;

  private static final double MAX_SIZE_RATIO = 0.75;

  private final ChainExecutor executor;
  private final Inbox inbox;
  private long nextAttemptBlockNumber;
  private boolean isRecording;

  BlockCompactor(ChainExecutor executor, Inbox inbox) {
    this.executor = executor;
    this.inbox = inbox;
  }

  void beginBlock(Block block) {
    isRecording =
        block.number() >= nextAttemptBlockNumber
            && inbox.isUnlogged(block)
            && !block.inputs().isEmpty()
            && hasNoSlice(block);
    if (isRecording) {
      executor.startRecordingParsed();
    }
  }

  void finishBlock(Block block) {
    List<Bytes> batches = isRecording ? executor.finishRecordingParsed() : null;
    if (batches == null || !hasNoSlice(block)) {
      return;
    }
    var inputs = new ArrayList<Input>(block.inputs().size() + batches.size());
    long rawBytes = 0;
    for (Input input : block.inputs()) {
      if (input instanceof Input.Produced(ProducerBatch batch, long originTimeMs)) {
        rawBytes += batch.payload().length();
        inputs.add(new Input.Produced(batch.removePayload(), originTimeMs));
      }
    }
    long parsedBytes = 0;
    for (Bytes batch : batches) {
      parsedBytes += batch.length();
      inputs.add(new Input.Parsed(batch));
    }
    if (parsedBytes <= MAX_SIZE_RATIO * rawBytes) {
      inbox.replaceUnlogged(new Block(block.number(), block.timeMs(), inputs));
    } else {
      nextAttemptBlockNumber = block.number() + SKIPPED_BLOCK_COUNT;
    }
  }

  /** A slice's records join the batches after the parsing stages, so those have not seen them. */
  private static boolean hasNoSlice(Block block) {
    return block.inputs().stream().noneMatch(Input.Slice.class::isInstance);
  }
}
