package dev.ebb.worker.input;

import dev.ebb.api.codec.Bytes;
import dev.ebb.runtime.operator.ParsePrefix;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.topic.ProducerBatch;
import java.util.ArrayList;
import java.util.List;

/**
 * Logs a block's parsed records in place of the producers' batches, where that is smaller. Every
 * logged byte is sent twice and written three times, which on small machines costs more than
 * encoding a record. See {@code journal/decisions/cost-per-event.md}.
 */
public final class BlockCompactor {
  /** Each discarded attempt in a row doubles the backoff, so a costly codec runs on few records. */
  private static final int MAX_BACKOFF_BLOCKS = 64;

  private static final double MAX_SIZE_RATIO = 0.75;

  private final ParsePrefix prefix;
  private final Inbox inbox;
  private long nextAttemptBlockNumber;
  private int backoffBlocks = 1;
  private boolean isRecording;

  public BlockCompactor(ParsePrefix prefix, Inbox inbox) {
    this.prefix = prefix;
    this.inbox = inbox;
  }

  public void beginBlock(Block block) {
    isRecording =
        block.number() >= nextAttemptBlockNumber
            && inbox.isUnlogged(block)
            && block.hasAdmittedInputs()
            && hasNoSlice(block);
    if (isRecording) {
      prefix.startRecording();
    }
  }

  public void finishBlock(Block block) {
    if (isRecording) {
      backoffBlocks = tryReplace(block) ? 1 : Math.min(2 * backoffBlocks, MAX_BACKOFF_BLOCKS);
      nextAttemptBlockNumber = block.number() + backoffBlocks;
    }
  }

  private boolean tryReplace(Block block) {
    List<Bytes> batches = prefix.finishRecording();
    if (batches == null || !hasNoSlice(block) || !inbox.isUnlogged(block)) {
      return false;
    }
    var inputs = new ArrayList<Input>(block.inputs().size() + batches.size());
    long rawBytes = 0;
    for (Input input : block.inputs()) {
      if (input
          instanceof Input.Produced(ProducerBatch batch, long originTimeMs, boolean isForwarded)) {
        rawBytes += batch.payload().length();
        inputs.add(new Input.Produced(batch.removePayload(), originTimeMs, isForwarded));
      } else if (!(input instanceof Input.BatchEnd
          || input instanceof Input.BatchLimit
          || input instanceof Input.Parsed)) {
        inputs.add(input);
      }
    }
    long parsedBytes = 0;
    for (Bytes batch : batches) {
      parsedBytes += batch.length();
      inputs.add(new Input.Parsed(batch));
    }
    if (parsedBytes > MAX_SIZE_RATIO * rawBytes) {
      return false;
    }
    inbox.replaceUnlogged(new Block(block.number(), block.timeMs(), inputs));
    return true;
  }

  /** A slice's records join the batches after the parsing stages, so those have not seen them. */
  private static boolean hasNoSlice(Block block) {
    return !block.hasSlice();
  }
}
