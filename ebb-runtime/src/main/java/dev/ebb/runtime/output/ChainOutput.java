package dev.ebb.runtime.output;

import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.handoff.HandoffBuffer;

/** Takes the encoded records that leave a chain. The encoders are reused after each call. */
public interface ChainOutput {
  /** Discards everything. */
  ChainOutput NONE =
      new ChainOutput() {
        @Override
        public void appendHandoff(int targetChain, int targetShard, Encoder record) {}

        @Override
        public void appendMessage(String topic, long timestampMs, Encoder message) {}
      };

  /** Hands {@code record} to another task, whose {@code ChainExecutor#offerHandoff} reads it. */
  void appendHandoff(int targetChain, int targetShard, Encoder record);

  /** Does {@link #appendHandoff} for each of {@code handoffs}, which are one group. */
  default void appendHandoffs(HandoffBuffer handoffs) {
    var record = new Encoder();
    for (int index = 0; index < handoffs.getRecordCount(); index++) {
      appendHandoff(
          handoffs.getTargetChain(index),
          handoffs.getTargetShard(index),
          handoffs.encodeHandoff(index, record));
    }
  }

  /**
   * Appends a record to the task's partition of {@code topic}: a {@link Message} in its codec's
   * form, then an int whose remainder is the record's shard after a restore with another shard
   * count.
   */
  void appendMessage(String topic, long timestampMs, Encoder message);
}
