package dev.ebb.runtime.output;

import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.handoff.HandoffBuffer;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.redrive.LargeDeadLetters;
import java.util.List;

/**
 * A chain's {@link OutputQueue}s. Dead letters have their own: their text may differ in a replay,
 * and must not decide which block a handoff leaves with.
 */
public final class BoundedOutput implements ChainOutput {
  /** What a block may send, unless it has logged a smaller share of its worker's budget. */
  public static final int MAX_BLOCK_BYTES = 8 << 20;

  private final OutputQueue records;
  private final OutputQueue deadLetters;
  private final List<OutputQueue> queues;
  private final LargeDeadLetters largeDeadLetters;

  public BoundedOutput(TaskState state, ChainOutput output, int version) {
    records = new OutputQueue(state, "records", output, version);
    deadLetters = new OutputQueue(state, "dead-letters", output, version);
    queues = List.of(records, deadLetters);
    largeDeadLetters = new LargeDeadLetters(state);
  }

  /** Returns false if a task with {@code tableNames} has never queued an output. */
  public static boolean hasQueueTable(List<String> tableNames) {
    return tableNames.stream().anyMatch(name -> name.startsWith(OutputQueue.TABLE_PREFIX));
  }

  @Override
  public void appendHandoff(int targetChain, int targetShard, Encoder record) {
    records.appendHandoff(targetChain, targetShard, record);
  }

  @Override
  public void appendHandoffs(HandoffBuffer handoffs) {
    records.appendHandoffs(handoffs);
  }

  @Override
  public void appendMessage(String topic, long timestampMs, Encoder message) {
    (topic.equals(Pipeline.DEAD_LETTER_TOPIC) ? deadLetters : records)
        .appendMessage(topic, timestampMs, message);
  }

  public List<OutputQueue> getQueues() {
    return queues;
  }

  public LargeDeadLetters getLargeDeadLetters() {
    return largeDeadLetters;
  }

  /** See {@link OutputQueue#storeFullChunks}. */
  public void storeFullChunks() {
    records.storeFullChunks();
    deadLetters.storeFullChunks();
    largeDeadLetters.storeDeadLetters();
  }

  public boolean hasQueuedRecords() {
    return !records.isEmpty() || !deadLetters.isEmpty();
  }

  /** Returns what the current block has passed on, which its task holds until the block's end. */
  public long getBlockBytes() {
    return records.getBlockBytes() + deadLetters.getBlockBytes();
  }

  public int getMaxBlockBytes() {
    return records.getMaxBlockBytes();
  }

  public int getBlockVersion() {
    return records.getBlockVersion();
  }
}
