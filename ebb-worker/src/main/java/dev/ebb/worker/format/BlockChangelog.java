package dev.ebb.worker.format;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.RevisionCodec;
import dev.ebb.api.compat.Revision;
import dev.ebb.runtime.packing.PackedRecordsCodec;
import java.util.List;
import java.util.Map;

/**
 * All that processing a block has changed, so that a replay needs neither its slices nor user code.
 * Each {@link Bytes} is a sequence of records, each after its length.
 *
 * @param baseBlockNumber the first block of the unbroken series with effects that this one belongs
 *     to. A replay from an earlier checkpoint must not use them.
 * @param writes entries of the store, as {@link dev.ebb.state.TaskStore#observeWrites} gives them
 * @param handoffs each record after its target's chain and shard
 * @param messages each output record after its topic and timestamp
 * @param combineBuffers those of a snapshot after the block, in the same order
 */
public record BlockChangelog(
    long baseBlockNumber,
    Bytes writes,
    Bytes handoffs,
    Bytes messages,
    List<CombineContent> combineBuffers) {
  /** The parts of a {@link dev.ebb.runtime.operator.CombineBuffer} that a block changes. */
  public record CombineContent(long flushTimeMs, Bytes records) {}

  static Codec<BlockChangelog> createCodec(Revision revision) {
    return new RevisionCodec<>(
        BlockChangelog.class, revision, Map.of(Bytes.class, new PackedRecordsCodec()));
  }
}
